#pragma once

#include <map>
#include <memory>
#include <string>

#include "directory/lineage/leader/recipe_worker_pool.h"

namespace rostrum {

// Serves the requests about recipes on a shard's leader. Its tasks must not outlive it.
class RecipeRegistry {
 public:
  explicit RecipeRegistry(const LeaderContext& context);

  // Has every recipe that this shard knows something about.
  std::map<std::string, RecipeStatus> ListRecipes() const;

  Task<Result<RecipeStatus>> Serve(RecipeStatusRequest request);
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
  // Until then, workers that reported to the previous leader may not have found this one.
  TimePoint discovery_end_time_;
  std::map<std::string, std::shared_ptr<RecipeWorkerPool>> pools_;
  TaskGroup tasks_;
};

}  // namespace rostrum
