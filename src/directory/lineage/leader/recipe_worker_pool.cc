#include "directory/lineage/leader/recipe_worker_pool.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace rostrum {
namespace {

// Awaited regenerations may add as many again.
constexpr size_t kMaxRegenerationCount = 1024;
// After this many mismatches, a job skips the workers that are known to have other code.
constexpr size_t kMaxMismatchCount = 4;
// Samples of verified producers take 5% of one worker's time.
constexpr int kSamplePauseFactor = 19;
constexpr size_t kMaxSampleCount = 2 * WorkerVerifier::kMaxAwaitedProducerCount;
// A sample that no worker can run is discarded after this many times the limit on one execution.
constexpr int kSampleLifetimeFactor = 15;

// True if no other worker would have a better result now.
bool IsFinal(JobOutcome outcome) {
  return outcome == JobOutcome::kReproduced || outcome == JobOutcome::kAborted ||
         outcome == JobOutcome::kNoCapacity;
}

}  // namespace

bool RecipeWorkerPool::RemoveExpiredEntries() {
  const EventLoop& loop = context_.loop();
  workers_.RemoveExpiredWorkers();
  std::erase_if(regenerations_, [&](const std::shared_ptr<Regeneration>& job) {
    return loop.HasPassed(job->expiry) && job.use_count() == 1 && !IsProgressing(*job, false);
  });
  const auto has_expired = [&](const auto& entry) { return loop.HasPassed(entry.second); };
  std::erase_if(backpressure_end_times_, has_expired);
  std::erase_if(successful_attempts_, has_expired);
  std::erase_if(samples_, [&](const Sample& sample) {
    return (loop.HasPassed(sample.expiry) && !IsProgressing(sample, true)) ||
           workers_.GetRecipeRow().HasMismatched(sample.description.GetStream());
  });
  return verifier_.RemoveExpiredEntries() && workers_.entries().empty() && regenerations_.empty();
}

void RecipeWorkerPool::DescribePool(RecipeStatus& status) const {
  verifier_.DescribeWorkers(status);
  status.is_discovering_workers |= workers_.HasReconnectingWorker();
  status.has_regenerations = !std::ranges::all_of(regenerations_, &Regeneration::is_stream_failing);
}

Result<bool> RecipeWorkerPool::AcceptReport(const WorkerReport& report,
                                            std::optional<NodeId> node) {
  const bool is_known = workers_.entries().contains(report.worker);
  const Result<WorkerEntry*> entry = workers_.RenewWorker(report, node);
  ROSTRUM_RETURN_IF_ERROR(entry);
  WorkerEntry& worker = **entry;
  const JobAssignment& assignment = report.last_assignment;
  if (report.IsBusy()) {
    if (!worker.assignment) worker.assignment = {assignment, context_.loop().GetTime()};
  } else if (worker.assignment && worker.assignment->id == assignment.id) {
    FinishAssignment(worker, report.result);
  }
  const bool is_new_success = !assignment.is_sample &&
                              report.result.outcome == JobOutcome::kReproduced &&
                              std::exchange(worker.last_success, assignment.id) != assignment.id;
  if (is_new_success) worker.regenerated_output = assignment.output;
  if (is_new_success || report.IsBusy()) {
    const auto job = FindRegeneration(assignment.output);
    if (job != regenerations_.end()) AdoptExecution(**job, worker);
  }
  return is_known && !report.IsBusy() && !worker.is_leaving;
}

// The output's shard stops polling a job whose input was evicted or lost its holder. Workers that
// all waited for such inputs would never regenerate them.
bool RecipeWorkerPool::MayLackInput(const Regeneration& job) const {
  const std::optional<InputPins>& pins = job.description.pins;
  const TimePoint poll_time = job.expiry - context_.GetFailureTimeout();
  return pins && pins->depth > 1 &&
         context_.loop().HasPassed(poll_time + GetReportLifetime(context_));
}

