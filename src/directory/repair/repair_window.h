#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/bytes.h"
#include "rostrum/types.h"

namespace rostrum {

// Limits one shard's concurrent repair transfers from one source. The limit grows while transfers
// are quick, so it fills a link of any rate, and queues little data ahead of a foreground transfer.
class AdaptiveRepairWindow {
 public:
  bool IsFull() const { return active_count_ >= count_limit_ && active_cost_ >= kMinWindowCost; }

  void StartTransfer(uint64_t size) {
    ++active_count_;
    active_cost_ += GetCost(size);
  }

  // Call it while the transfers leave most of the source's link idle.
  void Widen() {
    if (IsFull()) count_limit_ = std::min(2 * active_count_, kMaxCount);
  }

  void FinishTransfer(uint64_t size, Duration transfer_time) {
    --active_count_;
    active_cost_ -= GetCost(size);
    count_limit_ =
        std::clamp(count_limit_ + (transfer_time < kTargetTime ? 1 : -1), kMinCount, kMaxCount);
  }

 private:
  static constexpr Duration kTargetTime = std::chrono::milliseconds(100);
  // Two transfers keep a source busy, while the third connects or commits.
  static constexpr int kMinCount = 3;
  static constexpr int kMaxCount = 256;
  // Slow log syncs also lengthen a transfer, so 64 small objects are always allowed.
  static constexpr uint64_t kMinWindowCost = 256 * kKiB;

  static uint64_t GetCost(uint64_t size) { return std::max(size, kMinWindowCost / 64); }

  int count_limit_ = kMinCount;
  int active_count_ = 0;
  uint64_t active_cost_ = 0;
};

}  // namespace rostrum
