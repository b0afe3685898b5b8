// What the shards know about a recipe, its workers and the versions that rely on it.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace rostrum {

// The values are in the order of the possible transitions.
enum class RecipeTrust : uint8_t {
  kUnverified,
  kVerified,    // A worker has reproduced an output.
  kMismatched,  // A worker has computed other bytes than were put.
};

constexpr const char* GetTrustName(RecipeTrust trust) {
  if (trust == RecipeTrust::kUnverified) return "unverified";
  return trust == RecipeTrust::kVerified ? "verified" : "mismatched";
}

// A recipe's outputs in one stream. Streams are judged apart, because two campaigns can give one
// recipe name to different code.
struct RecipeStreamStatus {
  // From the recipe's shard.
  RecipeTrust trust = RecipeTrust::kUnverified;
  // The domains with a worker that reproduces the outputs, up to one more than the stream needs.
  uint32_t worker_domain_count = 0;
  // From the shards of the outputs.
  uint64_t dependent_count = 0;        // Versions that rely on the recipe.
  uint32_t required_domain_count = 0;  // The most worker domains that one of them needs.
  uint64_t regenerating_count = 0;     // Versions that have no replica.
  std::string worker_error;            // Set while no worker can regenerate them.
  // From the recipe's shard. Unlike `worker_domain_count`, it includes the workers that use TCP.
  bool has_trusted_worker = false;

  bool LacksWorkers() const { return worker_domain_count < required_domain_count; }
};

struct RecipeStatus {
  // From the recipe's shard.
  RecipeTrust trust = RecipeTrust::kUnverified;
  uint32_t worker_count = 0;
  uint32_t worker_domain_count = 0;     // Of the workers that reproduce some stream's outputs.
  bool is_discovering_workers = false;  // The counts may be too low, as after an election.
  bool has_regenerations = false;       // Some are queued or running, and may succeed.
  // From the shards of the outputs.
  uint64_t dependent_count = 0;
  uint64_t regeneration_count = 0;
  std::map<std::string, RecipeStreamStatus> streams;
  // From the recipe's shard: the checks and samples that have matched under its present leader.
  uint64_t matched_sample_count = 0;

  void MergeShard(const RecipeStatus& other);
};

}  // namespace rostrum
