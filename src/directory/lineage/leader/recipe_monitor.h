#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"

namespace rostrum {

// On the leader of an output's shard: reports the versions with which a recipe's shard checks its
// workers. Converts outputs to replicas once workers in too few failure domains reproduce them, or
// the recipe's shard cannot be asked.
class RecipeMonitor {
 public:
  RecipeMonitor(const LeaderContext& context, LeaderClient& leaders);

  // Watches `recipe` for as long as outputs rely on it.
  void WatchRecipe(const std::string& recipe);
  // Succeeds once every output that relied on lineage needs all its replicas.
  Task<Status> ConvertAllOutputs();

 private:
  Task<> PollRecipe(std::string recipe);
  // Returns the oldest dependent of each stream.
  std::vector<RecipeJob> ListReferences(const std::string& recipe) const;
  // Selects outputs that need more workers than `status` has. With `is_urgent`, selects only those
  // that have none.
  ConvertOutputsCommand SelectOutputs(const std::string& recipe, const RecipeStatus& status,
                                      bool is_urgent) const;
  Task<Status> ConvertOutputs(const std::string& recipe, const RecipeStatus& status,
                              bool is_urgent);

  const LeaderContext& context_;
  LeaderClient& leaders_;
  std::set<std::string> watched_recipes_;
  TaskGroup tasks_;
};

}  // namespace rostrum
