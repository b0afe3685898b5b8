#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <utility>

#include "base/ids.h"

namespace rostrum {

// A queue of immutable rows with consecutive 32-bit ids, which wrap around. It frees its memory as
// it shrinks. Single-threaded.
template <typename Id, typename Row>
class SnapshotQueue {
  // The allocator returns each freed page to the kernel with a system call and a TLB shootdown.
  static constexpr size_t kRowsPerPage = 65536 / sizeof(Row);
  using Page = std::array<Row, kRowsPerPage>;

 public:
  // Iterates over the rows that the queue had when the cursor was created. It shares their pages.
  class Cursor;

  explicit SnapshotQueue(Id front_id = {}) : front_id_(front_id) {}

  size_t size() const { return size_; }
  Id front_id() const { return front_id_; }
  Id GetEndId() const { return static_cast<Id>(ToInteger(front_id_) + size_); }
  bool Contains(Id id) const { return GetIndex(id) < size_; }
  const Row& GetRow(Id id) const { return GetSlot(GetIndex(id)); }

  void PushRow(const Row& row) {
    if (front_offset_ + size_ == pages_.size() * kRowsPerPage) {
      pages_.push_back(std::make_unique<Page>());  // make_shared would exceed the size class.
    }
    GetSlot(size_++) = row;
  }

  Row PopRow() {
    const Row row = GetSlot(0);
    front_id_ = GetSuccessor(front_id_);
    --size_;
    if (++front_offset_ == kRowsPerPage) {
      pages_.pop_front();
      front_offset_ = 0;
    }
    return row;
  }

 private:
  uint32_t GetIndex(Id id) const { return ToInteger(id) - ToInteger(front_id_); }
  Row& GetSlot(size_t index) const {
    const size_t offset = front_offset_ + index;
    return (*pages_[offset / kRowsPerPage])[offset % kRowsPerPage];
  }

  std::deque<std::shared_ptr<Page>> pages_;
  size_t front_offset_ = 0;  // In the first page.
  size_t size_ = 0;
  Id front_id_;
};

template <typename Id, typename Row>
class SnapshotQueue<Id, Row>::Cursor {
 public:
  explicit Cursor(SnapshotQueue queue) : remaining_rows_(std::move(queue)) {}

  // Returns a null row after the last. The row is valid until the next call.
  std::pair<Id, const Row*> ReadNextRow() {
    const Id id = remaining_rows_.front_id();
    if (remaining_rows_.size() == 0) return {id, nullptr};
    current_row_ = remaining_rows_.PopRow();
    return {id, &current_row_};
  }

 private:
  SnapshotQueue remaining_rows_;
  Row current_row_{};
};

}  // namespace rostrum
