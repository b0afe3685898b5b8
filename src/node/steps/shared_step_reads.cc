#include "node/steps/shared_step_reads.h"

#include "base/errors.h"
#include "base/scope_exit.h"

namespace rostrum {

Task<Result<StreamSteps>> SharedStepReads::Read(ReadStepsRequest request, ReadFunction read,
                                                TimePoint deadline) {
  constexpr size_t kMaxUnpacedVersionCount = 64;
  const auto position = entries_.try_emplace(Encode(request), loop_).first;
  Entry& entry = position->second;
  ++entry.caller_count;
  const ScopeExit remove_caller([&] {
    if (--entry.caller_count == 0) entries_.erase(position);
  });
  const uint64_t earlier_count = entry.started_count;
  while (entry.is_reading && entry.result_number <= earlier_count) {
    const bool has_ended = co_await entry.read_ended.Wait(deadline);
    if (has_ended) continue;
    co_return MakeError(ErrorCode::kUnavailable,
                        "the shards had not listed the steps of stream {:?} at the timeout",
                        request.stream);
  }
  if (entry.result_number > earlier_count) {
    // The caller copies, locates and encodes every version.
    if (entry.result.value().versions.size() > kMaxUnpacedVersionCount) co_await AwaitTurn();
    co_return entry.result.value();
  }

  entry.is_reading = true;
  const ScopeExit end_read([&] {
    entry.is_reading = false;
    entry.read_ended.NotifyAll();
  });
  const uint64_t number = ++entry.started_count;
  auto task = read();
  Result<StreamSteps> steps = co_await task;
  if (steps.ok() && entry.caller_count > 1) {
    entry.result = *steps;
    entry.result_number = number;
  }
  co_return steps;
}

Task<> SharedStepReads::AwaitTurn() {
  while (is_turn_taken_) co_await turn_ended_.Wait();
  is_turn_taken_ = true;
  const ScopeExit end_turn([this] {
    is_turn_taken_ = false;
    turn_ended_.NotifyAll();
  });
  co_await Sleep(loop_, Duration::zero());
}

}  // namespace rostrum
