#include "directory/runs/leader/run_coordinator.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "directory/runs/leader/name_statistics.h"
#include "directory/runs/leader/stream_resumer.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

// Bounds the rate at which a busy stream's updates reach every shard.
constexpr Duration kMinUpdateInterval = std::chrono::milliseconds(5);

// A run's first steps take this long to complete if its ranks start at different times.
constexpr Duration kMaxExpectedIncompleteTime = std::chrono::seconds(2);

Status MakeLockTimeoutError(const std::string& stream) {
  return MakeError(ErrorCode::kUnavailable,
                   "an earlier change to the runs of stream {:?} has not reached every shard",
                   stream);
}

Status CheckNotDerived(const std::string& stream, const std::vector<SyncRunRecordReply>& replies) {
  if (std::ranges::none_of(replies, &SyncRunRecordReply::is_derived)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "stream {:?} takes no run, because its puts have the sequences of events; a "
                   "rollback would lose outputs whose inputs were acknowledged",
                   stream);
}

// Fails if a first start would discard a stream that had progress.
Status CheckFirstStart(const BeginRunRequest& request, const RunRecord& record,
                       const StepSearch::ResumeStep& found, bool has_versions) {
  constexpr std::string_view kRemedy =
      "Nothing was retired. To start again, delete the stream or roll it back to before its first "
      "step";
  if (!found.loss_error.ok()) {
    return MakeError(ErrorCode::kLost,
                     "{}. Nothing was retired. To skip that step instead, pass "
                     "accept_loss=True or --accept-loss",
                     found.loss_error.message());
  }
  if (found.lost_step) {
    return MakeError(ErrorCode::kLost,
                     "no complete step of stream {:?} is readable: step {} has a lost version. {}",
                     request.stream, *found.lost_step, kRemedy);
  }
  if (!found.recovery_error.ok()) {
    return MakeError(ErrorCode::kLost, "{}. {}", found.recovery_error.message(), kRemedy);
  }
  if (record.oldest_complete_step && record.run.observed_name_count != 0) {
    return MakeError(ErrorCode::kRetired,
                     "run {} of stream {:?} had name_count={}, but {} names, and no live step has "
                     "them all. {}",
                     record.run.id, request.stream, record.run.name_count,
                     record.run.observed_name_count, kRemedy);
  }
  if (record.oldest_complete_step) {
    return MakeError(ErrorCode::kRetired,
                     "every complete step of stream {:?}, up to step {}, has a retired version; "
                     "keep_steps prevents that. {}",
                     request.stream, record.newest_complete_step.value(), kRemedy);
  }
  if (record.run.id == 0 && has_versions) {
    return MakeError(ErrorCode::kRetired,
                     "stream {:?} has versions without a run, but no step that name_count={} names "
                     "still have. {}",
                     request.stream, request.name_count, kRemedy);
  }
  return {};
}

// True if `earlier` has retired every version that `rollback` would.
bool Includes(const Rollback& earlier, const Rollback& rollback) {
  return earlier.step <= rollback.step &&
         std::ranges::equal(earlier.log_times, rollback.log_times, std::greater_equal()) &&
         std::ranges::any_of(earlier.patterns, [&](const std::string& pattern) {
           return MatchesPattern(pattern, rollback.patterns.front());
         });
}

// False if the shard may have sent a matching event since `call_clock`, or committed a put with a
// sequence that began after the call had ended. `clock` is read once the rollback is prepared.
bool IsHoldValid(const ShardClock& call_clock, const ShardClock& clock) {
  if (call_clock.hold_id == 0) return true;
  const bool is_within_timeout =
      clock.read_time - call_clock.read_time < call_clock.remaining_call_time;
  return clock.hold_id == call_clock.hold_id &&
         clock.admitted_put_count == call_clock.admitted_put_count &&
         (is_within_timeout || clock.released_put_count == call_clock.released_put_count);
}

}  // namespace

