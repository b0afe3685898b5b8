#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "rostrum/types.h"

namespace rostrum {

// The alternative to AdaptiveRepairWindow: 16 MiB, as at least 2 and at most 64 objects.
class FixedRepairWindow {
 public:
  bool IsFull() const { return active_cost_ >= kWindowCost; }
  void StartTransfer(uint64_t size) { active_cost_ += GetCost(size); }
  void Widen() {}
  void FinishTransfer(uint64_t size, Duration /*transfer_time*/) { active_cost_ -= GetCost(size); }

 private:
  static constexpr uint64_t kWindowCost = 16 * kMiB;

  static uint64_t GetCost(uint64_t size) {
    return std::clamp(size, kWindowCost / 64, kWindowCost / 2);
  }

  uint64_t active_cost_ = 0;
};

}  // namespace rostrum
