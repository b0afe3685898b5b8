#include "adios2_engine/step_cursor.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "adios2_engine/element_types.h"

namespace rostrum::adios2_engine {
namespace {

constexpr std::chrono::milliseconds kWriterPollInterval{20};

// Otherwise, the listed groups would retire steps that this one has not read.
void RequireListedGroup(const StreamConnection& connection, const std::string& group) {
  const UniqueHandle<rostrum_stream_info> info = connection.FindStream();
  if (!info || info->options->group_count == 0) return;
  const char* const* groups = info->options->until_consumed;
  if (std::count(groups, groups + info->options->group_count, group) > 0) return;
  connection.ThrowError("ReaderGroup is \"" + group +
                        "\", which the writer's ReaderGroups does not list");
}

}  // namespace

StepCursor::StepCursor(const StreamConnection& connection) : connection_(connection) {
  connection_.RunOnRoot([&] {
    Subscribe();
    return std::string();
  });
}

// A closed stream whose steps are consumed is left over from an earlier job.
bool StepCursor::HasWriterOrSteps() const {
  const char* stream = connection_.stream().c_str();
  int64_t run = 0;
  rostrum_get_step_options options = ROSTRUM_GET_STEP_OPTIONS_INIT;
  connection_.CheckStatus(
      rostrum_get_run(connection_.client(), stream, connection_.timeout(), &run, &options.step));
  if (run == 0) return false;
  const UniqueHandle<rostrum_stream_info> info = connection_.FindStream();
  if (options.step == ROSTRUM_NONE || !info || info->is_closed == 0) return true;
  rostrum_step* step = nullptr;
  const rostrum_status status =
      rostrum_get_step(connection_.client(), stream, &options, connection_.timeout(), &step);
  rostrum_free_step(step);
  if (status == ROSTRUM_RETIRED || status == ROSTRUM_NOT_FOUND) return false;
  connection_.CheckStatus(status);
  return true;
}

void StepCursor::Subscribe() {
  const auto start_time = std::chrono::steady_clock::now();
  const std::chrono::duration<double> open_timeout(connection_.open_timeout());
  while (!HasWriterOrSteps()) {
    if (open_timeout.count() >= 0 && std::chrono::steady_clock::now() - start_time > open_timeout) {
      connection_.ThrowError("stream \"" + connection_.stream() +
                             "\" has no unread step, and no writer has opened it within "
                             "OpenTimeoutSecs");
    }
    std::this_thread::sleep_for(kWriterPollInterval);
  }
  const std::string group =
      connection_.parameters().GetText("ReaderGroup").value_or(kDefaultReaderGroup);
  rostrum_subscribe_steps_options options = ROSTRUM_SUBSCRIBE_STEPS_OPTIONS_INIT;
  options.group = group.c_str();
  // Unlike a member of a shared group, a collective reader replaces its predecessor at once.
  if (!group.empty()) {
    RequireListedGroup(connection_, group);
    options.reader_rank = 0;
    options.reader_size = 1;
  }
  rostrum_step_subscription* subscription = nullptr;
  connection_.CheckStatus(rostrum_subscribe_steps(connection_.client(),
                                                  connection_.stream().c_str(), &options,
                                                  connection_.timeout(), &subscription));
  subscription_.reset(subscription);
}

StepCursor::Delivery StepCursor::PollStep(double timeout) {
  rostrum_step* step = nullptr;
  connection_.CheckStatus(
      rostrum_poll_step(subscription_.get(), timeout < 0 ? ROSTRUM_NO_TIMEOUT : timeout, &step));
  if (step == nullptr) {
    if (rostrum_has_step_subscription_ended(subscription_.get()) == 0) {
      return {adios2::StepStatus::NotReady};
    }
    if (!connection_.FindStream()) connection_.ThrowError("the stream was deleted");
    return {adios2::StepStatus::EndOfStream};
  }
  step_.reset(step);
  Delivery delivery;
  connection_.CheckStatus(rostrum_describe_step(step, &delivery.step, &delivery.run, nullptr));
  return delivery;
}

adios2::StepStatus StepCursor::Advance(double timeout) {
  AcknowledgeStep();
  const auto delivery = DecodeElement<Delivery>(
      connection_.RunOnRoot([&] { return EncodeElement(PollStep(timeout)); }));
  if (delivery.status != adios2::StepStatus::OK) return delivery.status;
  if (connection_.communicator().Rank() != 0) {
    rostrum_get_step_options options = ROSTRUM_GET_STEP_OPTIONS_INIT;
    options.step = delivery.step;
    options.wait = 1;
    rostrum_step* step = nullptr;
    connection_.CheckStatus(rostrum_get_step(connection_.client(), connection_.stream().c_str(),
                                             &options, connection_.timeout(), &step));
    step_.reset(step);
    int64_t run = 0;
    connection_.CheckStatus(rostrum_describe_step(step, nullptr, &run, nullptr));
    if (run != delivery.run) {
      connection_.ThrowError("a new writer has replaced step " + std::to_string(delivery.step));
    }
  }
  step_number_ = delivery.step;
  needs_acknowledgement_ = true;
  return adios2::StepStatus::OK;
}

void StepCursor::AcknowledgeStep() {
  if (!needs_acknowledgement_) return;
  needs_acknowledgement_ = false;
  connection_.communicator().Barrier("before a step is acknowledged");
  connection_.RunOnRoot([&] {
    const rostrum_status status = rostrum_ack_step(step(), connection_.timeout());
    if (status == ROSTRUM_FENCED) {
      connection_.ThrowError(
          "another reader has opened the stream with the same ReaderGroup; give each its own, and "
          "list them in the writer's ReaderGroups");
    }
    connection_.CheckStatus(status);
    return std::string();
  });
}

}  // namespace rostrum::adios2_engine
