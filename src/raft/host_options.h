#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "protocol/recovery_generation.h"
#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum::raft {

struct HostOptions {
  uint32_t tolerated_failures = 1;  // The number of stale or empty disks that a recovery tolerates.
  // The minimum; the heartbeat interval derives from it.
  Duration election_timeout = std::chrono::milliseconds(400);
  // A leader sends entries and read rounds at once only to the followers that a majority needs. The
  // others receive them in one batch after this time, which bounds the delay that a slow follower
  // causes. Zero sends to all at once (journal/small-object-latency.md).
  Duration deferral_time = std::chrono::milliseconds(1);

  // The result of the previous process's Host::Stop, if there is one. It must have been kept apart
  // from the Storage, and durably deleted before this process uses it.
  Bytes shutdown_record;
  // Called when a state machine refuses an intact snapshot, which a newer release may have written
  // (I17). No disk error causes it. It must not destroy the Host.
  std::function<void(const Status&)> on_failure;

  // Limits per group. A single larger entry is still accepted.
  uint64_t max_append_bytes = 256 * kKiB;    // Per message.
  uint64_t max_in_flight_bytes = 4 * kMiB;   // Sent to one follower and not yet synced there.
  uint64_t catch_up_bytes = 64 * kKiB;       // Likewise to a learner, while nothing is appended.
  uint64_t max_pending_bytes = 32 * kMiB;    // Appended and not yet committed, or not yet synced.
  uint64_t min_compaction_bytes = 4 * kMiB;  // The log growth that justifies a snapshot.

  // Each member starts in at least this generation, in which an earlier log elects no leader.
  RaftGroupGenerations min_generations;
};

}  // namespace rostrum::raft
