#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "directory/leader_context.h"

namespace rostrum {

// Workers and the shards of outputs report at this interval, and no request waits for longer.
inline Duration GetReportInterval(const LeaderContext& context) {
  return context.GetFailureTimeout() / 8;
}
// A report is valid for this long.
inline Duration GetReportLifetime(const LeaderContext& context) {
  return 4 * GetReportInterval(context);
}

struct WorkerAssignment : JobAssignment {
  TimePoint start_time;
  std::optional<RecipeJob> job;  // Empty if an earlier leader assigned it, before `start_time`.
};

struct WorkerEntry {
  WorkerId id{};
  std::optional<NodeId> node;
  TimePoint expiry;
  TimePoint reconnection_deadline;  // Without a `node`, it is expected to have one again by then.
  bool is_leaving = false;
  std::optional<WorkerAssignment> assignment;
  AssignmentId last_success{};  // Its last successful regeneration, which its reports repeat.
  std::optional<ObjectId> regenerated_output;  // Of `last_success`, until a job has returned it.
};

// The workers of one recipe that report to this leader, and their liveness.
class WorkerTable {
 public:
  // By `discovery_end_time`, every live worker has reported to this leader.
  WorkerTable(const LeaderContext& context, std::string recipe, TimePoint discovery_end_time)
      : context_(context), recipe_(std::move(recipe)), discovery_end_time_(discovery_end_time) {}

  const std::string& recipe() const { return recipe_; }
  const std::map<WorkerId, WorkerEntry>& entries() const { return entries_; }
  const RecipeRow& GetRecipeRow() const;
  bool IsDiscovering() const { return !context_.loop().HasPassed(discovery_end_time_); }
  // True while a checked worker may only have left its node for the time of a false suspicion.
  bool HasReconnectingWorker() const;

  // Adds the worker, or renews its lifetime.
  Result<WorkerEntry*> RenewWorker(const WorkerReport& report, std::optional<NodeId> node);
  // These return null for a worker that is not alive.
  WorkerEntry* FindLiveWorker(WorkerId id);
  const WorkerEntry* FindLiveWorker(WorkerId id) const;
  void RemoveExpiredWorkers();
  void ForgetRegeneratedOutput(ObjectId output);
  // Returns the workers that only the recipe's row still names.
  std::vector<WorkerId> ListExpiredWorkers() const;

  bool IsAlive(const WorkerEntry& worker) const;
  bool IsOverdue(const WorkerEntry& worker) const;
  // False if the worker is dead, leaving or overdue.
  bool IsServing(const WorkerEntry& worker) const;
  // Returns no value unless the worker is serving on a host with a node.
  std::optional<DomainId> FindServedDomain(const WorkerEntry& worker) const;

  Duration GetLongestRunTime() const;
  // A worker is overdue once its job has taken this long.
  Duration GetRunTimeLimit() const;
  void RecordRunTime(Duration run_time);

 private:
  const LeaderContext& context_;
  std::string recipe_;
  TimePoint discovery_end_time_;
  std::map<WorkerId, WorkerEntry> entries_;
  Duration longest_run_time_{};
};

}  // namespace rostrum
