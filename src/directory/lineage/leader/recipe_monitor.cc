#include "directory/lineage/leader/recipe_monitor.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/errors.h"
#include "directory/lineage/leader/worker_table.h"

namespace rostrum {

RecipeMonitor::RecipeMonitor(const LeaderContext& context, LeaderClient& leaders)
    : context_(context), leaders_(leaders) {
  for (const auto& [recipe, groups] : context.state().lineage().dependents()) WatchRecipe(recipe);
}

void RecipeMonitor::WatchRecipe(const std::string& recipe) {
  if (watched_recipes_.insert(recipe).second) tasks_.Spawn(PollRecipe(recipe));
}

Task<Status> RecipeMonitor::ConvertAllOutputs() {
  const RecipeStatus no_workers;
  const std::set<std::string> recipes = watched_recipes_;
  for (const std::string& recipe : recipes)
    ROSTRUM_CO_RETURN_IF_ERROR(co_await ConvertOutputs(recipe, no_workers, /*is_urgent=*/true));
  co_return Status();
}

Task<> RecipeMonitor::PollRecipe(std::string recipe) {
  EventLoop& loop = context_.loop();
  ReportDependentsRequest request{context_.state().map().GetShard(recipe), recipe,
                                  context_.shard()};
  // A node that failed together with the missing workers is declared dead by this time.
  TimePoint detection_end_time = kNoDeadline;
  while (context_.state().lineage().dependents().contains(recipe)) {
    co_await Sleep(loop, GetReportInterval(context_));
    if (!context_.view().IsReady()) continue;
    request.dependents = ListReferences(recipe);
    const Result<RecipeStatus> reply = co_await leaders_.Call(
        request.shard, request, loop.MakeDeadline(context_.GetFailureTimeout()));
    const RecipeStatus status = reply.ok() ? *reply : RecipeStatus();
    if (status.is_discovering_workers) continue;
    std::ignore = co_await ConvertOutputs(recipe, status, /*is_urgent=*/true);

    // While a worker remains, the free capacity goes to the versions without a replica first (I19).
    if (SelectOutputs(recipe, status, /*is_urgent=*/false).objects.empty()) {
      detection_end_time = kNoDeadline;
      continue;
    }
    if (detection_end_time == kNoDeadline) {
      const bool has_suspect = !context_.view().snapshot().suspects.empty();
      detection_end_time =
          loop.MakeDeadline(has_suspect ? context_.GetFailureTimeout() : Duration());
    }
    if (status.has_regenerations || !loop.HasPassed(detection_end_time)) continue;
    std::ignore = co_await ConvertOutputs(recipe, status, /*is_urgent=*/false);
  }
  watched_recipes_.erase(recipe);
}

std::vector<RecipeJob> RecipeMonitor::ListReferences(const std::string& recipe) const {
  const ShardState& state = context_.state();
  // The inputs of an output that is converting may have retired, so it is the last choice.
  std::map<std::string, std::pair<bool, LineageTable::Dependent>> oldest_by_stream;
  for (const auto& [key, dependents] : state.lineage().GetDependents(recipe)) {
    const std::pair candidate(key.state == OutputState::kConverting, *dependents.begin());
    auto& oldest = oldest_by_stream.try_emplace(key.stream, candidate).first->second;
    oldest = std::min(oldest, candidate);
  }
  // A lineage can have over a megabyte. The reports of a few intervals cover all streams.
  constexpr size_t kMaxReportBytes = 256 * kKiB;
  std::vector<ObjectId> objects;
  for (const auto& [stream, oldest] : oldest_by_stream) objects.push_back(oldest.second.object);
  std::vector<RecipeJob> jobs;
  const uint32_t first_index = context_.loop().GenerateRandom();
  for (size_t byte_count = 0; jobs.size() < objects.size() && byte_count < kMaxReportBytes;) {
    const ObjectId object = objects[(first_index + jobs.size()) % objects.size()];
    const VersionRecord record =
        state.catalog().MakeRecord(state.catalog().FindObject(object).value());
    const OutputRow& output = *state.lineage().FindOutput(object);
    jobs.push_back({.lineage = output.lineage,
                    .output = record.object,
                    .checksum = record.checksum,
                    .input_objects = output.pins.inputs,
                    .input_runs = output.pins.input_runs});
    byte_count += Encode(jobs.back()).size();
  }
  return jobs;
}

ConvertOutputsCommand RecipeMonitor::SelectOutputs(const std::string& recipe,
                                                   const RecipeStatus& status,
                                                   bool is_urgent) const {
  constexpr size_t kMaxOutputsPerCommand = 512;
  ConvertOutputsCommand command{.is_urgent = is_urgent};
  for (const auto& [key, dependents] : context_.state().lineage().GetDependents(recipe)) {
    const auto stream = status.streams.find(key.stream);
    const uint32_t domain_count =
        stream == status.streams.end() ? 0 : stream->second.worker_domain_count;
    if (domain_count >= (is_urgent ? 1 : key.replica_count) ||
        GetConvertedState(key.state, is_urgent) == key.state) {
      continue;
    }
    for (const LineageTable::Dependent& dependent : dependents) {
      command.objects.push_back(dependent.object);
      if (command.objects.size() == kMaxOutputsPerCommand) return command;
    }
  }
  return command;
}

Task<Status> RecipeMonitor::ConvertOutputs(const std::string& recipe, const RecipeStatus& status,
                                           bool is_urgent) {
  while (true) {
    ConvertOutputsCommand command = SelectOutputs(recipe, status, is_urgent);
    if (command.objects.empty()) co_return Status();
    auto proposal = context_.Propose(std::move(command));
    ROSTRUM_CO_RETURN_IF_ERROR(co_await proposal);
  }
}

}  // namespace rostrum
