// What the parts of `bench fan-in` share. Its clients are threads of the driver, each with its own
// connection, because hundreds of them must start within a millisecond.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "bench/bench_space.h"
#include "bench/client_threads.h"
#include "bench/history.h"
#include "launch/shaped_network.h"

namespace rostrum {

// docs/benchmarks.md describes each option.
struct FanInConfig {
  uint32_t reader_nodes = 16;
  uint32_t readers_per_node = 1;
  uint64_t size = 200'000'000;
  uint64_t link_rate = 25'000'000;
  bool striped_relay = false;
  bool subscribe = false;
  uint32_t slow_percent = 0;
  uint32_t frozen_percent = 0;
  uint32_t stalled_percent = 0;
  Duration arrival_spread{};
  bool from_disk = false;
  bool supersede = false;
  uint32_t pollers = 0;
  Duration poll_interval{};
  uint32_t campaign_pairs = 0;
  uint64_t snapshot_size = 15'000'000;
  Duration period = std::chrono::seconds(2);

  // T: the time of one transfer at the link rate.
  Duration GetTransferTime() const {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(size) / link_rate);
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FanInConfig, reader_nodes, readers_per_node, size, link_rate,
                                   striped_relay, subscribe, slow_percent, frozen_percent,
                                   stalled_percent, arrival_spread, from_disk, supersede, pollers,
                                   poll_interval, campaign_pairs, snapshot_size, period)

inline constexpr const char* kModelName = "model";

// Returns false if `call` is interrupted before `time`.
bool SleepUntil(TimePoint time, const CallOptions& call);

}  // namespace rostrum