// The job of a deleted stream may still be running, so its id is never used again.
RunId RunCoordinator::Transaction::GetNextRunId() const {
  RunId last_id = std::max(record.run.id, GetGenerationStart<RunId>(common_generation));
  for (const SyncRunRecordReply& reply : replies)
    last_id = std::max(last_id, reply.last_deleted_run);
  return last_id + 1;
}

// A subscription may have received a revision that a recovery has lost.
Revision RunCoordinator::Transaction::GetNextRevision() const {
  return std::max(record.revision, GetGenerationStart<Revision>(GetRecoveryGeneration(epoch))) + 1;
}

void RunCoordinator::StepProgress::ApplyTo(RunRecord& record) const {
  record.run.observed_name_count = observed_name_count;
  record.recounted_step = std::max(record.recounted_step, recounted_step);
  if (complete_steps.empty()) return;
  record.oldest_complete_step =
      std::min(record.oldest_complete_step.value_or(kMaxStep), complete_steps.front());
  if (complete_steps.back() > record.newest_complete_step) record.rollback_step.reset();
  record.newest_complete_step =
      std::max<std::optional<int64_t>>(record.newest_complete_step, complete_steps.back());
  record.completed_steps = complete_steps;
}

RunCoordinator::RunCoordinator(const LeaderContext& context, LeaderClient& leaders,
                               StepSearch& search)
    : context_(context),
      leaders_(leaders),
      search_(search),
      unlocked_(context.loop()),
      update_requested_(context.loop()) {
  tasks_.Spawn(ResumeStreams(
      context, [](const StreamRuns& runs) { return runs.decided_record.revision != 0; },
      [this](const std::string& stream) { ScheduleUpdate(stream); }));
}

template <typename Reply, typename Request>
Task<Result<Reply>> RunCoordinator::RunTransaction(
    std::string stream, Task<Result<Reply>> (RunCoordinator::*operation)(Transaction&, Request),
    Request request) {
  // Callers repeat their requests, so a queue without a timeout would grow while a shard is down.
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  while (!locked_streams_.insert(stream).second) {
    if (context_.loop().HasPassed(deadline)) co_return MakeLockTimeoutError(stream);
    co_await unlocked_.Wait(deadline);
  }
  const ScopeExit unlock([&] {
    locked_streams_.erase(stream);
    unlocked_.NotifyAll();
    synced_.NotifyAll();
  });
  // A restarted node can lead a shard before it has the map, which has the recovery generations.
  if (context_.view().map().epoch < std::max(context_.state().map().epoch, Epoch{1})) {
    co_return Status(ErrorCode::kUnavailable, "the shard's leader has not received the map");
  }
  Transaction transaction = ReadRecord(stream);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await SyncShards(transaction));
  if (transaction.record.prepared_rollback) {  // Its transaction has failed.
    RunRecord record = transaction.record;
    record.prepared_rollback.reset();
    ROSTRUM_CO_RETURN_IF_ERROR(co_await CommitRecord(transaction, record));
  }
  auto task = (this->*operation)(transaction, std::move(request));
  co_return co_await task;
}

RunCoordinator::Transaction RunCoordinator::ReadRecord(const std::string& stream) const {
  const ShardState& state = context_.state();
  return {
      stream, state.map().epoch, state.map().GetStream(stream),
      state.runs().GetStream(stream).decided_record,
      std::ranges::min_element(context_.view().map().shards, {}, &RaftGroupPlacement::generation)
          ->generation};
}

