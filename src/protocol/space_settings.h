#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "rostrum/types.h"

namespace rostrum {

enum class FailureDomain : uint8_t { kRack, kHost, kNode };

struct SpaceSettings {
  uint32_t tolerated_failures = 1;
  std::optional<FailureDomain> failure_domain;  // If empty, `rostrum init` chooses it.
  std::optional<uint32_t> shard_count;          // If empty, `rostrum init` chooses it.
  // A node that is silent for this long is declared dead. Every other failure timer scales with it.
  Duration failure_timeout = std::chrono::seconds(4);

  // The silence that triggers what is cheap to undo: elections, failover and reassignment.
  Duration GetSuspicionTimeout() const { return failure_timeout / 10; }
};

}  // namespace rostrum