WorkerInstruction RecipeWorkerPool::InstructWorker(const WorkerReport& report) {
  WorkerInstruction instruction{.report_interval = GetReportInterval(context_)};
  WorkerEntry* worker = workers_.FindLiveWorker(report.worker);
  if (worker == nullptr) return instruction;
  if (report.IsBusy() && !report.last_assignment.is_sample) {
    const auto job = FindRegeneration(report.last_assignment.output);
    instruction.should_abort_sample = job != regenerations_.end() && MayLackInput(**job);
    return instruction;
  }
  if (report.IsBusy()) {
    instruction.should_abort_sample = ChooseRegeneration(report.worker) != nullptr ||
                                      !context_.loop().HasPassed(worker_shortage_end_);
    if (!instruction.should_abort_sample) return instruction;
    // The sample runs again after the regenerations.
    for (Sample& sample : samples_) sample.tried_workers.erase(report.worker);
    return instruction;
  }
  // If it still has an assignment, the reply was lost.
  const std::optional<WorkerAssignment>& assignment = worker->assignment;
  if (!assignment || !assignment->job ||
      (!assignment->is_sample && FindRegeneration(assignment->output) == regenerations_.end())) {
    AssignJob(*worker);
  }
  if (!assignment) return instruction;
  instruction.assignment = static_cast<const JobAssignment&>(*assignment);
  instruction.job = assignment->job;
  return instruction;
}

RecordAssignmentCommand RecipeWorkerPool::MakeAssignmentCommand(WorkerId worker_id,
                                                                ObjectId output) const {
  return {workers_.recipe(), worker_id, output, workers_.ListExpiredWorkers()};
}

Task<JobResult> RecipeWorkerPool::AwaitRegeneration(const RegenerateRequest& request) {
  if (request.attempt_id && successful_attempts_.contains(*request.attempt_id)) {
    co_return JobResult{JobOutcome::kReproduced};
  }
  const Duration timeout = GetReportInterval(context_);
  const TimePoint deadline = context_.loop().MakeDeadline(timeout);
  const std::shared_ptr<Regeneration> job = OpenRegeneration(request);
  if (!job) co_await Sleep(context_.loop(), timeout);
  while (job) {
    ConcludeRegeneration(*job);
    if (job->result.outcome == JobOutcome::kReproduced && request.attempt_id) {
      successful_attempts_[*request.attempt_id] =
          context_.loop().MakeDeadline(context_.GetFailureTimeout());
    }
    if (job->is_removed) co_return job->result;
    if (context_.loop().HasPassed(deadline)) break;
    co_await job->execution_ended.Wait(deadline);
  }
  co_return JobResult();
}

void RecipeWorkerPool::OfferDependent(const RecipeJob& job, RaftGroupId output_shard) {
  if (verifier_.OfferDependent(job, output_shard)) job_added_.NotifyAll();
}

void RecipeWorkerPool::OfferSample(const SampleNotice& notice) {
  if (workers_.GetRecipeRow().HasMismatched(notice.job.GetStream())) return;
  if (verifier_.OfferOutput(notice.job, notice.producer)) job_added_.NotifyAll();
  const std::string stream = notice.job.GetStream();
  const ProducerTrust trust = verifier_.GetProducerTrust(stream, notice.producer);
  // A new producer may have new code, so its sample does not wait for the pause.
  const bool is_verified = trust == ProducerTrust::kVerified;
  if (is_verified && !context_.loop().HasPassed(next_sample_time_)) return;
  const Duration lifetime = is_verified ? context_.GetFailureTimeout()
                                        : kSampleLifetimeFactor * workers_.GetRunTimeLimit();
  Sample sample{{notice.job, context_.loop().MakeDeadline(lifetime)},
                notice.producer_node,
                notice.producer,
                trust};

  const auto pending = std::ranges::find_if(samples_, [&](const Sample& other) {
    if (is_verified) return other.priority == trust;
    return other.HasProducer(notice.producer, stream);
  });
  if (pending != samples_.end()) {
    if (IsProgressing(*pending, true)) return;
    if (pending->priority <= trust) {
      // The inputs of the newer output are more likely to be live.
      sample.priority = pending->priority;
      *pending = std::move(sample);
      return;
    }
    samples_.erase(pending);
  }
  samples_.insert(std::ranges::upper_bound(samples_, trust, {}, &Sample::priority),
                  std::move(sample));
  // No version relies on the last one, and its producer's next put offers another.
  if (samples_.size() > kMaxSampleCount) samples_.pop_back();
  job_added_.NotifyAll();
}