Task<Status> RunCoordinator::SyncShards(Transaction& transaction, int64_t start_after_step) {
  SyncRunRecordRequest request{
      {}, transaction.stream, transaction.epoch, transaction.record, start_after_step};
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  auto replies = co_await leaders_.CallAllShards(request, deadline);
  transaction.replies.clear();
  for (Result<SyncRunRecordReply>& reply : replies) {
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
    if (reply->newer_record) {
      // Either this leader is deposed, or a recovery has lost the end of this shard's log.
      auto proposal = context_.Propose(DecideRunRecordCommand{
          request.stream, request.epoch, request.record.revision, *reply->newer_record});
      ROSTRUM_CO_RETURN_IF_ERROR(co_await proposal);
      co_return MakeError(ErrorCode::kUnavailable,
                          "the run record of stream {:?} is being recovered", request.stream);
    }
    transaction.replies.push_back(std::move(*reply));
  }
  if (transaction.record.revision != 0) {
    Observation& observation = observations_[transaction.stream];
    observation.epoch = transaction.epoch;
    observation.synced_revision = transaction.record.revision;
    observation.next_run = transaction.GetNextRunId();
    synced_.NotifyAll();
  }
  co_return Status();
}

Task<Status> RunCoordinator::CommitRecord(Transaction& transaction, RunRecord record,
                                          bool is_refusal) {
  record.revision = transaction.GetNextRevision();
  auto proposal = context_.Propose(DecideRunRecordCommand{
      transaction.stream, transaction.epoch, transaction.record.revision, record, is_refusal});
  const Result<EmptyReply> result = co_await proposal;
  transaction.record = std::move(record);
  Status status = result.status();
  if (status.ok()) status = co_await SyncShards(transaction);
  // The revision must reach every shard, even if the caller does not repeat its request.
  if (!status.ok()) ScheduleUpdate(transaction.stream);
  co_return status;
}

// Every training rank calls this for each batch, so it usually involves no lock and no other shard.
Task<Result<RunState>> RunCoordinator::GetRun(GetRunRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(co_await context_.group().AwaitReadBarrier());
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  while (true) {
    if (const std::optional<RunState> state = ReadSyncedRun(request.stream)) co_return *state;
    if (!locked_streams_.contains(request.stream)) break;
    if (context_.loop().HasPassed(deadline)) co_return MakeLockTimeoutError(request.stream);
    co_await synced_.Wait(deadline);
  }
  auto transaction = RunTransaction(request.stream, &RunCoordinator::DescribeRun, request);
  co_return co_await transaction;
}

// A caller may put in the returned run at once, and takes the rolled-back versions for retired.
std::optional<RunState> RunCoordinator::ReadSyncedRun(const std::string& stream) const {
  const ShardState& state = context_.state();
  if (context_.view().map().epoch < std::max(state.map().epoch, Epoch{1})) return std::nullopt;
  const Transaction current = ReadRecord(stream);
  const RunRecord& record = current.record;
  // A recovery has lost the end of this shard's log, and copied the record from another shard.
  if (state.runs().GetStream(stream).record.revision > record.revision) return std::nullopt;
  const RunId next_run =
      std::max(current.GetNextRunId(), state.runs().GetLastDeletedRun(stream) + 1);
  if (record.revision == 0) return MakeRunState(current, next_run);
  const auto entry = observations_.find(stream);
  if (entry == observations_.end() || state.map().MayBeDeletedAfter(stream, entry->second.epoch) ||
      entry->second.synced_revision < std::max(record.run.revision, record.rollback.revision)) {
    return std::nullopt;
  }
  return MakeRunState(current, std::max(next_run, entry->second.next_run));
}

RunState RunCoordinator::MakeRunState(const Transaction& transaction, RunId next_run) const {
  const RunDefinition& run = transaction.record.run;
  return {{run.id, run.resume_step, run.name_count, transaction.record.rollback_count, next_run,
           transaction.record.newest_complete_step},
          transaction.epoch,
          context_.state().runs().GetStream(transaction.stream).refusal_count};
}

Task<Result<RunState>> RunCoordinator::DescribeRun(Transaction& transaction,
                                                   GetRunRequest /*request*/) {
  co_return MakeRunState(transaction, transaction.GetNextRunId());
}

