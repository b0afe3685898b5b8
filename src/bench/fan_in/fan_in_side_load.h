// The workloads that `bench fan-in` runs beside its broadcast.
#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "bench/fan_in/fan_in_run.h"
#include "bench/report.h"

namespace rostrum {

// Times small puts to the model's shard, alternately without and with `config.pollers` clients
// that ask for a newer model.
Status MeasurePollers(const FanInConfig& config, const BenchSpace& space,
                      const ShapedNetwork& network, Report& report);

// Pairs of a producer and a subscriber that hand off snapshots in aligned bursts.
class SideCampaign {
 public:
  SideCampaign(const FanInConfig& config, const BenchSpace& space, const ShapedNetwork& network)
      : config_(config), producers_(space, &network), consumers_(space, &network) {}

  // Starts the ranks on the first of `nodes`, and returns after enough periods for a baseline.
  Status Start(Client& client, const std::vector<uint32_t>& nodes);
  // Waits for every snapshot that was put, and compares those before and during the broadcast.
  Status Finish(Client& client, TimePoint broadcast_start, TimePoint broadcast_end, Report& report);

 private:
  Status Produce(const std::string& name, Client& client, const CallOptions& call) const;
  Status Consume(const std::string& name, Client& client, const CallOptions& call);
  TimePoint GetDueTime(int64_t step) const { return start_time_ + step * config_.period; }

  const FanInConfig& config_;
  TimePoint start_time_;
  std::atomic<TimePoint> end_time_ = kNoDeadline;
  std::mutex mutex_;
  std::vector<std::pair<TimePoint, double>> handoffs_;  // The due time, and the seconds after it.
  ClientThreads producers_;
  ClientThreads consumers_;
};

}  // namespace rostrum