Task<RecipeAssessment> RecipeWorkerPool::AssessRecipe(const AssessRecipeRequest& request) {
  using enum RecipeAssessment;
  RecipeAssessment assessment = verifier_.AssessRecipe(request);
  if (assessment != kAwaitsSample || !request.sample) co_return assessment;
  OfferSample(*request.sample);
  const auto is_own_sample = [&](const Sample& sample) {
    return sample.HasProducer(request.producer, request.stream);
  };
  const TimePoint deadline =
      context_.loop().MakeDeadline(context_.view().settings().GetSuspicionTimeout());
  while (assessment == kAwaitsSample && !context_.loop().HasPassed(deadline)) {
    // The sample has ended without a result, as when an input has retired.
    if (std::ranges::none_of(samples_, is_own_sample)) co_return kInsufficient;
    co_await sample_ended_.Wait(deadline);
    assessment = verifier_.AssessRecipe(request);
  }
  co_return assessment;
}

const WorkerEntry* RecipeWorkerPool::FindExecutor(const Job& job, bool is_sample) const {
  const WorkerEntry* executor = nullptr;
  for (const WorkerId id : job.tried_workers) {
    const WorkerEntry* worker = workers_.FindLiveWorker(id);
    if (worker != nullptr && worker->assignment &&
        worker->assignment->output == job.description.output.id &&
        worker->assignment->is_sample == is_sample &&
        (executor == nullptr || workers_.IsOverdue(*executor))) {
      executor = worker;
    }
  }
  return executor;
}

bool RecipeWorkerPool::IsProgressing(const Job& job, bool is_sample) const {
  const WorkerEntry* executor = FindExecutor(job, is_sample);
  return executor != nullptr && !workers_.IsOverdue(*executor);
}

RecipeWorkerPool::Sample* RecipeWorkerPool::ChooseSample(const WorkerEntry& worker) {
  const auto is_running = [this](const Sample& sample) { return IsProgressing(sample, true); };
  if (!worker.node || std::ranges::any_of(samples_, is_running)) return nullptr;
  const auto runnable = std::ranges::find_if(samples_, [&](const Sample& sample) {
    return worker.node != sample.producer_node && !sample.tried_workers.contains(worker.id) &&
           verifier_.GetWorkerTrust(worker.id, sample.description.GetStream()) ==
               RecipeTrust::kVerified;
  });
  return runnable == samples_.end() || IsReservedForRegenerations(worker.id) ? nullptr : &*runnable;
}

// A sample cannot be aborted once the recipe runs, so samples leave one of several workers free for
// regenerations.
bool RecipeWorkerPool::IsReservedForRegenerations(WorkerId worker_id) const {
  bool has_other_worker = false;
  for (const auto& [id, other] : workers_.entries()) {
    if (id == worker_id || !workers_.IsAlive(other)) continue;
    if (!other.assignment || !other.assignment->is_sample) return false;
    has_other_worker = true;
  }
  return has_other_worker;
}

bool RecipeWorkerPool::IsCandidate(const Regeneration& job, WorkerId worker_id) const {
  return !job.tried_workers.contains(worker_id) &&
         (job.result.mismatched_workers.size() < kMaxMismatchCount ||
          verifier_.GetWorkerTrust(worker_id, job.description.GetStream()) !=
              RecipeTrust::kMismatched);
}

bool RecipeWorkerPool::HasCandidate(const Regeneration& job,
                                    bool includes_mismatched_workers) const {
  const std::string stream = job.description.GetStream();
  return std::ranges::any_of(workers_.entries(), [&](const auto& entry) {
    return workers_.IsAlive(entry.second) && !workers_.IsOverdue(entry.second) &&
           IsCandidate(job, entry.first) &&
           (includes_mismatched_workers ||
            verifier_.GetWorkerTrust(entry.first, stream) != RecipeTrust::kMismatched);
  });
}

