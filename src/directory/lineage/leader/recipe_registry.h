#pragma once

#include <map>
#include <memory>
#include <string>

#include "directory/lineage/leader/recipe_worker_pool.h"
#include "directory/lineage/leader/regenerator.h"

namespace rostrum {

// Serves the requests about recipes on a shard's leader. Its tasks must not outlive it.
class RecipeRegistry {
 public:
  RecipeRegistry(const LeaderContext& context, const Regenerator& regenerator);

  // Has every recipe that this shard knows something about.
  std::map<std::string, RecipeStatus> ListRecipes() const;

  Task<Result<RecipeStatus>> Serve(RecipeStatusRequest request);
  Task<Result<RecipeStatus>> Serve(ReportDependentsRequest request);
  Task<Result<RecipeAssessment>> Serve(AssessRecipeRequest request);
  Task<Result<WorkerInstruction>> Serve(ReportWorkerRequest request);
  Task<Result<JobResult>> Serve(RegenerateRequest request);
  void OfferSample(const SampleNotice& notice);

 private:
  bool IsDiscoveringWorkers() const { return !context_.loop().HasPassed(discovery_end_time_); }
  RecipeStatus DescribeRecipe(const std::string& recipe) const;
  // The pool stays registered while the caller keeps the pointer.
  Result<std::shared_ptr<RecipeWorkerPool>> OpenPool(const std::string& recipe);
  Task<> RemoveExpiredEntries();

  const LeaderContext& context_;
  const Regenerator& regenerator_;
  // Until then, workers that reported to the previous leader may not have found this one.
  TimePoint discovery_end_time_;
  std::map<std::string, std::shared_ptr<RecipeWorkerPool>> pools_;
  TaskGroup tasks_;
};

}  // namespace rostrum
