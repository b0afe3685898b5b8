#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum {

enum class FailureDomain : uint8_t { kRack, kHost, kNode };

struct SpaceSettings {
  uint32_t tolerated_failures = 1;
  std::optional<FailureDomain> failure_domain;  // If empty, `rostrum init` chooses it.
  std::optional<uint32_t> shard_count;          // If empty, `rostrum init` chooses it.
  // A node that is silent for this long is declared dead. Every other failure timer scales with it.
  Duration failure_timeout = std::chrono::seconds(4);
  // A directory shard answers puts with backpressure at this size, about 4 million live versions.
  uint64_t shard_memory_bytes = 2 * kGiB;
  // The readers of one object form striped trees, which need no message per piece. It is off
  // because one slow reader slows its whole subtree. Turn it on only if all links are equal and
  // the readers start together. See journal/fan-in.md.
  bool use_striped_relay = false;
  // A version that only its recipe can restore awaits a worker for this long before it is lost.
  Duration worker_timeout = std::chrono::minutes(10);
  // An absolute path, or empty. It is the default of each node's --spill-dir.
  std::string spill_directory;

  // The silence that triggers what is cheap to undo: elections, failover and reassignment.
  Duration GetSuspicionTimeout() const { return failure_timeout / 10; }

  bool operator==(const SpaceSettings&) const = default;
};

// The names are "rack", "host" and "node". Parsing ignores letter case.
std::string_view GetFailureDomainName(FailureDomain domain);
Result<FailureDomain> ParseFailureDomain(std::string_view text);

// Returns kInvalidArgument with the setting, its value and its range.
Status ValidateSettings(const SpaceSettings& settings);

// Convert to and from the text of settings.toml.
std::string FormatSettings(const SpaceSettings& settings);
Result<SpaceSettings> ParseSettings(std::string_view text);

}  // namespace rostrum
