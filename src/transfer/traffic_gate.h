#pragma once

#include <cstdint>
#include <memory>
#include <mutex>

#include "base/notifier.h"
#include "net/traffic_class.h"
#include "rostrum/status.h"

namespace rostrum {

// Schedules background chunks below foreground chunks in one direction of a node's link. It needs
// no link rate: background chunks pass freely unless a foreground transfer is active, and then at a
// fixed share of the foreground's bytes. Thread-safe.
class TrafficGate {
 public:
  // The guaranteed minimum, which also bounds the foreground's slowdown. Overdue chunks get as many
  // bytes as the foreground.
  static constexpr uint32_t kForegroundBytesPerBackgroundByte = 10;
  // A foreground transfer that has moved no chunk for this long waits for its producer or for a
  // failed peer, and does not hold up the background.
  static constexpr Duration kForegroundIdleTimeout = std::chrono::seconds(1);
  // Spans the pause between two bursts of a campaign.
  static constexpr Duration kRecentDuration = std::chrono::seconds(10);
  // The first readers of a broadcast fetch a few chunks before they learn that it is one.
  static constexpr uint64_t kMinRecentChunkCount = 16;

  // The foreground transfer is active until the result is destroyed.
  std::shared_ptr<void> BeginForeground(TimePoint now);
  void RecordForegroundChunk(uint64_t size, TimePoint now);
  Task<Status> AdmitBackgroundChunk(EventLoop& loop, TrafficClass traffic_class, uint64_t size);
  bool TryAdmitBackgroundChunk(TrafficClass traffic_class, uint64_t size, TimePoint now);
  bool HasRecentForeground(TimePoint now) const;

 private:
  mutable std::mutex mutex_;
  uint32_t foreground_count_ = 0;
  TimePoint last_foreground_time_;
  uint64_t recent_chunk_count_ = 0;  // Foreground chunks since a pause of kRecentDuration.
  int64_t background_credit_bytes_ = 0;
  int64_t overdue_credit_bytes_ = 0;
};

}  // namespace rostrum
