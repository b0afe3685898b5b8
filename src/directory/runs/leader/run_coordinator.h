#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "directory/runs/leader/step_search.h"

namespace rostrum {

// Changes the RunRecords of the streams whose home is this shard. All that it decides is in the
// log, so a new leader continues by sending the records again.
class RunCoordinator {
 public:
  RunCoordinator(const LeaderContext& context, LeaderClient& leaders, StepSearch& search);

  Task<Result<RunState>> GetRun(GetRunRequest request);
  Task<Result<std::optional<Run>>> BeginRun(BeginRunRequest request);
  Task<Result<EmptyReply>> RollBack(RollBackRequest request);

  // Brings complete steps, floors and every shard's copy up to date in the background.
  void ScheduleUpdate(const std::string& stream);
  // Call when a stream has no record any more.
  void ForgetStream(const std::string& stream) { observations_.erase(stream); }
  // Describes the runs that have begun a second step while too few names have put any.
  std::vector<std::string> ListMissingNames() const;

 private:
  // A sequence of changes to one stream's record. A stream has one at a time.
  struct Transaction {
    std::string stream;
    Epoch epoch{};
    StreamEntry settings;  // At `epoch`.
    RunRecord record;      // Every shard has applied it.
    // Every shard has been recovered since its start, so all may have lost the same run.
    RecoveryGeneration common_generation{};
    std::vector<SyncRunRecordReply> replies;

    RunId GetNextRunId() const;
    Revision GetNextRevision() const;
  };

  // What this leader has learned from the shards about a stream that has a record.
  struct Observation {
    Epoch epoch{};
    Revision synced_revision = 0;  // Every shard has applied it.
    RunId next_run = 0;
    // Set while the run `run_revision` has several steps, none of which is complete.
    std::optional<TimePoint> incomplete_start_time;
    Revision run_revision = 0;
    uint64_t max_name_count = 0;  // Of those steps.
  };

  struct StepProgress {
    std::vector<int64_t> complete_steps;    // The lowest pending ones that have all names.
    uint64_t observed_name_count = 0;       // See RunDefinition.
    std::optional<int64_t> recounted_step;  // Set if steps below a complete one were pending.

    bool DecidesSteps() const { return !complete_steps.empty() || recounted_step; }
    bool Changes(const RunRecord& record) const {
      return DecidesSteps() || observed_name_count != record.run.observed_name_count;
    }
    void ApplyTo(RunRecord& record) const;
  };

  struct RunPlan {
    Status refusal;
    std::optional<int64_t> resume_step;
    std::optional<int64_t> lowest_step;  // Only of run 0.
  };

  // Calls `operation(transaction, request)` once the stream's earlier transactions have ended.
  template <typename Reply, typename Request>
  Task<Result<Reply>> RunTransaction(std::string stream,
                                     Task<Result<Reply>> (RunCoordinator::*operation)(Transaction&,
                                                                                      Request),
                                     Request request);
  Transaction ReadRecord(const std::string& stream) const;
  Task<Status> SyncShards(Transaction& transaction, int64_t start_after_step = kMinStep);
  // Commits `record` as the next revision, and returns once every shard has applied it.
  Task<Status> CommitRecord(Transaction& transaction, RunRecord record, bool is_refusal = false);

  // Returns no value unless every shard is known to have applied the stream's run and rollbacks.
  std::optional<RunState> ReadSyncedRun(const std::string& stream) const;
  RunState MakeRunState(const Transaction& transaction, RunId next_run) const;
  Task<Result<std::optional<Run>>> DescribeBegunRun(const Transaction& transaction);
  Task<Result<RunState>> DescribeRun(Transaction& transaction, GetRunRequest request);
  bool HasLostToAnotherRequest(const BeginRunRequest& request) const;
  Task<Result<std::optional<Run>>> DecideRun(Transaction& transaction, BeginRunRequest request);
  // Changes nothing. The result is final only if the stream is fenced.
  Task<Result<RunPlan>> PlanRun(const Transaction& transaction, const BeginRunRequest& request);
  // Returns `refusal` once no copy of the refused request can begin a run.
  Task<Status> CommitRefusal(Transaction& transaction, Status refusal);
  Task<Status> FenceRun(Transaction& transaction);
  // Tells every shard which steps of run 0, up to `resume_step`, are incomplete.
  Task<Status> CommitIncompleteSteps(Transaction& transaction, uint64_t name_count,
                                     std::optional<int64_t> resume_step);
  Task<Result<EmptyReply>> DecideRollback(Transaction& transaction, RollBackRequest request);
  // True if no name outside `pattern` has put a step that is not rolled back.
  Task<Result<bool>> MatchesAllPublishers(std::string stream, std::string pattern);
  // Logs the holds of the matching events (see PendingRollbacks). Fails with kStaleSequence if one
  // was interrupted. The caller then reads the clocks again, unless it has timed out.
  Task<Status> PrepareRollback(Transaction& transaction, const RollBackRequest& request);

  Task<Result<StepProgress>> CollectCompleteSteps(Transaction& transaction);
  void RecordMissingNames(const Transaction& transaction);
  // Raises `record.floor` if it can, and returns whether it could rise further without a put.
  Task<Result<bool>> RaiseFloor(Transaction& transaction, uint64_t keep_steps, RunRecord& record);
  Task<> RunUpdates(std::string stream);
  // Returns the delay of the next update, if one is needed although no shard reports.
  Task<Result<std::optional<Duration>>> UpdateSteps(Transaction& transaction, Duration retry_delay);

  const LeaderContext& context_;
  LeaderClient& leaders_;
  StepSearch& search_;
  std::set<std::string> locked_streams_;
  Notifier unlocked_;
  std::map<std::string, Observation> observations_;
  Notifier synced_{context_.loop()};  // Also notified when a stream is unlocked.
  // Has the streams for which RunUpdates runs. The value is true if another update is requested.
  std::map<std::string, bool> requested_updates_;
  Notifier update_requested_;
  TaskGroup tasks_;
};

}  // namespace rostrum
