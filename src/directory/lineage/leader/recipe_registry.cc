#include "directory/lineage/leader/recipe_registry.h"

#include "base/errors.h"
#include "base/log.h"

namespace rostrum {

RecipeRegistry::RecipeRegistry(const LeaderContext& context, const Regenerator& regenerator)
    : context_(context),
      regenerator_(regenerator),
      discovery_end_time_(context.loop().MakeDeadline(GetReportLifetime(context))) {}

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

Task<Result<RecipeStatus>> RecipeRegistry::Serve(ReportDependentsRequest request) {
  if (const auto pool = OpenPool(request.recipe); pool.ok()) {
    for (const RecipeJob& job : request.dependents)
      (*pool)->OfferDependent(job, request.output_shard);
  }
  return Serve(RecipeStatusRequest{request.shard, std::move(request.recipe)});
}

Task<Result<RecipeAssessment>> RecipeRegistry::Serve(AssessRecipeRequest request) {
  const Status status = co_await context_.group().AwaitReadBarrier();
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  const auto pool = OpenPool(request.recipe);
  ROSTRUM_CO_RETURN_IF_ERROR(pool);
  co_return co_await (*pool)->AssessRecipe(request);
}

Task<Result<WorkerInstruction>> RecipeRegistry::Serve(ReportWorkerRequest request) {
  const auto pool = OpenPool(request.report.recipe);
  ROSTRUM_CO_RETURN_IF_ERROR(pool);
  if (const auto command = (*pool)->verifier().AssessReport(request.report)) {
    auto proposal = context_.Propose(*command);
    const Result<EmptyReply> result = co_await proposal;
    ROSTRUM_CO_RETURN_IF_ERROR(result);
    if (command->trust == RecipeTrust::kMismatched) {
      Log(LogLevel::kWarning, "a worker does not reproduce the outputs in stream {:?}: {:?}",
          command->stream, request.report.result.message);
    }
  }
  const Result<bool> waits_for_job = (*pool)->AcceptReport(request.report, request.node);
  ROSTRUM_CO_RETURN_IF_ERROR(waits_for_job);
  const TimePoint deadline = context_.loop().MakeDeadline(GetReportInterval(context_));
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
    co_await (*pool)->WaitForJob(deadline);
  }
}

Task<Result<JobResult>> RecipeRegistry::Serve(RegenerateRequest request) {
  const auto pool = OpenPool(request.job.lineage.recipe);
  ROSTRUM_CO_RETURN_IF_ERROR(pool);
  co_return co_await (*pool)->AwaitRegeneration(request);
}

void RecipeRegistry::OfferSample(const SampleNotice& notice) {
  const auto pool = OpenPool(notice.job.lineage.recipe);
  if (pool.ok()) (*pool)->OfferSample(notice);
}

RecipeStatus RecipeRegistry::DescribeRecipe(const std::string& recipe) const {
  const LineageTable& table = context_.state().lineage();
  RecipeStatus status;
  if (const auto row = table.recipes().find(recipe); row != table.recipes().end()) {
    status.trust = row->second.trust;
    status.regeneration_count = row->second.regeneration_count;
    for (const std::string& stream : row->second.mismatched_streams) {
      status.streams[stream].trust = RecipeTrust::kMismatched;
    }
  }
  status.is_discovering_workers =
      IsDiscoveringWorkers() && status.trust != RecipeTrust::kUnverified;
  if (const auto pool = pools_.find(recipe); pool != pools_.end()) {
    pool->second->DescribePool(status);
  }
  for (const auto& [key, dependents] : table.GetDependents(recipe)) {
    RecipeStreamStatus& stream = status.streams[key.stream];
    status.dependent_count += dependents.size();
    stream.dependent_count += dependents.size();
    stream.required_domain_count = std::max(stream.required_domain_count, key.replica_count);
  }
  regenerator_.DescribeBacklog(recipe, status);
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
