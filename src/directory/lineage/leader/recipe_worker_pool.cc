#include "directory/lineage/leader/recipe_worker_pool.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace rostrum {
namespace {

constexpr size_t kMaxWorkerCount = 16384;
constexpr size_t kMaxJobCount = 1024;
// Samples of a verified recipe take 5% of one worker's time.
constexpr int kSamplePauseFactor = 19;
constexpr int kOverdueFactor = 4;

bool IsFinal(JobOutcome outcome) {
  return outcome != JobOutcome::kPending && outcome != JobOutcome::kFailed;
}

}  // namespace

bool RecipeWorkerPool::RemoveExpiredEntries() {
  const EventLoop& loop = context_.loop();
  std::erase_if(workers_, [&](const auto& entry) { return loop.HasPassed(entry.second.expiry); });
  std::erase_if(jobs_, [&](const Job& job) {
    const Worker* executor = FindExecutor(job);
    return loop.HasPassed(job.expiry) && (executor == nullptr || IsOverdue(*executor));
  });
  return workers_.empty() && jobs_.empty();
}

void RecipeWorkerPool::CountWorkers(RecipeStatus& status) const {
  std::set<DomainId> domains;
  for (const auto& [id, worker] : workers_) {
    if (!IsAlive(worker) || worker.is_leaving) continue;
    ++status.worker_count;
    if (worker.node && !worker.has_failed && !IsOverdue(worker)) {
      domains.insert(context_.view().map().FindNode(*worker.node)->domain);
    }
  }
  status.worker_domain_count = domains.size();
}

std::optional<RecordTrustCommand> RecipeWorkerPool::AssessReport(const WorkerReport& report) const {
  RecordTrustCommand command{recipe_};
  if (report.result.outcome == JobOutcome::kMismatch) {
    command.trust = RecipeTrust::kMismatched;
  } else if (const auto worker = workers_.find(report.worker); worker != workers_.end()) {
    const std::optional<Assignment>& assignment = worker->second.assignment;
    if (assignment && assignment->id == report.last_assignment.id && assignment->is_sample &&
        !assignment->is_inherited && report.result.outcome == JobOutcome::kReproduced) {
      command.trust = RecipeTrust::kVerified;
      command.run_time = context_.loop().GetTime() - assignment->start_time;
    }
  }
  return command.trust > GetRecipeRow().trust ? std::optional(command) : std::nullopt;
}

Result<bool> RecipeWorkerPool::AcceptReport(const WorkerReport& report,
                                            std::optional<NodeId> node) {
  const bool is_known = workers_.contains(report.worker);
  if (!is_known && workers_.size() >= kMaxWorkerCount) {
    return MakeError(ErrorCode::kBackpressure, "recipe {:?} is at its limit of {} workers", recipe_,
                     kMaxWorkerCount);
  }
  Worker& worker = workers_[report.worker];
  worker.node = node;
  worker.expiry = context_.loop().MakeDeadline(GetWorkerTimeout(context_));
  worker.is_leaving |= report.is_leaving;
  if (report.IsBusy()) {
    if (!worker.assignment) {
      worker.assignment = {report.last_assignment, context_.loop().GetTime(),
                           /*is_inherited=*/true};
    }
  } else if (worker.assignment && worker.assignment->id == report.last_assignment.id) {
    FinishAssignment(worker, report.result);
  }
  if (!report.last_assignment.is_sample) {
    const ObjectId output = report.last_assignment.output;
    const AssignmentId id = report.last_assignment.id;
    if (report.result.outcome == JobOutcome::kReproduced &&
        std::exchange(worker.last_success, id) != id) {
      worker.regenerated_output = output;
    }
    if (const auto job = FindJob(output, false); job != jobs_.end()) {
      AdoptExecution(*job, report.worker, worker);
    }
  }
  return is_known && !report.IsBusy() && !worker.is_leaving;
}

