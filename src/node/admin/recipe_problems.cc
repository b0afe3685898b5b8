#include "node/admin/recipe_problems.h"

#include "base/errors.h"
#include "base/units.h"

namespace rostrum {

void AddRecipeProblems(SpaceStatus& status, const SpaceSettings& settings) {
  for (const auto& [recipe_name, recipe] : status.recipes) {
    for (const auto& [stream_name, stream] : recipe.streams) {
      if (!stream.worker_error.empty() && stream.regenerating_count > 0 &&
          !stream.has_trusted_worker) {
        status.problems.push_back(fmt::format(
            "{} versions of stream {:?} have no replica and await a worker of recipe {:?}: start "
            "one with the code that computed them; reads report them as lost after worker_timeout "
            "({}); the last error: {:?}",
            stream.regenerating_count, stream_name, recipe_name,
            FormatDuration(settings.worker_timeout), stream.worker_error));
      } else if (stream.LacksWorkers()) {
        status.problems.push_back(fmt::format(
            "{} versions of stream {:?} rely on recipe {:?}, which has verified workers in {} of "
            "{} "
            "failure domains: start workers with the code that computed them, or wait until they "
            "have replicas",
            stream.dependent_count, stream_name, recipe_name, stream.worker_domain_count,
            stream.required_domain_count));
      }
    }
  }
}

}  // namespace rostrum
