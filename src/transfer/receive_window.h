#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "base/clock.h"
#include "net/socket.h"

namespace rostrum {

// Bounds the bytes in flight towards a node while it receives background traffic. TCP alone fills a
// link's queue until it drops packets, and a small message that is dropped waits 200 ms for its
// retransmission. The streams share a window of what the node receives in a round trip and
// kQueueDelay, which also bounds the queue of a source with many readers. Thread-safe.
class ReceiveWindow {
 public:
  static constexpr Duration kQueueDelay = std::chrono::milliseconds(10);
  // Foreground streams are limited for this long after a background chunk was requested.
  static constexpr Duration kBackgroundIdleTimeout = std::chrono::seconds(1);
  static constexpr uint64_t kUnlimitedBytes = kGiB;

  void AddStream();
  void RemoveStream();
  void RecordBackgroundRequest(TimePoint now);
  void RecordChunk(uint64_t size, TimePoint now);

  // Once this is true, a pooled connection may still have an earlier limit.
  bool HasLimitedStreams() const;
  uint64_t ComputeStreamWindow(const TcpPath& path, TimePoint now) const;

 private:
  double GetBytesPerSecond(TimePoint now) const;

  mutable std::mutex mutex_;
  uint32_t stream_count_ = 0;
  std::optional<TimePoint> last_background_time_;
  double bytes_per_second_ = 0;  // An exponential moving average, as of `last_chunk_time_`.
  TimePoint last_chunk_time_;
};

}  // namespace rostrum
