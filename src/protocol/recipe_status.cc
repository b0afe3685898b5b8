#include "protocol/recipe_status.h"

#include <algorithm>

namespace rostrum {

void RecipeStatus::MergeShard(const RecipeStatus& other) {
  trust = std::max(trust, other.trust);
  worker_count += other.worker_count;
  worker_domain_count += other.worker_domain_count;
  is_discovering_workers |= other.is_discovering_workers;
  matched_sample_count += other.matched_sample_count;
  has_regenerations |= other.has_regenerations;
  dependent_count += other.dependent_count;
  regeneration_count += other.regeneration_count;
  for (const auto& [name, part] : other.streams) {
    RecipeStreamStatus& total = streams[name];
    total.trust = std::max(total.trust, part.trust);
    total.worker_domain_count += part.worker_domain_count;
    total.has_trusted_worker |= part.has_trusted_worker;
    total.dependent_count += part.dependent_count;
    total.required_domain_count = std::max(total.required_domain_count, part.required_domain_count);
    total.regenerating_count += part.regenerating_count;
    if (total.worker_error.empty()) total.worker_error = part.worker_error;
  }
}

}  // namespace rostrum
