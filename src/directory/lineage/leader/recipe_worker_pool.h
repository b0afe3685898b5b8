#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "directory/leader_context.h"

namespace rostrum {

// The workers and jobs of one recipe, as soft state on the leader of the recipe's shard. Idle
// workers pull jobs. A job goes to another worker when its worker fails, is silent or is overdue.
//
// A new leader does not repeat a running regeneration: it reserves the job for the worker that the
// log names, until that worker's report says which job it runs or has finished.
class RecipeWorkerPool {
 public:
  RecipeWorkerPool(const LeaderContext& context, std::string recipe, TimePoint discovery_end_time)
      : context_(context),
        recipe_(std::move(recipe)),
        discovery_end_time_(discovery_end_time),
        changed_(context.loop()) {}

  // Workers report at this interval, and no request waits for longer.
  static Duration GetReportInterval(const LeaderContext& context) {
    return context.GetFailureTimeout() / 8;
  }
  static Duration GetWorkerTimeout(const LeaderContext& context) {
    return 4 * GetReportInterval(context);
  }

  Notifier::Waiter WaitForChange(TimePoint deadline) { return changed_.Wait(deadline); }
  // Returns true if neither a worker nor a job remains.
  bool RemoveExpiredEntries();
  void CountWorkers(RecipeStatus& status) const;

  // Returns the change of trust that `report` proves. Commit it before accepting the report.
  std::optional<RecordTrustCommand> AssessReport(const WorkerReport& report) const;
  // Returns true if the reply should wait for a job.
  Result<bool> AcceptReport(const WorkerReport& report, std::optional<NodeId> node);
  WorkerInstruction InstructWorker(const WorkerReport& report);
  // Commit the command before sending an instruction that assigns a regeneration.
  RecordAssignmentCommand MakeAssignmentCommand(WorkerId worker_id, ObjectId output) const;

  // Adds the regeneration unless it exists. Removes it when it returns a final result.
  JobResult PollRegeneration(const RecipeJob& description);
  void OfferSample(const RecipeJob& job, NodeId producer);

 private:
  struct Job {
    RecipeJob description;
    std::optional<NodeId> producer;  // Set for a sample, which must run on another node.
    TimePoint expiry;
    std::set<WorkerId> tried_workers;
    JobResult last_result;
  };

  struct Assignment : JobAssignment {
    TimePoint start_time;
    bool is_inherited = false;  // An earlier leader made it, some time before `start_time`.
  };

  struct Worker {
    std::optional<NodeId> node;
    TimePoint expiry;
    bool is_leaving = false;
    bool has_failed = false;  // Its last execution raised an error.
    std::optional<Assignment> assignment;
    AssignmentId last_success{};  // Its last successful regeneration, which its reports repeat.
    std::optional<ObjectId> regenerated_output;  // Of `last_success`, until a job has returned it.
  };

  const RecipeRow& GetRecipeRow() const;
  bool IsDiscoveringWorkers() const { return !context_.loop().HasPassed(discovery_end_time_); }
  bool IsAlive(const Worker& worker) const;
  bool IsOverdue(const Worker& worker) const;
  // Returns null unless a live worker runs `job`. Prefers one that is not overdue.
  const Worker* FindExecutor(const Job& job) const;
  bool CanRunSample(const Worker& worker, NodeId producer) const;
  bool IsReservedForAnotherWorker(const Job& job, WorkerId worker_id) const;
  bool CanAssign(const Job& job, WorkerId worker_id) const;
  std::list<Job>::iterator FindJob(ObjectId output, bool is_sample);
  // Records in `regeneration` that `worker` runs or has finished it, whichever leader assigned it.
  static void AdoptExecution(Job& regeneration, WorkerId worker_id, const Worker& worker);
  void FinishAssignment(Worker& worker, const JobResult& result);

  const LeaderContext& context_;
  std::string recipe_;
  TimePoint discovery_end_time_;  // By then, every live worker has reported to this leader.
  std::map<WorkerId, Worker> workers_;
  std::list<Job> jobs_;  // Regenerations in order of arrival, then at most one sample.
  Duration longest_run_time_{};
  TimePoint next_sample_time_;
  Notifier changed_;
};

}  // namespace rostrum