Task<Result<std::optional<Run>>> RunCoordinator::DescribeBegunRun(const Transaction& transaction) {
  Run run{transaction.record.run.id, transaction.record.run.resume_step};
  if (run.step) {
    auto names = co_await search_.ListStepNames(transaction.stream, *run.step);
    ROSTRUM_CO_RETURN_IF_ERROR(names);
    run.names = std::move(*names);
  }
  co_return std::optional(std::move(run));
}

Task<Result<std::optional<Run>>> RunCoordinator::BeginRun(BeginRunRequest request) {
  // A request that has lost needs no transaction, which would call every shard.
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  while (!HasLostToAnotherRequest(request)) {
    if (!locked_streams_.contains(request.stream)) {
      auto transaction = RunTransaction(request.stream, &RunCoordinator::DecideRun, request);
      co_return co_await transaction;
    }
    if (context_.loop().HasPassed(deadline)) co_return MakeLockTimeoutError(request.stream);
    co_await unlocked_.Wait(deadline);
  }
  co_return std::optional<Run>();
}

// The state has the successor of `previous_run`, so this is true on a deposed leader too.
bool RunCoordinator::HasLostToAnotherRequest(const BeginRunRequest& request) const {
  const StreamRuns& runs = context_.state().runs().GetStream(request.stream);
  return runs.record.run.id > request.previous_run &&
         std::ranges::none_of(runs.runs, [&](const StreamRuns::StartedRun& run) {
           return run.definition.token == request.token;
         });
}

Task<Result<std::optional<Run>>> RunCoordinator::DecideRun(Transaction& transaction,
                                                           BeginRunRequest request) {
  const RunRecord& current = transaction.record;
  if (context_.state().map().MayBeDeletedAfter(request.stream, request.call_epoch))
    co_return std::optional<Run>();
  if (current.run.id != request.previous_run) {
    if (current.run.id != 0 && current.run.token == request.token)
      co_return co_await DescribeBegunRun(transaction);
    for (const auto& [run, start_time] : context_.state().runs().GetStream(request.stream).runs) {
      if (run.token != request.token) continue;
      co_return MakeError(ErrorCode::kFenced, "run {} of stream {:?} has been replaced by run {}",
                          run.id, request.stream, current.run.id);
    }
    co_return std::optional<Run>();
  }

  if (request.refusal_count != context_.state().runs().GetStream(request.stream).refusal_count)
    co_return std::optional<Run>();

  Result<RunPlan> plan = RunPlan();
  // Without a run, the producers continue after a refusal, so a foreseeable one must not fence
  // them.
  if (current.run.id == 0 && !current.is_fenced) plan = co_await PlanRun(transaction, request);
  if (plan.ok() && plan->refusal.ok()) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await FenceRun(transaction));
    plan = co_await PlanRun(transaction, request);
  }
  ROSTRUM_CO_RETURN_IF_ERROR(plan);
  if (!plan->refusal.ok()) co_return co_await CommitRefusal(transaction, plan->refusal);

  const std::optional<int64_t> step = plan->resume_step;
  RunRecord record = current;
  record.is_fenced = false;
  if (current.run.id == 0) {
    const Status status = co_await CommitIncompleteSteps(transaction, request.name_count, step);
    if (status.code() == ErrorCode::kRetired) co_return co_await CommitRefusal(transaction, status);
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    // Any step of run 0 may have been complete.
    record.oldest_complete_step = plan->lowest_step;
  }
  const Revision revision = transaction.GetNextRevision();
  record.run = {transaction.GetNextRunId(), revision, request.token, request.name_count, step};
  if (current.run.id != 0 ||
      std::ranges::any_of(transaction.replies, &SyncRunRecordReply::has_versions)) {
    ++record.rollback_count;
    record.rollback = {revision, MakeStreamPatterns(request.stream), step};
    for (const SyncRunRecordReply& reply : transaction.replies) {
      record.rollback.log_times.push_back(reply.log_time);
    }
  }
  if (!record.oldest_complete_step || step < record.oldest_complete_step) {
    record.oldest_complete_step = step;
  }
  record.newest_complete_step = step;
  record.completed_steps.clear();
  record.recounted_step.reset();
  record.rollback_step.reset();
  record.max_abandoned_step.reset();
  ROSTRUM_CO_RETURN_IF_ERROR(co_await CommitRecord(transaction, record));
  ScheduleUpdate(request.stream);
  co_return co_await DescribeBegunRun(transaction);
}

