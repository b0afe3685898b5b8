#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "directory/lineage/leader/worker_verifier.h"

namespace rostrum {

// The jobs of one recipe, as soft state on the leader of the recipe's shard. Idle workers pull
// them: regenerations that a reader awaits, other regenerations, checks, and then a sample. A job
// goes to another worker when its worker fails, is silent or is overdue.
//
// A new leader does not repeat a running regeneration: it reserves the job for the worker that the
// log names, until that worker's report says which job it runs or has finished.
class RecipeWorkerPool {
 public:
  RecipeWorkerPool(const LeaderContext& context, std::string recipe, TimePoint discovery_end_time)
      : context_(context),
        workers_(context, std::move(recipe), discovery_end_time),
        job_added_(context.loop()) {}

  WorkerVerifier& verifier() { return verifier_; }
  Notifier::Waiter WaitForJob(TimePoint deadline) { return job_added_.Wait(deadline); }
  // Returns true if nothing remains.
  bool RemoveExpiredEntries();
  void DescribePool(RecipeStatus& status) const;

  // Returns true if the reply should wait for a job.
  Result<bool> AcceptReport(const WorkerReport& report, std::optional<NodeId> node);
  WorkerInstruction InstructWorker(const WorkerReport& report);
  // Commit the command before sending an instruction that assigns a regeneration.
  RecordAssignmentCommand MakeAssignmentCommand(WorkerId worker_id, ObjectId output) const;

  // Adds the regeneration unless it exists, and waits for its result for one report interval.
  Task<JobResult> AwaitRegeneration(const RegenerateRequest& request);
  void OfferDependent(const RecipeJob& job, RaftGroupId output_shard);
  void OfferSample(const SampleNotice& notice);
  Task<RecipeAssessment> AssessRecipe(const AssessRecipeRequest& request);

 private:
  struct Job {
    RecipeJob description;
    TimePoint expiry;
    std::set<WorkerId> tried_workers;
  };

  // Shows whether a producer computes the same bytes as a worker that counts.
  struct Sample : Job {
    NodeId producer_node{};  // The sample must run on another.
    ClientId producer{};
    ProducerTrust priority{};  // The lowest value runs first.

    bool HasProducer(ClientId client, const std::string& stream) const {
      return producer == client && description.GetStream() == stream;
    }
  };

  struct Regeneration : Job {
    explicit Regeneration(EventLoop& loop) : execution_ended(loop) {}

    JobResult result;  // The most significant one so far.
    Notifier execution_ended;
    bool is_stream_failing = false;  // See RegenerateRequest.
    bool is_removed = false;         // `result` is final.
  };

  using RegenerationList = std::list<std::shared_ptr<Regeneration>>;

  // Returns null unless a live worker runs `job`. Prefers one that is not overdue.
  const WorkerEntry* FindExecutor(const Job& job, bool is_sample) const;
  bool IsProgressing(const Job& job, bool is_sample) const;
  // Returns the sample that `worker` should run now, or null.
  Sample* ChooseSample(const WorkerEntry& worker);
  bool IsReservedForRegenerations(WorkerId worker_id) const;
  void FinishSample(const WorkerEntry& worker, ObjectId output, JobOutcome outcome);
  bool IsCandidate(const Regeneration& job, WorkerId worker_id) const;
  bool HasCandidate(const Regeneration& job, bool includes_mismatched_workers) const;
  bool IsReservedForAnotherWorker(const Regeneration& job, WorkerId worker_id) const;
  Regeneration* ChooseRegeneration(WorkerId worker_id);
  void AssignJob(WorkerEntry& worker);

  RegenerationList::iterator FindRegeneration(ObjectId output);
  // Returns null at the limit of jobs.
  std::shared_ptr<Regeneration> OpenRegeneration(const RegenerateRequest& request);
  bool MayLackInput(const Regeneration& job) const;
  // Removes `job` if it has its result, or if no worker is left to try it.
  void ConcludeRegeneration(Regeneration& job);
  // Records in `job` that `worker` runs or has finished it, whichever leader assigned it.
  static void AdoptExecution(Regeneration& job, const WorkerEntry& worker);
  void FinishAssignment(WorkerEntry& worker, const JobResult& result);
  void RecordExecution(Regeneration& job, WorkerId worker_id, JobResult result);

  const LeaderContext& context_;
  WorkerTable workers_;
  WorkerVerifier verifier_{context_, workers_};
  RegenerationList regenerations_;  // The awaited ones first, and each kind in order of arrival.
  std::map<uint64_t, TimePoint> successful_attempts_;  // With their expiry.
  // By priority, and then in order of arrival. Has at most one sample of each unverified producer
  // and stream, and one of all verified producers.
  std::list<Sample> samples_;
  TimePoint next_sample_time_;
  // By stream: its output did not fit, so until then only awaited versions are regenerated.
  std::map<std::string, TimePoint> backpressure_end_times_;
  // Until then, samples are aborted: an overdue one may await the version that found no worker.
  TimePoint worker_shortage_end_;
  Notifier job_added_;
  Notifier sample_ended_{context_.loop()};
};

}  // namespace rostrum
