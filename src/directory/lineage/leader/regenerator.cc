#include "directory/lineage/leader/regenerator.h"

#include <algorithm>

#include "base/errors.h"
#include "cluster/holder_liveness.h"
#include "directory/forwarded_call.h"
#include "directory/lineage/leader/input_lookup.h"
#include "directory/lineage/leader/worker_table.h"

namespace rostrum {

void Regenerator::EnqueueVersion(VersionId id) {
  const ObjectId object = context_.state().catalog().GetVersion(id).object;
  if (!NeedsRegeneration(object)) return;
  const OutputRow& row = *context_.state().lineage().FindOutput(object);
  const BacklogKey key(row.lineage.recipe, row.stream);
  Backlog& backlog = backlogs_.try_emplace(key, context_.loop()).first->second;
  if (backlog.outputs.try_emplace(object, TrackedOutput{context_.loop().GetTime()}).second) {
    PushObject(key, object, /*is_awaited=*/false);
  }
}

void Regenerator::PrioritizeObject(ObjectId object) {
  if (backlogs_.empty() || !NeedsRegeneration(object)) return;
  const OutputRow& row = *context_.state().lineage().FindOutput(object);
  const auto backlog = backlogs_.find({row.lineage.recipe, row.stream});
  if (backlog == backlogs_.end()) return;
  const auto output = backlog->second.outputs.find(object);
  if (output == backlog->second.outputs.end()) return;
  // A reader that waits repeats its lookup.
  output->second.awaited_until = context_.loop().MakeDeadline(GetReportLifetime(context_));
  if (!std::exchange(output->second.is_in_awaited_queue, true)) {
    PushObject(backlog->first, object, /*is_awaited=*/true);
  }
}

void Regenerator::DescribeBacklog(const std::string& recipe, RecipeStatus& status) const {
  for (auto entry = backlogs_.lower_bound({recipe, ""});
       entry != backlogs_.end() && entry->first.first == recipe; ++entry) {
    RecipeStreamStatus& stream = status.streams[entry->first.second];
    stream.regenerating_count = entry->second.outputs.size();
    stream.worker_error = entry->second.worker_error;
  }
}

bool Regenerator::NeedsRegeneration(ObjectId object) const {
  const ShardState& state = context_.state();
  if (state.lineage().FindRegenerableOutput(object) == nullptr) return false;
  const std::optional<VersionId> id = state.catalog().FindObject(object);
  return id && state.replicas().GetHealth(*id) >= Health::kUnavailable;
}

void Regenerator::PushObject(const BacklogKey& key, ObjectId object, bool is_awaited) {
  constexpr size_t kMaxConcurrentAttemptCount = 64;
  // Every poll of an attempt looks up all its inputs.
  const size_t input_count = context_.state().lineage().FindOutput(object)->lineage.inputs.size();
  const size_t max_task_count = std::min(
      kMaxConcurrentAttemptCount, 2 * kMaxLineageInputCount / std::max<size_t>(input_count, 1));
  Backlog& backlog = backlogs_.at(key);
  AttemptQueue& queue = is_awaited ? backlog.awaited_queue : backlog.queue;
  queue.objects.emplace(context_.loop().GetTime(), object);
  queue.changed.NotifyAll();
  if (queue.task_count >= max_task_count) return;
  ++queue.task_count;
  tasks_.Spawn(ProcessQueue(key, is_awaited));
}

Task<> Regenerator::ProcessQueue(BacklogKey key, bool is_awaited) {
  EventLoop& loop = context_.loop();
  Backlog& backlog = backlogs_.at(key);
  AttemptQueue& queue = is_awaited ? backlog.awaited_queue : backlog.queue;
  while (!queue.objects.empty()) {
    const TimePoint due_time = queue.objects.begin()->first;
    if (!loop.HasPassed(due_time)) {
      co_await queue.changed.Wait(due_time);
      continue;
    }
    const ObjectId object = queue.objects.extract(queue.objects.begin()).mapped();
    const Duration delay = co_await AttemptRegeneration(backlog, object, is_awaited);
    // The other queue can have removed the output.
    const auto output = backlog.outputs.find(object);
    const bool is_tracked = output != backlog.outputs.end();
    if (is_tracked && NeedsRegeneration(object) &&
        !(is_awaited && loop.HasPassed(output->second.awaited_until))) {
      queue.objects.emplace(loop.MakeDeadline(delay), object);
    } else if (is_tracked && is_awaited) {
      output->second.is_in_awaited_queue = false;
    } else if (is_tracked) {
      backlog.outputs.erase(output);
    }
    co_await Sleep(loop, Duration::zero());  // An attempt that is not needed does not suspend.
  }
  --queue.task_count;
  if (backlog.queue.task_count + backlog.awaited_queue.task_count == 0) backlogs_.erase(key);
}

// It polls until the job ends. A job that nobody polled would occupy the recipe's queue.
Task<Duration> Regenerator::AttemptRegeneration(Backlog& backlog, ObjectId object,
                                                bool is_awaited) {
  const ShardState& state = context_.state();
  const auto can_attempt = [&] {
    return context_.view().IsReady() && context_.AllowsRepair() &&
           backlog.outputs.contains(object) && NeedsRegeneration(object);
  };
  while (can_attempt()) {
    // A regeneration replaces the object, so the holder would delete its copy on disk.
    const bool may_recover_copy = co_await MayRecoverCopy(object);
    if (may_recover_copy) co_return GetReportLifetime(context_);
    if (!can_attempt()) break;
    TrackedOutput& output = backlog.outputs.at(object);
    if (!output.attempt_id) output.attempt_id = context_.loop().GenerateRandom();
    RegenerateRequest request{.job = MakeJob(object, is_awaited),
                              .mismatched_workers = output.mismatched_workers,
                              .attempt_id = output.attempt_id,
                              .is_stream_failing = !backlog.worker_error.empty()};
    request.shard = state.map().GetShard(request.job.lineage.recipe);

    // A worker that waited for an input could be the only one able to regenerate that input.
    const Status input_status = co_await CheckInputs(request.job);
    // An input is no longer pinned if a recovery has brought back an output that had retired.
    if (input_status.code() == ErrorCode::kLost || input_status.code() == ErrorCode::kRetired) {
      co_await RecordFailure(object, input_status.message());
      co_return context_.GetFailureTimeout();
    }
    if (!input_status.ok() || !can_attempt()) break;
    Result<JobResult> result = co_await leaders_.Call(
        request.shard, request, context_.loop().MakeDeadline(context_.GetFailureTimeout()));
    if (!result.ok()) break;
    if (result->outcome != JobOutcome::kPending) {
      auto handling = HandleResult(backlog, object, std::move(*result));
      co_return co_await handling;
    }
  }
  co_return context_.GetRetryDelay();
}

RecipeJob Regenerator::MakeJob(ObjectId object, bool is_awaited) const {
  const ShardState& state = context_.state();
  const VersionRecord record =
      state.catalog().MakeRecord(state.catalog().FindObject(object).value());
  const OutputRow& output = *state.lineage().FindOutput(object);
  // The shutdown flushed this version, and its holder may only be late.
  const bool replaces_flushed_copy =
      context_.IsColdStart() && output.commit_time < state.phase_change_time();
  return {output.lineage,
          record.object,
          record.checksum,
          output.pins,
          {.pinned_replica_count = output.pins.replica_count,
           .min_durability = replaces_flushed_copy ? Durability::kDisk : Durability::kMemory,
           .is_awaited = is_awaited}};
}

Task<bool> Regenerator::MayRecoverCopy(ObjectId object) {
  const ShardState& state = context_.state();
  const std::vector<ReplicaId> replicas = ListReplicaIds(
      state.catalog().GetVersion(state.catalog().FindObject(object).value()).replicas);
  const ProbeCopiesRequest request{{object}};
  for (const ReplicaId& replica : replicas) {
    if (state.map().IsDead(replica.node) || state.map().IsLive(replica.node, replica.incarnation)) {
      continue;
    }
    const Result<std::vector<ObjectId>> copies = co_await ProbeNode(
        context_, replica.node, request, context_.loop().MakeDeadline(GetReportLifetime(context_)));
    // A node that does not answer is either declared dead, or answers the next probe.
    if (!copies.ok() || !copies->empty()) co_return true;
  }
  co_return false;
}

Task<Status> Regenerator::CheckInputs(const RecipeJob& job) {
  for (size_t index = 0; index < job.lineage.inputs.size(); ++index) {
    const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
    LookupRequest lookup =
        MakeInputLookup(job.lineage, job.pins.value(), index, job.regeneration.is_awaited);
    const Result<VersionRecord> record = co_await leaders_.CallShard(lookup, deadline);
    if (!record.ok()) co_return MakeError(record.code(), "input {}", record.status().message());
    if (!HasResponsiveHolder(*record, context_.view())) {
      co_return Status(ErrorCode::kUnavailable, "an input has no live replica");
    }
  }
  co_return Status();
}

Task<Duration> Regenerator::HandleResult(Backlog& backlog, ObjectId object, JobResult result) {
  EventLoop& loop = context_.loop();
  if (result.outcome == JobOutcome::kReproduced || result.outcome == JobOutcome::kNoCapacity) {
    backlog.last_worker_time = loop.GetTime();
    backlog.worker_error.clear();
  }
  const auto output = backlog.outputs.find(object);
  if (output != backlog.outputs.end()) output->second.attempt_id.reset();
  const bool has_failed =
      result.outcome == JobOutcome::kFailed || result.outcome == JobOutcome::kMismatch;
  if (!has_failed || output == backlog.outputs.end() || !NeedsRegeneration(object)) {
    co_return context_.GetRetryDelay();
  }
  output->second.mismatched_workers = std::move(result.mismatched_workers);
  backlog.worker_error = result.message;
  // A stage and its workers fail together, and take minutes to restart.
  const TimePoint deadline =
      AddTimeout(std::max(output->second.enqueue_time, backlog.last_worker_time),
                 context_.view().settings().worker_timeout);
  const bool is_recorded = !context_.state().lineage().FindOutput(object)->failure.empty();
  if (!is_recorded && (result.outcome == JobOutcome::kMismatch || loop.HasPassed(deadline))) {
    co_await RecordFailure(object, result.message);
  } else {
    // The next version would fail too, so this bounds the request rate of a long queue.
    co_await Sleep(loop, GetReportInterval(context_));
  }
  co_return GetReportInterval(context_);
}

Task<> Regenerator::RecordFailure(ObjectId object, std::string reason) {
  const OutputRow* output = context_.state().lineage().FindOutput(object);
  if (output == nullptr || !output->failure.empty()) co_return;
  auto proposal = context_.Propose(FailRegenerationCommand{object, std::move(reason)});
  std::ignore = co_await proposal;  // After a failure, the next attempt records it.
}

}  // namespace rostrum