Task<Result<RunCoordinator::RunPlan>> RunCoordinator::PlanRun(const Transaction& transaction,
                                                              const BeginRunRequest& request) {
  RunPlan plan{CheckNotDerived(request.stream, transaction.replies)};
  if (!plan.refusal.ok()) co_return plan;
  const RunRecord& record = transaction.record;
  if (request.max_kept_step && record.run.id != 0) {
    if (record.oldest_complete_step && record.oldest_complete_step <= request.max_kept_step)
      plan.resume_step = std::min({record.newest_complete_step.value(), *request.max_kept_step,
                                   record.rollback_step.value_or(kMaxStep)});
    co_return plan;
  }
  const auto found = co_await search_.FindResumeStep(request, record.is_fenced);
  ROSTRUM_CO_RETURN_IF_ERROR(found);
  plan.resume_step = found->step;
  if (record.run.id == 0) {
    const std::vector<int64_t> no_steps;
    const auto publishers =
        co_await search_.CountPublishers(MakeStreamPatterns(request.stream), no_steps);
    ROSTRUM_CO_RETURN_IF_ERROR(publishers);
    plan.lowest_step = publishers->lowest_step;
    if (request.max_kept_step) {
      if (request.max_kept_step < plan.lowest_step) co_return RunPlan();
      plan.resume_step = std::min(found->step, request.max_kept_step);
    }
    std::optional<int64_t> max_step = std::min(plan.resume_step, publishers->max_forgotten_step);
    while (max_step) {
      const auto steps =
          co_await search_.FindIncompleteSteps(request.stream, request.name_count, max_step);
      if (steps.code() == ErrorCode::kRetired) co_return RunPlan{steps.status()};
      ROSTRUM_CO_RETURN_IF_ERROR(steps);
    }
  }
  const bool has_versions =
      plan.lowest_step ||
      std::ranges::any_of(transaction.replies, &SyncRunRecordReply::has_versions);
  if (!found->step) plan.refusal = CheckFirstStart(request, record, *found, has_versions);
  co_return plan;
}

Task<Status> RunCoordinator::CommitRefusal(Transaction& transaction, Status refusal) {
  RunRecord record = transaction.record;
  // A stream that still has no run accepts puts again.
  if (record.run.id == 0) record.is_fenced = false;
  ROSTRUM_CO_RETURN_IF_ERROR(co_await CommitRecord(transaction, record, /*is_refusal=*/true));
  co_return refusal;
}

// Afterwards no put commits, no step retires for keep_steps, and the complete steps are final.
Task<Status> RunCoordinator::FenceRun(Transaction& transaction) {
  while (true) {
    const Result<StepProgress> progress = co_await CollectCompleteSteps(transaction);
    ROSTRUM_CO_RETURN_IF_ERROR(progress);
    if (transaction.record.is_fenced && transaction.record.incomplete_steps.empty() &&
        !progress->Changes(transaction.record))
      co_return Status();
    RunRecord record = transaction.record;
    record.is_fenced = true;
    record.floor = {};
    record.incomplete_steps.clear();  // An interrupted call may have had another name_count.
    progress->ApplyTo(record);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await CommitRecord(transaction, record));
  }
}