WorkerInstruction RecipeWorkerPool::InstructWorker(const WorkerReport& report) {
  WorkerInstruction instruction{.report_interval = GetReportInterval(context_)};
  const auto worker = workers_.find(report.worker);
  if (worker == workers_.end()) return instruction;
  if (report.IsBusy()) {
    instruction.should_abort_sample =
        report.last_assignment.is_sample && std::ranges::any_of(jobs_, [&](const Job& job) {
          return !job.producer && CanAssign(job, report.worker);
        });
    return instruction;
  }
  std::optional<Assignment>& assignment = worker->second.assignment;
  auto job = jobs_.end();
  if (assignment) job = FindJob(assignment->output, assignment->is_sample);  // The reply was lost.
  if (job == jobs_.end()) {
    assignment.reset();
    job = std::ranges::find_if(jobs_,
                               [&](const Job& next) { return CanAssign(next, report.worker); });
    if (job == jobs_.end()) return instruction;
    job->tried_workers.insert(report.worker);
    assignment = {{AssignmentId{context_.loop().GenerateRandom() | 1}, job->description.output.id,
                   job->producer.has_value()},
                  context_.loop().GetTime()};
  }
  instruction.assignment = static_cast<const JobAssignment&>(assignment.value());
  instruction.job = job->description;
  return instruction;
}

RecordAssignmentCommand RecipeWorkerPool::MakeAssignmentCommand(WorkerId worker_id,
                                                                ObjectId output) const {
  RecordAssignmentCommand command{recipe_, worker_id, output};
  if (IsDiscoveringWorkers()) return command;
  for (const auto& [id, assigned_output] : GetRecipeRow().assigned_outputs) {
    if (!workers_.contains(id)) command.expired_workers.push_back(id);
  }
  return command;
}

JobResult RecipeWorkerPool::PollRegeneration(const RecipeJob& description) {
  auto job = FindJob(description.output.id, false);
  if (job == jobs_.end()) {
    if (jobs_.size() >= kMaxJobCount) return {};
    const bool has_sample = !jobs_.empty() && jobs_.back().producer;
    job = jobs_.insert(has_sample ? std::prev(jobs_.end()) : jobs_.end(), {description});
    for (const auto& [id, worker] : workers_) AdoptExecution(*job, id, worker);
    changed_.NotifyAll();
  }
  job->expiry = context_.loop().MakeDeadline(4 * context_.GetFailureTimeout());
  JobResult result = job->last_result;
  if (!IsFinal(result.outcome)) {
    const bool has_untried_worker = std::ranges::any_of(workers_, [&](const auto& entry) {
      return IsAlive(entry.second) && !job->tried_workers.contains(entry.first);
    });
    if (IsDiscoveringWorkers() || context_.IsColdStart() || has_untried_worker ||
        FindExecutor(*job) != nullptr) {
      return {};
    }
    if (result.outcome == JobOutcome::kPending) {
      result = {JobOutcome::kFailed, fmt::format("recipe {:?} has no worker", recipe_)};
    }
  }
  // A reported success answers one job. Only the output's shard knows whether the regenerated copy
  // committed, and it asks again if not.
  for (auto& [id, worker] : workers_) {
    if (worker.regenerated_output == description.output.id) worker.regenerated_output.reset();
  }
  jobs_.erase(job);
  return result;
}

void RecipeWorkerPool::OfferSample(const RecipeJob& job, NodeId producer) {
  if (GetRecipeRow().trust == RecipeTrust::kMismatched ||
      !context_.loop().HasPassed(next_sample_time_)) {
    return;
  }
  if (!jobs_.empty() && jobs_.back().producer) {
    const Worker* executor = FindExecutor(jobs_.back());
    if (executor != nullptr && !IsOverdue(*executor)) return;
    jobs_.pop_back();  // The inputs of a newer sample are more likely to be live.
  }
  jobs_.push_back({job, producer, context_.loop().MakeDeadline(4 * context_.GetFailureTimeout())});
  changed_.NotifyAll();
}

const RecipeRow& RecipeWorkerPool::GetRecipeRow() const {
  static const RecipeRow kUnknownRecipe;
  const LineageTable::RecipeMap& recipes = context_.state().lineage().recipes();
  const auto entry = recipes.find(recipe_);
  return entry == recipes.end() ? kUnknownRecipe : entry->second;
}

