#pragma once

#include <cstdint>

#include "base/clock.h"
#include "net/socket.h"

namespace rostrum {

// Limits the unacknowledged bytes of one connection to what its path delivers in two round trips
// and kQueueDelay. TCP alone queues a whole chunk at the slowest link, where every commit and every
// reply of both nodes then waits behind it.
class SendWindow {
 public:
  static constexpr Duration kQueueDelay = std::chrono::milliseconds(4);

  SendWindow(const TcpPath& path, TimePoint now);

  // Returns how many of `max_bytes` may be sent now, and counts them as sent. `queued_bytes` is
  // what the socket holds, unsent or unacknowledged.
  uint64_t AdmitBytes(uint64_t max_bytes, uint64_t queued_bytes, TimePoint now);
  // When to call AdmitBytes again after it returned 0. No event reports an acknowledgement.
  Duration GetPollInterval() const;

 private:
  Duration interval_;
  uint64_t min_window_bytes_;
  uint64_t window_bytes_;
  TimePoint last_admission_time_;
  Duration admission_gap_{};  // Between the last two calls that admitted bytes.
  TimePoint interval_start_time_;
  uint64_t interval_bytes_ = 0;  // Queued at `interval_start_time_`, or admitted since.
};

}  // namespace rostrum