Task<Status> RunCoordinator::CommitIncompleteSteps(Transaction& transaction, uint64_t name_count,
                                                   std::optional<int64_t> resume_step) {
  for (std::optional<int64_t> max_step = resume_step; max_step;) {
    auto steps = co_await search_.FindIncompleteSteps(transaction.stream, name_count, max_step);
    ROSTRUM_CO_RETURN_IF_ERROR(steps);
    if (steps->empty()) continue;
    RunRecord record = transaction.record;
    record.incomplete_steps = std::move(*steps);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await CommitRecord(transaction, record));
  }
  co_return Status();
}

Task<Result<EmptyReply>> RunCoordinator::RollBack(RollBackRequest request) {
  return RunTransaction(std::string(GetStreamName(request.pattern)),
                        &RunCoordinator::DecideRollback, request);
}

Task<Result<EmptyReply>> RunCoordinator::DecideRollback(Transaction& transaction,
                                                        RollBackRequest request) {
  if (request.clocks.size() != transaction.replies.size()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the request has {} clocks for {} shards",
                        request.clocks.size(), transaction.replies.size());
  }
  RunRecord record = transaction.record;
  record.rollback = {.patterns = {request.pattern}, .step = request.step};
  Epoch call_epoch{};
  for (const ShardClock& clock : request.clocks) {
    record.rollback.log_times.push_back(clock.log_time);
    call_epoch = std::max(call_epoch, clock.applied_epoch);
  }
  // A repeated or delayed request must not send a second event.
  const bool is_repeat = std::ranges::any_of(
      context_.state().runs().GetStream(transaction.stream).rollbacks,
      [&](const Rollback& earlier) { return Includes(earlier, record.rollback); });
  if (is_repeat || transaction.settings.deletion_epoch > call_epoch) co_return EmptyReply{};
  if (context_.state().map().MayBeDeletedAfter(transaction.stream, call_epoch)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the rollback of {:?} began too long ago to check that its stream has not "
                        "been deleted",
                        request.pattern);
  }
  ROSTRUM_CO_RETURN_IF_ERROR(context_.state().runs().CheckRollbackLimit(request.pattern));

  ScheduleUpdate(transaction.stream);  // After a failure, it aborts the prepared rollback.
  ROSTRUM_CO_RETURN_IF_ERROR(co_await PrepareRollback(transaction, request));
  record.rollback.revision = transaction.GetNextRevision();
  ++record.rollback_count;
  record.floor = {};
  if (request.pattern == transaction.stream + "/*")
    record.rollback_step = std::min(record.rollback_step.value_or(kMaxStep), request.step);
  if (request.step < record.oldest_complete_step) {
    const auto is_total = co_await MatchesAllPublishers(transaction.stream, request.pattern);
    ROSTRUM_CO_RETURN_IF_ERROR(is_total);
    if (*is_total) record.oldest_complete_step.reset();
  }
  ROSTRUM_CO_RETURN_IF_ERROR(co_await CommitRecord(transaction, record));
  co_return EmptyReply{};
}

Task<Result<bool>> RunCoordinator::MatchesAllPublishers(std::string stream, std::string pattern) {
  std::vector<std::string> other_patterns = MakeStreamPatterns(stream);
  if (std::erase(other_patterns, pattern) == 0) co_return false;
  const std::vector<int64_t> no_steps;
  const auto publishers = co_await search_.CountPublishers(other_patterns, no_steps);
  ROSTRUM_CO_RETURN_IF_ERROR(publishers);
  co_return !publishers->lowest_step;
}

Task<Status> RunCoordinator::PrepareRollback(Transaction& transaction,
                                             const RollBackRequest& request) {
  RunRecord record = transaction.record;
  record.prepared_rollback = {.patterns = {request.pattern}, .step = request.step};
  ROSTRUM_CO_RETURN_IF_ERROR(co_await CommitRecord(transaction, record));
  ReadClockRequest read{.rollback = {{request.pattern, request.step}}};
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  const auto clocks = co_await leaders_.CallAllShards(read, deadline);
  for (size_t index = 0; index < clocks.size(); ++index) {
    ROSTRUM_CO_RETURN_IF_ERROR(clocks[index]);
    if (IsHoldValid(request.clocks[index], *clocks[index])) continue;
    co_return MakeError(
        ErrorCode::kStaleSequence,
        "shard {} may have delivered or committed a version that the rollback of {:?} would spare",
        index, request.pattern);
  }
  co_return Status();
}

