#pragma once

#include <cstddef>
#include <list>
#include <memory>
#include <mutex>

namespace rostrum {

// Limits the streams of overdue repairs that a node sends at once, oldest first. Every shard runs
// its own transfers from a source, and they become overdue together. Thread-safe.
class OverdueSlots {
 public:
  static constexpr size_t kSlotCount = 8;

  struct Ticket {};

  // The stream waits, and then holds its slot, until the result is destroyed.
  std::shared_ptr<const Ticket> TakeTicket() {
    const std::lock_guard lock(mutex_);
    const auto entry = tickets_.emplace(tickets_.end());
    return {&*entry, [this, entry](const Ticket* /*ticket*/) {
              const std::lock_guard erase_lock(mutex_);
              tickets_.erase(entry);
            }};
  }

  bool HasSlot(const Ticket& ticket) const {
    const std::lock_guard lock(mutex_);
    size_t older_count = 0;
    for (auto entry = tickets_.begin(); &*entry != &ticket && older_count < kSlotCount; ++entry)
      ++older_count;
    return older_count < kSlotCount;
  }

 private:
  mutable std::mutex mutex_;
  std::list<Ticket> tickets_;
};

}  // namespace rostrum
