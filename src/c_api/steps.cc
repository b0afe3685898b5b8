// The entry points that find and read whole steps.
#include "c_api/calls.h"
#include "rostrum/step.h"

struct rostrum_step : rostrum::c_api::OpaqueHandle<rostrum::Step> {};
struct rostrum_step_subscription : rostrum::c_api::OpaqueHandle<rostrum::StepSubscription> {};

namespace rostrum::c_api {
namespace {

ArrayRead ToArrayRead(const rostrum_array_read& read) {
  ArrayRead result{ToOptionalText(read.array), ToSelection(read.selection, read.range_count)};
  if (read.out != nullptr) result.out = ToArrayView(read.out);
  if (read.fill_value != nullptr) {
    const auto* bytes = static_cast<const std::byte*>(read.fill_value);
    result.fill_value.emplace(bytes, bytes + read.fill_value_size);
  }
  if (read.block_index != nullptr) result.block_index = *read.block_index;
  return result;
}

}  // namespace

extern "C" {
#pragma GCC visibility push(default)

rostrum_status rostrum_get_step(rostrum_client* client, const char* stream,
                                const rostrum_get_step_options* options, double timeout,
                                rostrum_step** step) {
  return RunCall([&] {
    REQUIRE(step);
    const auto given = CompleteOptions(options, ROSTRUM_GET_STEP_OPTIONS_INIT);
    const GetStepOptions step_options{ToOptional<int64_t>("step", given.step), given.wait != 0,
                                      ToOptional<uint64_t>("name_count", given.name_count)};
    *step = CreateHandle<rostrum_step>(
        Unwrap(REQUIRE(client)->GetStep(REQUIRE(stream), step_options, ToCallOptions(timeout))));
  });
}

void rostrum_free_step(rostrum_step* step) { RemoveHandle(step); }

rostrum_status rostrum_describe_step(rostrum_step* step, int64_t* number, int64_t* run,
                                     int64_t* name_count) {
  return RunCall([&] {
    const auto value = REQUIRE(step);
    if (number != nullptr) *number = value->GetNumber();
    if (run != nullptr) *run = static_cast<int64_t>(value->GetRun());
    if (name_count != nullptr) *name_count = std::ssize(value->GetVersions());
  });
}

rostrum_status rostrum_get_step_version(rostrum_step* step, int64_t index,
                                        rostrum_object** object) {
  return RunCall([&] {
    REQUIRE(object);
    const auto value = REQUIRE(step);
    const std::vector<VersionInfo>& versions = value->GetVersions();
    *object = NarrowInteger<size_t>("index", index) < versions.size()
                  ? CreateObject(Object{versions[index]})
                  : nullptr;
  });
}

rostrum_status rostrum_get_step_object(rostrum_step* step, const char* name,
                                       const rostrum_get_options* options, double timeout,
                                       rostrum_object** object) {
  return RunCall([&] {
    REQUIRE(object);
    *object = CreateObject(
        Unwrap(REQUIRE(step)->Get(REQUIRE(name), ToGetOptions(options), ToCallOptions(timeout))));
  });
}

rostrum_status rostrum_list_step_arrays(rostrum_step* step, const char* array, double timeout,
                                        rostrum_object** object) {
  return RunCall([&] {
    REQUIRE(object);
    const auto value = REQUIRE(step);
    const CallOptions call = ToCallOptions(timeout);
    Object arrays{.info = {.step = value->GetNumber(), .run = value->GetRun()},
                  .kind = PayloadKind::kNamedArrays};
    for (const std::string& name :
         array == nullptr ? Unwrap(value->ListArrays(call)) : std::vector<std::string>{array}) {
      arrays.arrays.push_back(Unwrap(value->GetArray(name, call))->layout);
    }
    *object = CreateObject(arrays);
  });
}

rostrum_status rostrum_get_step_block(rostrum_step* step, const char* array, int64_t index,
                                      double timeout, rostrum_step_block* block) {
  return RunCall([&] {
    REQUIRE(block);
    const auto value = REQUIRE(step);
    const auto& blocks =
        Unwrap(value->GetArray(ToOptionalText(array), ToCallOptions(timeout)))->blocks;
    *block = {};
    if (NarrowInteger<size_t>("index", index) >= blocks.size()) return;
    *block = {blocks[index].name.c_str(), blocks[index].start.data(), blocks[index].shape.data()};
  });
}

rostrum_status rostrum_read_step(rostrum_step* step, const rostrum_array_read* reads,
                                 uint64_t read_count, double timeout, rostrum_object** objects) {
  return RunCall([&] {
    std::vector<ArrayRead> array_reads;
    for (const rostrum_array_read& read : ToSpan("reads", reads, read_count)) {
      if (read.out == nullptr) REQUIRE(objects);
      array_reads.push_back(ToArrayRead(read));
    }
    const std::vector<Object> results =
        Unwrap(REQUIRE(step)->ReadMany(array_reads, ToCallOptions(timeout)));
    for (size_t index = 0; objects != nullptr && index < results.size(); ++index) {
      objects[index] = CreateObject(results[index]);
    }
  });
}

rostrum_status rostrum_ack_step(rostrum_step* step, double timeout) {
  return RunCall([&] { Unwrap(REQUIRE(step)->Ack(ToCallOptions(timeout))); });
}

rostrum_status rostrum_subscribe_steps(rostrum_client* client, const char* stream,
                                       const rostrum_subscribe_steps_options* options,
                                       double timeout, rostrum_step_subscription** subscription) {
  return RunCall([&] {
    REQUIRE(subscription);
    const auto given = CompleteOptions(options, ROSTRUM_SUBSCRIBE_STEPS_OPTIONS_INIT);
    SubscribeStepsOptions step_options{
        .group = ToOptionalText(given.group),
        .name_count = ToOptional<uint64_t>("name_count", given.name_count)};
    if (given.reader_rank != ROSTRUM_NONE || given.reader_size != ROSTRUM_NONE) {
      step_options.reader = {NarrowInteger<uint32_t>("reader_rank", given.reader_rank),
                             NarrowInteger<uint32_t>("reader_size", given.reader_size)};
    }
    *subscription = CreateHandle<rostrum_step_subscription>(Unwrap(
        REQUIRE(client)->SubscribeSteps(REQUIRE(stream), step_options, ToCallOptions(timeout))));
  });
}

rostrum_status rostrum_poll_step(rostrum_step_subscription* subscription, double timeout,
                                 rostrum_step** step) {
  return RunCall([&] {
    REQUIRE(step);
    std::optional<Step> next = Unwrap(REQUIRE(subscription)->Poll(ToCallOptions(timeout)));
    *step = next ? CreateHandle<rostrum_step>(*std::move(next)) : nullptr;
  });
}

int rostrum_has_step_subscription_ended(const rostrum_step_subscription* subscription) {
  const auto value = FindHandle(subscription);
  return value == nullptr || value->HasEnded() ? 1 : 0;
}

int64_t rostrum_count_retired_steps(const rostrum_step_subscription* subscription) {
  const auto value = FindHandle(subscription);
  return value == nullptr ? 0 : static_cast<int64_t>(value->GetRetiredCount());
}

int64_t rostrum_count_incomplete_steps(const rostrum_step_subscription* subscription) {
  const auto value = FindHandle(subscription);
  return value == nullptr ? 0 : static_cast<int64_t>(value->GetIncompleteCount());
}

void rostrum_close_step_subscription(rostrum_step_subscription* subscription) {
  if (const auto value = RemoveHandle(subscription)) RunCall([&] { value->Close(); });
}

#pragma GCC visibility pop
}  // extern "C"
}  // namespace rostrum::c_api