// The shards answer at different times, and steps may have different names. So a count is final
// only below the record's newest complete step, where every shard has refused puts before it
// answered.
Task<Result<RunCoordinator::StepProgress>> RunCoordinator::CollectCompleteSteps(
    Transaction& transaction) {
  RunDefinition run = transaction.record.run;
  while (true) {
    const PendingSteps totals = SumPendingSteps(transaction.replies);
    int64_t page_end = kMaxStep;  // Every shard has reported up to here.
    for (const SyncRunRecordReply& reply : transaction.replies) {
      if (reply.pending_steps.size() == SyncRunRecordReply::kMaxStepCount) {
        page_end = std::min(page_end, reply.pending_steps.rbegin()->first);
      }
    }
    run.observed_name_count = CountExcessNames(run, transaction.replies);
    StepProgress progress{.observed_name_count = run.observed_name_count};
    for (const auto& [step, count] : totals) {
      if (step > page_end) break;
      if (count >= run.GetRequiredNameCount()) progress.complete_steps.push_back(step);
      if (step <= transaction.record.newest_complete_step) progress.recounted_step = step;
    }
    if (progress.DecidesSteps() || page_end == kMaxStep) co_return progress;
    ROSTRUM_CO_RETURN_IF_ERROR(co_await SyncShards(transaction, page_end));
  }
}

void RunCoordinator::ScheduleUpdate(const std::string& stream) {
  if (requested_updates_.insert_or_assign(stream, true).second) tasks_.Spawn(RunUpdates(stream));
  update_requested_.NotifyAll();
}

Task<> RunCoordinator::RunUpdates(std::string stream) {
  EventLoop& loop = context_.loop();
  const Duration retry_delay = context_.GetFailureTimeout() / 4;
  bool& is_requested = requested_updates_.at(stream);
  co_await Sleep(loop, Duration::zero());  // The caller may be applying a log entry.
  while (std::exchange(is_requested, false)) {
    const auto delay = co_await RunTransaction(stream, &RunCoordinator::UpdateSteps, retry_delay);
    co_await Sleep(loop, delay.ok() ? kMinUpdateInterval : context_.GetRetryDelay());
    if (delay.ok() && !*delay) continue;
    const TimePoint update_time = loop.MakeDeadline(delay.ok() ? **delay : Duration::zero());
    while (!is_requested && !loop.HasPassed(update_time)) {
      co_await update_requested_.Wait(update_time);
    }
    is_requested = true;
  }
  requested_updates_.erase(stream);
}

