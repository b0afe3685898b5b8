#include "directory/lineage/leader/recipe_registry.h"

#include "base/errors.h"
#include "base/log.h"

namespace rostrum {

RecipeRegistry::RecipeRegistry(const LeaderContext& context)
    : context_(context),
      discovery_end_time_(
          context.loop().MakeDeadline(RecipeWorkerPool::GetWorkerTimeout(context))) {}

std::map<std::string, RecipeStatus> RecipeRegistry::ListRecipes() const {
  std::map<std::string, RecipeStatus> statuses;
  const auto add_keys = [&](const auto& recipes) {
    for (const auto& entry : recipes) statuses.try_emplace(entry.first);
  };
  add_keys(pools_);
  add_keys(context_.state().lineage().recipes());
  add_keys(context_.state().lineage().dependents());
  for (auto& [recipe, status] : statuses) status = DescribeRecipe(recipe);
  return statuses;
}

Task<Result<RecipeStatus>> RecipeRegistry::Serve(RecipeStatusRequest request) {
  // A deposed leader would not know of a mismatch.
  const Status status = co_await context_.group().AwaitReadBarrier();
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  co_return DescribeRecipe(request.recipe);
}

Task<Result<WorkerInstruction>> RecipeRegistry::Serve(ReportWorkerRequest request) {
  const auto pool = OpenPool(request.report.recipe);
  ROSTRUM_CO_RETURN_IF_ERROR(pool);
  if (const std::optional<RecordTrustCommand> command = (*pool)->AssessReport(request.report)) {
    auto proposal = context_.Propose(*command);
    const Result<EmptyReply> result = co_await proposal;
    ROSTRUM_CO_RETURN_IF_ERROR(result);
    if (command->trust == RecipeTrust::kMismatched) {
      Log(LogLevel::kWarning, "the outputs of recipe {:?} take replicas from now on: {:?}",
          command->recipe, request.report.result.message);
    }
  }
  const Result<bool> waits_for_job = (*pool)->AcceptReport(request.report, request.node);
  ROSTRUM_CO_RETURN_IF_ERROR(waits_for_job);
  const TimePoint deadline =
      context_.loop().MakeDeadline(RecipeWorkerPool::GetReportInterval(context_));
  while (true) {
    WorkerInstruction instruction = (*pool)->InstructWorker(request.report);
    if (instruction.job && !instruction.assignment.is_sample) {
      auto proposal = context_.Propose(
          (*pool)->MakeAssignmentCommand(request.report.worker, instruction.assignment.output));
      const Result<EmptyReply> result = co_await proposal;
      ROSTRUM_CO_RETURN_IF_ERROR(result);
    }
    if (instruction.job || !*waits_for_job || context_.loop().HasPassed(deadline)) {
      co_return instruction;
    }
    co_await (*pool)->WaitForChange(deadline);
  }
}

Task<Result<JobResult>> RecipeRegistry::Serve(RegenerateRequest request) {
  const auto pool = OpenPool(request.job.lineage.recipe);
  ROSTRUM_CO_RETURN_IF_ERROR(pool);
  const TimePoint deadline =
      context_.loop().MakeDeadline(RecipeWorkerPool::GetReportInterval(context_));
  while (true) {
    JobResult result = (*pool)->PollRegeneration(request.job);
    if (result.outcome != JobOutcome::kPending || context_.loop().HasPassed(deadline)) {
      co_return result;
    }
    co_await (*pool)->WaitForChange(deadline);
  }
}

void RecipeRegistry::OfferSample(const SampleNotice& notice) {
  const auto pool = OpenPool(notice.job.lineage.recipe);
  if (pool.ok()) (*pool)->OfferSample(notice.job, notice.producer);
}

RecipeStatus RecipeRegistry::DescribeRecipe(const std::string& recipe) const {
  const LineageTable& table = context_.state().lineage();
  RecipeStatus status;
  if (const auto row = table.recipes().find(recipe); row != table.recipes().end()) {
    status.trust = row->second.trust;
    status.regeneration_count = row->second.regeneration_count;
  }
  status.is_discovering_workers = IsDiscoveringWorkers() && status.trust == RecipeTrust::kVerified;
  if (const auto pool = pools_.find(recipe); pool != pools_.end()) {
    pool->second->CountWorkers(status);
  }
  if (const auto groups = table.dependents().find(recipe); groups != table.dependents().end()) {
    for (const auto& [key, objects] : groups->second) status.dependent_count += objects.size();
    status.required_domain_count = groups->second.rbegin()->first.first;
  }
  return status;
}

Result<std::shared_ptr<RecipeWorkerPool>> RecipeRegistry::OpenPool(const std::string& recipe) {
  if (const auto pool = pools_.find(recipe); pool != pools_.end()) return pool->second;
  if (pools_.size() >= LineageTable::kMaxRecipeCount) {
    return MakeError(ErrorCode::kBackpressure, "recipe {:?} exceeds the limit of {} per shard",
                     recipe, LineageTable::kMaxRecipeCount);
  }
  const auto pool = pools_[recipe] =
      std::make_shared<RecipeWorkerPool>(context_, recipe, discovery_end_time_);
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RemoveExpiredEntries());
  return pool;
}

Task<> RecipeRegistry::RemoveExpiredEntries() {
  while (!pools_.empty()) {
    co_await Sleep(context_.loop(), context_.GetFailureTimeout());
    std::erase_if(pools_, [](const auto& entry) {
      return entry.second->RemoveExpiredEntries() && entry.second.use_count() == 1;
    });
  }
}

}  // namespace rostrum
