#include "directory/lineage/leader/recipe_monitor.h"

namespace rostrum {

RecipeMonitor::RecipeMonitor(const LeaderContext& context, LeaderClient& leaders)
    : context_(context), leaders_(leaders) {
  for (const auto& [recipe, groups] : context.state().lineage().dependents()) WatchRecipe(recipe);
}

void RecipeMonitor::WatchRecipe(const std::string& recipe) {
  if (watched_recipes_.insert(recipe).second) tasks_.Spawn(PollRecipe(recipe));
}

Task<> RecipeMonitor::PollRecipe(std::string recipe) {
  EventLoop& loop = context_.loop();
  const RecipeStatusRequest request{context_.state().map().GetShard(recipe), recipe};
  while (context_.state().lineage().dependents().contains(recipe)) {
    co_await Sleep(loop, context_.GetFailureTimeout() / 8);
    if (!context_.view().IsReady()) continue;
    const Result<RecipeStatus> status = co_await leaders_.Call(
        request.shard, request, loop.MakeDeadline(context_.GetFailureTimeout()));
    if (status.ok() && status->is_discovering_workers) continue;
    while (true) {
      ConvertOutputsCommand command =
          SelectOutputs(recipe, status.ok() ? status->GetProvidedReplicaCount() : 0);
      if (command.objects.empty()) break;
      auto proposal = context_.Propose(std::move(command));
      const Result<EmptyReply> result = co_await proposal;
      if (!result.ok()) break;
    }
  }
  watched_recipes_.erase(recipe);
}

ConvertOutputsCommand RecipeMonitor::SelectOutputs(const std::string& recipe,
                                                   uint32_t domain_count) const {
  constexpr size_t kMaxOutputsPerCommand = 512;
  ConvertOutputsCommand command;
  const auto& dependents = context_.state().lineage().dependents();
  const auto groups = dependents.find(recipe);
  if (groups == dependents.end()) return command;
  for (const auto& [key, objects] : groups->second) {
    const auto [replica_count, state] = key;
    if (replica_count <= domain_count || state != OutputState::kDependent) continue;
    for (const ObjectId object : objects) {
      command.objects.push_back(object);
      if (command.objects.size() == kMaxOutputsPerCommand) return command;
    }
  }
  return command;
}

}  // namespace rostrum