bool RecipeWorkerPool::IsAlive(const Worker& worker) const {
  return !context_.loop().HasPassed(worker.expiry) &&
         (!worker.node || !context_.view().map().IsDead(*worker.node));
}

bool RecipeWorkerPool::IsOverdue(const Worker& worker) const {
  if (!worker.assignment) return false;
  const Duration run_time = std::max(longest_run_time_, GetRecipeRow().run_time);
  return context_.loop().HasPassed(worker.assignment->start_time + context_.GetFailureTimeout() +
                                   kOverdueFactor * run_time);
}

const RecipeWorkerPool::Worker* RecipeWorkerPool::FindExecutor(const Job& job) const {
  const Worker* executor = nullptr;
  for (const WorkerId id : job.tried_workers) {
    const auto entry = workers_.find(id);
    if (entry == workers_.end() || !IsAlive(entry->second)) continue;
    const std::optional<Assignment>& assignment = entry->second.assignment;
    if (assignment && assignment->output == job.description.output.id &&
        assignment->is_sample == job.producer.has_value() &&
        (executor == nullptr || IsOverdue(*executor))) {
      executor = &entry->second;
    }
  }
  return executor;
}

// A sample cannot be aborted once the recipe runs, so samples leave one of several workers free for
// regenerations.
bool RecipeWorkerPool::CanRunSample(const Worker& worker, NodeId producer) const {
  if (worker.node.value_or(producer) == producer) return false;
  bool is_only_worker = true;
  for (const auto& [id, other] : workers_) {
    if (&other == &worker || !IsAlive(other)) continue;
    if (!other.assignment || !other.assignment->is_sample) return true;
    is_only_worker = false;
  }
  return is_only_worker;
}

bool RecipeWorkerPool::IsReservedForAnotherWorker(const Job& job, WorkerId worker_id) const {
  if (job.producer || !IsDiscoveringWorkers()) return false;
  bool is_reserved = false;
  for (const auto& [id, output] : GetRecipeRow().assigned_outputs) {
    if (output != job.description.output.id || job.tried_workers.contains(id)) continue;
    if (id == worker_id) return false;
    is_reserved = true;
  }
  return is_reserved;
}

bool RecipeWorkerPool::CanAssign(const Job& job, WorkerId worker_id) const {
  if (IsFinal(job.last_result.outcome) || job.tried_workers.contains(worker_id)) return false;
  if (job.producer && !CanRunSample(workers_.at(worker_id), *job.producer)) return false;
  if (IsReservedForAnotherWorker(job, worker_id)) return false;
  const Worker* executor = FindExecutor(job);
  return executor == nullptr || IsOverdue(*executor);
}

std::list<RecipeWorkerPool::Job>::iterator RecipeWorkerPool::FindJob(ObjectId output,
                                                                     bool is_sample) {
  return std::ranges::find_if(jobs_, [&](const Job& job) {
    return job.description.output.id == output && job.producer.has_value() == is_sample;
  });
}

void RecipeWorkerPool::AdoptExecution(Job& regeneration, WorkerId worker_id, const Worker& worker) {
  const ObjectId output = regeneration.description.output.id;
  if (worker.assignment && !worker.assignment->is_sample && worker.assignment->output == output) {
    regeneration.tried_workers.insert(worker_id);
  }
  if (worker.regenerated_output == output) regeneration.last_result = {JobOutcome::kReproduced};
}

void RecipeWorkerPool::FinishAssignment(Worker& worker, const JobResult& result) {
  const Assignment assignment = std::exchange(worker.assignment, std::nullopt).value();
  if (result.outcome != JobOutcome::kAborted)
    worker.has_failed = result.outcome == JobOutcome::kFailed;
  if (result.outcome == JobOutcome::kReproduced) {
    const Duration run_time = context_.loop().GetTime() - assignment.start_time;
    longest_run_time_ = std::max(longest_run_time_, run_time);
    next_sample_time_ = context_.loop().MakeDeadline(kSamplePauseFactor * run_time);
  }
  const auto job = FindJob(assignment.output, assignment.is_sample);
  if (job != jobs_.end() && !IsFinal(job->last_result.outcome)) job->last_result = result;
  changed_.NotifyAll();
}

}  // namespace rostrum
