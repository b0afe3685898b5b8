#pragma once

#include <cstdint>
#include <limits>

#include "base/clock.h"
#include "node/put/put_rates.h"

namespace rostrum {

// What is known of one transfer and of the links at its ends. Rates are in bytes per second.
struct TransferEstimate {
  static constexpr double kUnknownRate = std::numeric_limits<double>::infinity();

  Duration elapsed_time{};
  Duration stall_time{};  // Since the last chunk, or the first sample.
  double mean_rate = 0;   // Up to the last sample.
  // Progress counts whole chunks. These upper bounds assume that every transfer is about to
  // complete one, so a low value is evidence.
  double max_rate = kUnknownRate;
  double max_receiver_rate = kUnknownRate;  // Of all the transfers to the receiver.
  double max_sender_rate = kUnknownRate;    // Of the other puts of this node.
  uint32_t max_queue_length = 1;            // The most transfers that have shared either link.
  uint32_t sender_transfer_count = 0;       // Of the other puts of this node.
  bool is_receiver_shared = false;
};

// Measures one transfer from cumulative counters. The recent rates cover the time since a link was
// last seen to be full, so their window is short on a fast link, and many chunks long on a slow
// one.
class TransferMeter {
 public:
  struct Sample {
    TimePoint time;
    uint64_t copy_bytes = 0;
    uint64_t receiver_bytes = 0;
    uint64_t sender_bytes = 0;  // Of the other puts.
    uint32_t receiver_transfer_count = 0;
    uint32_t sender_transfer_count = 0;  // Likewise.
  };

  explicit TransferMeter(uint32_t chunk_size) : chunk_size_(chunk_size) {}

  // Until the next sample, there is no estimate.
  void Stop() { is_running_ = false; }
  // Returns a rate that the transfer or one of its links has certainly reached.
  double RecordSample(const Sample& sample, const PutRates& rates);
  TransferEstimate GetEstimate(const PutTunables& tunables, TimePoint now) const;

 private:
  double GetMinLinkRate(const Sample& start) const;

  const uint32_t chunk_size_;
  bool is_running_ = false;
  Sample first_;
  Sample window_start_;
  Sample last_;
  TimePoint progress_time_;
  uint32_t max_queue_length_ = 1;
};

}  // namespace rostrum
