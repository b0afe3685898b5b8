// Value types that describe streams and versions.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#define ROSTRUM_EXPORT __attribute__((visibility("default")))

namespace rostrum {

using Duration = std::chrono::nanoseconds;

// The directory numbers a name's versions 1, 2, 3, ... at commit.
using Version = uint64_t;

enum class Durability : uint8_t {
  kMemory,  // Replicas may be in RAM when the put is acknowledged.
  kDisk,    // Replicas are synced to disk before the put is acknowledged.
};

// A version retires once every declared retention condition allows it. With no declared
// condition, the stream keeps every version.
struct StreamOptions {
  std::vector<std::string> until_consumed;  // Groups that must acknowledge the version.
  std::optional<uint64_t> keep_last;        // Number of newest versions to keep for each name.
  std::optional<Duration> min_age;
  std::optional<uint32_t> tolerated_failures;  // Defaults to the space's setting.
  Durability durability = Durability::kMemory;
  // A quota on the total size of the live versions. A put beyond it gets backpressure.
  std::optional<uint64_t> max_bytes;

  bool operator==(const StreamOptions&) const = default;
};

// Changes to StreamOptions. An empty outer optional leaves the option unchanged, and an empty
// inner optional removes the condition.
struct StreamUpdate {
  std::optional<std::vector<std::string>> until_consumed;
  std::optional<std::optional<uint64_t>> keep_last;
  std::optional<std::optional<Duration>> min_age;
  std::optional<std::optional<uint32_t>> tolerated_failures;
  std::optional<Durability> durability;
  std::optional<std::optional<uint64_t>> max_bytes;
};

// Selects one version of a name. At most one field may be set; none selects the latest.
struct VersionSelector {
  std::optional<Version> version;
  std::optional<int64_t> step;        // The highest version with this step.
  std::optional<Version> newer_than;  // The latest version, if it is higher than this one.
};

struct ReplicaInfo {
  std::string node;
  std::string rack;
};

struct VersionReference {
  std::string name;
  Version version = 0;
};

// How a version was computed, so that it can be computed again.
struct Lineage {
  std::string recipe;
  std::vector<VersionReference> inputs;
  std::string parameters;  // A JSON object, or empty.
};

struct VersionInfo {
  std::string name;
  Version version = 0;
  std::optional<int64_t> step;
  uint64_t size = 0;
  uint64_t checksum = 0;   // CRC-64/XZ of the stored bytes.
  std::string attributes;  // A JSON object, or empty.
  std::vector<ReplicaInfo> replicas;
  std::optional<Lineage> lineage;
  bool relies_on_lineage = false;  // The lineage presently takes the role of further replicas.
};

enum class StartPosition : uint8_t {
  kEarliest,  // Version 1, or for a group its lowest unacknowledged version.
  kLatest,    // Each name's latest version at the time of the Subscribe call.
};

enum class EventKind : uint8_t { kData, kRetired, kLost };

}  // namespace rostrum
