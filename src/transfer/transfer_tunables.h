#pragma once

#include <chrono>
#include <cstdint>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/tuning.h"
#include "rostrum/types.h"

namespace rostrum {

// The timers and thresholds of transfers. They affect only speed (journal/chunk-paths.md).
struct TransferTunables {
  // Of a direct path. It starts with two, and adds one for each `connection_bytes_per_second`.
  uint64_t max_connection_count = GetTuningValue("ROSTRUM_CONNECTIONS", 8);
  // Linux queues about 128 KiB of each connection at the sender's interface. Slower connections
  // overflow that queue together, and one whose packet is dropped there pauses for 200 ms.
  double connection_bytes_per_second = 16e6;
  // The connections' threads limit a path that has reached this rate, so it gets half as many again
  // (journal/handoff-speed.md).
  double cpu_bound_bytes_per_second = 4e9;
  // A batch has at least one chunk. Each wakes a thread at both ends.
  uint64_t max_batch_bytes = GetTuningValue("ROSTRUM_REQUEST_BYTES", 4 * kMiB);
  // A foreground connection has two batches in flight, each of about this duration for every two
  // connections of its path.
  Duration batch_time = std::chrono::milliseconds(50);
  // A background connection has one, which cannot yield to the foreground.
  Duration background_batch_time = std::chrono::milliseconds(10);
  // A running fetch reviews its paths this often. A smaller delay may be a wait for a core.
  Duration check_interval = std::chrono::milliseconds(25);
  // The time over which a rate is measured before it counts as evidence.
  Duration observation_time = std::chrono::milliseconds(100);

  // After a packet loss, the connections to a node queue this much of its link's time together,
  // for `window_lifetime`. Zero leaves that to TCP.
  Duration queue_time = std::chrono::milliseconds(GetTuningValue("ROSTRUM_QUEUE_MILLISECONDS", 10));
  Duration window_lifetime = std::chrono::minutes(5);
  // A link that has reached more has no window. Its queue holds enough packets for TCP's fast
  // retransmission, and a window starves it whenever a host is descheduled for `queue_time`
  // (journal/receive-window.md).
  double max_window_bytes_per_second = 80e6;

  uint64_t max_detour_count = GetTuningValue("ROSTRUM_DETOURS", 4);  // Per fetch.
  // A detour passes its trial if it is this many times as fast as a direct connection.
  double min_detour_speedup = 2;
  // A transfer is late below this part of an equal share of the link's peak rate. Zero relays a
  // twentieth less of the bytes, and leaves a longer tail (journal/detours-of-late-transfers.md).
  double late_share = static_cast<double>(GetTuningValue("ROSTRUM_LATE_PERCENT", 30)) / 100;
  // Failed trials may carry this share of the bytes that the node receives.
  double trial_byte_share = 0.02;
  // How long a node remembers an unused route, and its longest pause between two failed trials.
  Duration route_lifetime = std::chrono::seconds(30);

  // While the foreground uses a link, the background gets at least this share of its bytes.
  double min_background_share = 0.1;
  // Reads from holders wait beyond these numbers of busy connections.
  uint32_t max_read_count = 48;
  uint32_t max_read_count_per_peer = 16;

  Status Validate() const {
    const bool are_counts_valid =
        max_connection_count > 0 && max_read_count > 0 && max_read_count_per_peer > 0;
    if (!are_counts_valid) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "max_connection_count (ROSTRUM_CONNECTIONS) {}, max_read_count {} and "
                       "max_read_count_per_peer {} must be positive",
                       max_connection_count, max_read_count, max_read_count_per_peer);
    }
    if (std::min({batch_time, background_batch_time, check_interval}) <= Duration::zero() ||
        observation_time < check_interval || route_lifetime < observation_time) {
      return {ErrorCode::kInvalidArgument,
              "the batch times must be positive, and 0 < check_interval <= observation_time <= "
              "route_lifetime"};
    }
    if (queue_time < Duration::zero() || window_lifetime <= Duration::zero() ||
        max_window_bytes_per_second <= 0) {
      return {ErrorCode::kInvalidArgument,
              "queue_time must not be negative, and window_lifetime and "
              "max_window_bytes_per_second must be positive"};
    }
    if (std::min({connection_bytes_per_second, min_background_share, trial_byte_share}) <= 0 ||
        min_detour_speedup <= 1) {
      return {ErrorCode::kInvalidArgument,
              "connection_bytes_per_second, min_background_share and trial_byte_share must be "
              "positive, and min_detour_speedup must exceed 1"};
    }
    return {};
  }
};

}  // namespace rostrum
