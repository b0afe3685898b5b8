#include "adios2_engine/step_cursor.h"

#include <algorithm>
#include <utility>

#include "adios2_engine/deadline.h"
#include "adios2_engine/element_types.h"
#include "adios2_engine/step_metadata.h"

namespace rostrum::adios2_engine {

StepCursor::StepCursor(const StreamConnection& connection)
    : connection_(connection),
      group_(connection.parameters().GetText("ReaderGroup").value_or(kDefaultReaderGroup)) {
  connection_.RunOnRoot([&] {
    WaitForWriterOrSteps();
    // Otherwise, the listed groups would retire steps that this one has not read.
    if (has_group() && !IsGroupListed()) {
      connection_.ThrowError("ReaderGroup is \"" + group_ +
                             "\", which the writer's ReaderGroups does not list");
    }
    Subscribe(has_group());
    return std::string();
  });
}

bool StepCursor::IsGroupListed() const {
  const UniqueHandle<rostrum_stream_info> info = connection_.FindStream();
  if (!info || info->options->group_count == 0) return true;
  const char* const* groups = info->options->until_consumed;
  return std::count(groups, groups + info->options->group_count, group_) > 0;
}

// A closed stream whose steps this group has consumed is left over from an earlier job.
void StepCursor::WaitForWriterOrSteps() {
  constexpr double kProbeTimeoutSeconds = 1;  // The next writer may reopen the stream meanwhile.
  std::pair<int64_t, int64_t> consumed_run_and_step;
  const bool is_ready = Deadline(connection_.open_timeout()).WaitUntil([&] {
    int64_t run = 0;
    int64_t newest_step = 0;
    connection_.CheckStatus(rostrum_get_run(connection_.client(), connection_.stream().c_str(),
                                            connection_.timeout(), &run, &newest_step));
    if (run == 0) return false;
    const UniqueHandle<rostrum_stream_info> info = connection_.FindStream();
    if (newest_step == ROSTRUM_NONE || !info || info->is_closed == 0) return true;
    if (consumed_run_and_step == std::pair(run, newest_step)) return false;
    Subscribe(has_group() && IsGroupListed());
    const adios2::StepStatus status = PollStep(kProbeTimeoutSeconds).status;
    if (status == adios2::StepStatus::EndOfStream) consumed_run_and_step = {run, newest_step};
    return status == adios2::StepStatus::OK;
  });
  step_.reset();
  if (is_ready) return;
  connection_.ThrowError("stream \"" + connection_.stream() +
                         "\" has no unread step, and no writer has opened it within "
                         "OpenTimeoutSecs");
}

void StepCursor::Subscribe(bool joins_group) {
  rostrum_subscribe_steps_options options = ROSTRUM_SUBSCRIBE_STEPS_OPTIONS_INIT;
  // Unlike a member of a shared group, a collective reader replaces its predecessor at once.
  if (joins_group) {
    options.group = group_.c_str();
    options.reader_rank = 0;
    options.reader_size = 1;
  }
  rostrum_step_subscription* subscription = nullptr;
  connection_.CheckStatus(rostrum_subscribe_steps(connection_.client(),
                                                  connection_.stream().c_str(), &options,
                                                  connection_.timeout(), &subscription));
  subscription_.reset(subscription);
}

void StepCursor::CheckSubscriptionStatus(rostrum_status status) const {
  if (status == ROSTRUM_FENCED) {
    connection_.ThrowError(
        "another reader has opened the stream with the same ReaderGroup; give each its own, and "
        "list them in the writer's ReaderGroups");
  }
  connection_.CheckStatus(status);
}

StepCursor::Delivery StepCursor::PollStep(double timeout) {
  rostrum_step* step = nullptr;
  CheckSubscriptionStatus(rostrum_poll_step(subscription_.get(), timeout, &step));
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

UniqueHandle<rostrum_step> StepCursor::FindDeliveredStep(const Delivery& delivery) const {
  UniqueHandle<rostrum_step> step = connection_.FindStep(delivery.step);
  int64_t run = 0;
  if (step) connection_.CheckStatus(rostrum_describe_step(step.get(), nullptr, &run, nullptr));
  if (run != delivery.run) step.reset();
  return step;
}

bool StepCursor::LoadDeliveredStep(const Delivery& delivery) {
  const auto load_step = [&] {
    if (connection_.communicator().Rank() != 0) step_ = FindDeliveredStep(delivery);
    if (!step_) return false;
    const rostrum_status status = ReadMetadata(step(), connection_.timeout(), metadata_);
    if (status == ROSTRUM_RETIRED) return false;
    if (status == ROSTRUM_INVALID_ARGUMENT) {
      connection_.ThrowError(std::string("the step was not written through ADIOS2: ") +
                             rostrum_get_error_message());
    }
    connection_.CheckStatus(status);
    return true;
  };
  // The subscription has passed the step, so it is given up only if rank 0 finds that it is gone.
  while (!connection_.IsTrueOnAllRanks(load_step)) {
    const std::string is_gone = connection_.RunOnRoot(
        [&] { return EncodeElement(FindDeliveredStep(delivery) == nullptr); });
    if (DecodeElement<bool>(is_gone)) return false;
  }
  return true;
}

adios2::StepStatus StepCursor::Advance(double timeout) {
  AcknowledgeStep();
  const Deadline deadline(timeout);
  Delivery delivery;
  do {
    delivery = DecodeElement<Delivery>(connection_.RunOnRoot(
        [&] { return EncodeElement(PollStep(deadline.GetRemainingSeconds())); }));
    if (delivery.status != adios2::StepStatus::OK) return delivery.status;
  } while (!LoadDeliveredStep(delivery));
  step_number_ = delivery.step;
  needs_acknowledgement_ = true;
  return adios2::StepStatus::OK;
}

void StepCursor::AcknowledgeStep() {
  if (!std::exchange(needs_acknowledgement_, false)) return;
  connection_.RunOnRoot([&] {
    CheckSubscriptionStatus(rostrum_ack_step(step(), connection_.timeout()));
    return std::string();
  });
}

}  // namespace rostrum::adios2_engine
