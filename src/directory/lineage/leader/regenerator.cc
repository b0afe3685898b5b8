#include "directory/lineage/leader/regenerator.h"

#include <algorithm>

#include "base/errors.h"

namespace rostrum {

void Regenerator::EnqueueVersion(VersionId id) {
  constexpr size_t kMaxConcurrentAttemptCount = 64;
  const ObjectId object = context_.state().catalog().GetVersion(id).object;
  if (!NeedsRegeneration(object) || !tracked_objects_.insert(object).second) return;
  queue_.emplace(context_.loop().GetTime(), object);
  queue_changed_.NotifyAll();
  if (tasks_.GetTaskCount() < kMaxConcurrentAttemptCount) tasks_.Spawn(ProcessQueue());
}

bool Regenerator::NeedsRegeneration(ObjectId object) const {
  const ShardState& state = context_.state();
  if (state.lineage().FindRegenerableOutput(object) == nullptr) return false;
  const std::optional<VersionId> id = state.catalog().FindObject(object);
  return id && state.replicas().GetHealth(*id) >= Health::kUnavailable;
}

Task<> Regenerator::ProcessQueue() {
  EventLoop& loop = context_.loop();
  while (!queue_.empty()) {
    const auto [due_time, object] = *queue_.begin();
    if (!loop.HasPassed(due_time)) {
      co_await queue_changed_.Wait(due_time);
      continue;
    }
    queue_.erase(queue_.begin());
    if (NeedsRegeneration(object)) {
      const Duration delay = co_await AttemptRegeneration(object);
      queue_.emplace(loop.MakeDeadline(delay), object);
    } else {
      tracked_objects_.erase(object);
    }
  }
}

Task<Duration> Regenerator::AttemptRegeneration(ObjectId object) {
  const ShardState& state = context_.state();
  if (!context_.view().IsReady() || state.map().phase != SpacePhase::kRunning) {
    co_return context_.GetRetryDelay();
  }
  const VersionRecord record =
      state.catalog().MakeRecord(state.catalog().FindObject(object).value());
  const OutputRow& output = *state.lineage().FindOutput(object);
  const RegenerateRequest request{state.map().GetShard(output.lineage.recipe),
                                  {output.lineage, record.object, record.checksum, output.pins}};

  // A worker that waited for an input could be the only one able to regenerate that input.
  const Status input_status = co_await CheckInputs(request.job);
  Result<JobResult> result = JobResult{JobOutcome::kFailed, input_status.message()};
  if (input_status.ok()) {
    result = co_await leaders_.Call(request.shard, request,
                                    context_.loop().MakeDeadline(context_.GetFailureTimeout()));
  } else if (input_status.code() != ErrorCode::kLost) {
    result = input_status;
  }
  const JobOutcome outcome = result.ok() ? result->outcome : JobOutcome::kAborted;
  if (outcome != JobOutcome::kFailed && outcome != JobOutcome::kMismatch) {
    co_return context_.GetRetryDelay();
  }
  // The version becomes lost, and is still regenerated if the inputs or the workers return.
  co_await RecordFailure(object, result->message, outcome == JobOutcome::kMismatch);
  co_return context_.GetFailureTimeout();
}

Task<Status> Regenerator::CheckInputs(const RecipeJob& job) {
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  for (size_t index = 0; index < job.lineage.inputs.size(); ++index) {
    LookupRequest lookup{.name = job.lineage.inputs[index].name,
                         .pinned_input = job.pins.value().inputs[index]};
    const Result<VersionRecord> record = co_await leaders_.CallShard(lookup, deadline);
    if (!record.ok()) co_return MakeError(record.code(), "input {}", record.status().message());
    const bool is_readable =
        std::ranges::any_of(record->replicas, [this](const ReplicaId& replica) {
          return context_.view().map().IsLive(replica.node, replica.incarnation) &&
                 context_.view().IsResponsive(replica.node);
        });
    if (!is_readable) co_return Status(ErrorCode::kUnavailable, "an input has no live replica");
  }
  co_return Status();
}

Task<> Regenerator::RecordFailure(ObjectId object, std::string reason, bool is_final) {
  const OutputRow* output = context_.state().lineage().FindOutput(object);
  if (output == nullptr || (!output->failure.empty() && !is_final)) co_return;
  auto proposal = context_.Propose(FailRegenerationCommand{object, std::move(reason), is_final});
  std::ignore = co_await proposal;  // After a failure, the next attempt records it.
}

}  // namespace rostrum