Task<Result<std::optional<Duration>>> RunCoordinator::UpdateSteps(Transaction& transaction,
                                                                  Duration retry_delay) {
  std::optional<Duration> delay;
  if (transaction.record.run.id == 0) co_return delay;
  RecordMissingNames(transaction);
  const Result<StepProgress> progress = co_await CollectCompleteSteps(transaction);
  ROSTRUM_CO_RETURN_IF_ERROR(progress);
  RunRecord record = transaction.record;
  progress->ApplyTo(record);
  // A delayed report can follow a reopening, and count later puts.
  const auto is_in_closure = [&](const SyncRunRecordReply& reply) {
    return reply.closure_epoch == transaction.settings.closure_epoch;
  };
  record.is_final = transaction.settings.state == StreamState::kClosed &&
                    !progress->DecidesSteps() &&
                    std::ranges::all_of(transaction.replies, is_in_closure);
  if (record.is_final) {
    record.closure_epoch = transaction.settings.closure_epoch;
    for (const SyncRunRecordReply& reply : transaction.replies)
      record.max_abandoned_step = std::max(record.max_abandoned_step, reply.max_pending_step);
    // Every shard must refuse the abandoned steps before any delivers one as incomplete.
    if (record.max_abandoned_step != transaction.record.max_abandoned_step) {
      record.is_final = false;
      delay = Duration::zero();
    }
  }

  const std::optional<uint64_t> keep_steps = transaction.settings.options.keep_steps;
  if (keep_steps && record.newest_complete_step && !record.is_fenced) {
    const Result<bool> has_skipped_step = co_await RaiseFloor(transaction, *keep_steps, record);
    ROSTRUM_CO_RETURN_IF_ERROR(has_skipped_step);
    if (*has_skipped_step && !delay) delay = retry_delay;
  }
  // They may have been only the first page, and a put may have preceded the record on some shard.
  if (progress->Changes(transaction.record)) delay = Duration::zero();
  if (progress->Changes(transaction.record) || record.is_final != transaction.record.is_final ||
      record.floor != transaction.record.floor ||
      record.closure_epoch != transaction.record.closure_epoch ||
      record.max_abandoned_step != transaction.record.max_abandoned_step) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await CommitRecord(transaction, record));
  }
  co_return delay;
}

Task<Result<bool>> RunCoordinator::RaiseFloor(Transaction& transaction, uint64_t keep_steps,
                                              RunRecord& record) {
  // Further names may still be unknown, so no step of such a run retires another.
  if (record.run.observed_name_count != 0) co_return false;
  // The shards are asked again, because a version can be lost before its step completes.
  const auto floor = co_await search_.FindFloor(transaction.stream,
                                                record.newest_complete_step.value(), keep_steps);
  ROSTRUM_CO_RETURN_IF_ERROR(floor);
  if (floor->step && (floor->step > record.floor.step || keep_steps != record.floor.keep_steps)) {
    // One shard may have answered before an excess name's put, and the others after the next step.
    ROSTRUM_CO_RETURN_IF_ERROR(co_await SyncShards(transaction));
    if (CountExcessNames(record.run, transaction.replies) == 0)
      record.floor = {*floor->step, keep_steps};
  }
  co_return floor->has_skipped_step;
}

void RunCoordinator::RecordMissingNames(const Transaction& transaction) {
  const RunDefinition& run = transaction.record.run;
  const PendingSteps totals = SumPendingSteps(transaction.replies);
  Observation& observation = observations_[transaction.stream];
  if (std::exchange(observation.run_revision, run.revision) != run.revision)
    observation.incomplete_start_time.reset();
  observation.max_name_count = 0;
  for (const auto& [step, count] : totals)
    observation.max_name_count = std::max(observation.max_name_count, count);
  if (totals.size() < 2 || observation.max_name_count >= run.name_count ||
      transaction.record.newest_complete_step != run.resume_step) {
    observation.incomplete_start_time.reset();
  } else if (!observation.incomplete_start_time) {
    observation.incomplete_start_time = context_.loop().GetTime();
  }
}

std::vector<std::string> RunCoordinator::ListMissingNames() const {
  std::vector<std::string> problems;
  for (const auto& [stream, observation] : observations_) {
    const RunRecord& record = context_.state().runs().GetStream(stream).decided_record;
    if (!observation.incomplete_start_time || record.run.revision != observation.run_revision ||
        record.is_fenced || record.is_final ||
        !context_.loop().HasPassed(*observation.incomplete_start_time +
                                   kMaxExpectedIncompleteTime)) {
      continue;
    }
    problems.push_back(fmt::format(
        "run {} of stream {:?} has name_count={}, but no complete step: it has begun several, and "
        "at most {} names have put any of them; check name_count, and that every rank has started",
        record.run.id, stream, record.run.name_count, observation.max_name_count));
  }
  return problems;
}

}  // namespace rostrum