bool RecipeWorkerPool::IsReservedForAnotherWorker(const Regeneration& job,
                                                  WorkerId worker_id) const {
  if (!workers_.IsDiscovering()) return false;
  bool is_reserved = false;
  for (const auto& [id, output] : workers_.GetRecipeRow().assigned_outputs) {
    if (output != job.description.output.id || job.tried_workers.contains(id)) continue;
    if (id == worker_id) return false;
    is_reserved = true;
  }
  return is_reserved;
}

RecipeWorkerPool::Regeneration* RecipeWorkerPool::ChooseRegeneration(WorkerId worker_id) {
  for (const std::shared_ptr<Regeneration>& job : regenerations_) {
    if (IsFinal(job->result.outcome) || IsProgressing(*job, false) || MayLackInput(*job) ||
        !IsCandidate(*job, worker_id) || IsReservedForAnotherWorker(*job, worker_id)) {
      continue;
    }
    const std::string stream = job->description.GetStream();
    if (const auto end_time = backpressure_end_times_.find(stream);
        !job->description.regeneration.is_awaited && end_time != backpressure_end_times_.end() &&
        !context_.loop().HasPassed(end_time->second)) {
      continue;
    }
    // The checksum decides, so any worker may try. One with other code tries last.
    if (verifier_.GetWorkerTrust(worker_id, stream) != RecipeTrust::kMismatched ||
        !HasCandidate(*job, /*includes_mismatched_workers=*/false)) {
      return job.get();
    }
  }
  return nullptr;
}

void RecipeWorkerPool::AssignJob(WorkerEntry& worker) {
  worker.assignment.reset();
  Job* job = ChooseRegeneration(worker.id);
  const bool is_sample = job == nullptr;
  const RecipeJob* description = is_sample ? verifier_.TakeCheck(worker) : nullptr;
  if (is_sample && description == nullptr) job = ChooseSample(worker);
  if (job != nullptr) {
    job->tried_workers.insert(worker.id);
    description = &job->description;
  }
  if (description == nullptr) return;
  const AssignmentId id{context_.loop().GenerateRandom() | 1};
  worker.assignment = {{id, description->output.id, is_sample, description->GetStream()},
                       context_.loop().GetTime(),
                       *description};
}

RecipeWorkerPool::RegenerationList::iterator RecipeWorkerPool::FindRegeneration(ObjectId output) {
  return std::ranges::find_if(
      regenerations_, [&](const auto& job) { return job->description.output.id == output; });
}

std::shared_ptr<RecipeWorkerPool::Regeneration> RecipeWorkerPool::OpenRegeneration(
    const RegenerateRequest& request) {
  const auto is_awaited = [](const auto& job) { return job->description.regeneration.is_awaited; };
  auto position = FindRegeneration(request.job.output.id);
  const bool is_new = position == regenerations_.end();
  if (is_new) {
    const size_t limit = kMaxRegenerationCount * (request.job.regeneration.is_awaited ? 2 : 1);
    if (regenerations_.size() >= limit) return nullptr;
    position = regenerations_.insert(position, std::make_shared<Regeneration>(context_.loop()));
  }
  const std::shared_ptr<Regeneration> job = *position;
  const bool is_promoted = request.job.regeneration.is_awaited && !is_awaited(job);
  if (is_promoted) {
    regenerations_.splice(std::ranges::find_if_not(regenerations_, is_awaited), regenerations_,
                          position);
  }
  if (is_new || is_promoted) {
    job->description = request.job;
    job_added_.NotifyAll();
  }
  if (is_new) {
    job->tried_workers = job->result.mismatched_workers = request.mismatched_workers;
    for (const auto& [id, worker] : workers_.entries()) AdoptExecution(*job, worker);
  }
  job->is_stream_failing = request.is_stream_failing;
  job->expiry = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  return job;
}

