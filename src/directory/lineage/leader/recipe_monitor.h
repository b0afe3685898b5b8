#pragma once

#include <set>
#include <string>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"

namespace rostrum {

// On the leader of an output's shard: converts outputs to replicas once their recipe has
// mismatched, has workers in too few failure domains, or cannot be asked.
class RecipeMonitor {
 public:
  RecipeMonitor(const LeaderContext& context, LeaderClient& leaders);

  // Watches `recipe` for as long as outputs rely on it.
  void WatchRecipe(const std::string& recipe);

 private:
  Task<> PollRecipe(std::string recipe);
  // Selects outputs that need workers in more than `domain_count` domains.
  ConvertOutputsCommand SelectOutputs(const std::string& recipe, uint32_t domain_count) const;

  const LeaderContext& context_;
  LeaderClient& leaders_;
  std::set<std::string> watched_recipes_;
  TaskGroup tasks_;
};

}  // namespace rostrum
