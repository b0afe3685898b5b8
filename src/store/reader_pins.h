#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "store/stored_copy.h"

namespace rostrum {

// Bounds the RAM that readers keep from being evicted. Their pins end on other threads without a
// notification, so it counts them only when the limit may have been reached.
class ReaderPins {
 public:
  // Records that a reader pins `copy`, which is in RAM. Returns false instead if the pinned copies
  // that are not dirty would exceed `max_bytes`.
  bool AdmitPin(const std::shared_ptr<StoredCopy>& copy, uint64_t max_bytes);

 private:
  static constexpr size_t kMinCountInterval = 1024;

  struct Pin {
    std::weak_ptr<StoredCopy> copy;
    uint64_t byte_count = 0;
  };

  // Removes the pins that have ended, and returns the bytes of the others that are not dirty.
  uint64_t CountPinnedBytes();

  std::map<std::weak_ptr<ArenaBuffer>, Pin, std::owner_less<>> pins_;
  uint64_t recorded_bytes_ = 0;
  size_t max_pin_count_ = kMinCountInterval;  // Bounds the time of one count (I13).
};

}  // namespace rostrum