void RecipeWorkerPool::ConcludeRegeneration(Regeneration& job) {
  if (job.is_removed) return;
  if (!IsFinal(job.result.outcome)) {
    if (workers_.IsDiscovering() || IsProgressing(job, false) ||
        HasCandidate(job, /*includes_mismatched_workers=*/true)) {
      return;
    }
    if (job.result.outcome == JobOutcome::kPending) {
      job.result.outcome = JobOutcome::kFailed;
      job.result.message = fmt::format("recipe {:?} has no worker", workers_.recipe());
      const auto is_overdue = [this](const auto& entry) {
        return workers_.IsOverdue(entry.second);
      };
      if (!job.result.mismatched_workers.empty()) {
        job.result.message += " whose output has the right checksum";
      } else if (std::ranges::any_of(workers_.entries(), is_overdue)) {
        job.result.message += " that finishes its task in time";
        worker_shortage_end_ = context_.loop().MakeDeadline(context_.GetFailureTimeout());
      }
    }
  }
  // A reported success answers one job. Only the output's shard knows whether the regenerated copy
  // committed, and it asks again if not.
  workers_.ForgetRegeneratedOutput(job.description.output.id);
  std::erase_if(job.result.mismatched_workers,
                [this](WorkerId id) { return !workers_.entries().contains(id); });
  job.is_removed = true;
  job.execution_ended.NotifyAll();
  regenerations_.erase(FindRegeneration(job.description.output.id));
}

void RecipeWorkerPool::AdoptExecution(Regeneration& job, const WorkerEntry& worker) {
  const ObjectId output = job.description.output.id;
  if (worker.assignment && !worker.assignment->is_sample && worker.assignment->output == output) {
    job.tried_workers.insert(worker.id);
  }
  if (worker.regenerated_output != output) return;
  job.result = {JobOutcome::kReproduced};
  job.execution_ended.NotifyAll();
}

void RecipeWorkerPool::FinishAssignment(WorkerEntry& worker, const JobResult& result) {
  const WorkerAssignment assignment = std::exchange(worker.assignment, std::nullopt).value();
  if (result.outcome == JobOutcome::kReproduced) {
    const Duration run_time = context_.loop().GetTime() - assignment.start_time;
    workers_.RecordRunTime(run_time);
    next_sample_time_ = context_.loop().MakeDeadline(kSamplePauseFactor * run_time);
  }
  if (result.outcome == JobOutcome::kNoCapacity) {
    backpressure_end_times_[assignment.stream] =
        context_.loop().MakeDeadline(context_.GetFailureTimeout() + workers_.GetLongestRunTime());
  } else {
    verifier_.RecordOutcome(worker.id, assignment, result.outcome);
  }
  if (!assignment.is_sample) {
    const auto job = FindRegeneration(assignment.output);
    if (job != regenerations_.end()) RecordExecution(**job, worker.id, result);
  } else {
    FinishSample(worker, assignment.output, result.outcome);
    sample_ended_.NotifyAll();
  }
  // Another worker can try the job, or the next sample.
  if (!IsFinal(result.outcome) || (assignment.is_sample && !samples_.empty()))
    job_added_.NotifyAll();
}

void RecipeWorkerPool::FinishSample(const WorkerEntry& worker, ObjectId output,
                                    JobOutcome outcome) {
  const auto sample = std::ranges::find_if(
      samples_, [&](const Sample& other) { return other.description.output.id == output; });
  if (sample == samples_.end()) return;
  // A check of the same output on another node proves as much as the sample.
  if (outcome == JobOutcome::kReproduced && worker.node != sample->producer_node) {
    verifier_.MarkProducerVerified(sample->description.GetStream(), sample->producer);
    samples_.erase(sample);
  } else if (outcome != JobOutcome::kFailed && sample->tried_workers.contains(worker.id)) {
    samples_.erase(sample);
  }
}

void RecipeWorkerPool::RecordExecution(Regeneration& job, WorkerId worker_id, JobResult result) {
  job.execution_ended.NotifyAll();
  if (result.outcome == JobOutcome::kMismatch) {
    job.result.mismatched_workers.insert(worker_id);
    // Unless this worker has the stream's code, the version only awaits a worker that has.
    if (verifier_.GetWorkerTrust(worker_id, job.description.GetStream()) !=
        RecipeTrust::kVerified) {
      result.outcome = JobOutcome::kFailed;
    }
  }
  if (IsFinal(job.result.outcome) ||
      (job.result.outcome == JobOutcome::kMismatch && result.outcome == JobOutcome::kFailed)) {
    return;
  }
  job.result.outcome = result.outcome;
  job.result.message = std::move(result.message);
}

}  // namespace rostrum
