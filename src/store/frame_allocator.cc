#include <algorithm>
#include <bit>
#include <boost/dynamic_bitset.hpp>
#include <set>
#include <utility>

#include "store/arena_allocator.h"
#include "store/shared_memory.h"

namespace rostrum {
namespace {

// A view of scattered frames is a new mapping, which is cheap only if it can use huge pages.
constexpr uint64_t kFrameBytes = kHugePageBytes;
static_assert(kFrameBytes % kMaxChunkBytes == 0);
// From this length a remainder takes a whole frame, so that the object can be contiguous.
constexpr uint64_t kMinRoundedBytes = 4 * kFrameBytes;
constexpr uint64_t kClassesPerDoubling = 4;

// The class of a multiple of the page size is such a multiple too, so its slots are page-aligned.
uint64_t RoundToSizeClass(uint64_t length) {
  return AlignUp(length, std::max<uint64_t>(std::bit_floor(length) / kClassesPerDoubling, 1));
}

class FrameAllocator final : public ArenaAllocator {
 public:
  explicit FrameAllocator(uint64_t capacity)
      : frames_(capacity / kFrameBytes), free_frame_count_(frames_.size()) {
    is_frame_free_.resize(frames_.size(), true);
  }

  std::vector<Extent> Allocate(const AllocationRequest& request) override {
    const uint64_t remainder = request.length % kFrameBytes;
    const uint64_t slot_length =
        request.length < kMinRoundedBytes && remainder <= kFrameBytes / 2 ? remainder : 0;
    const uint64_t slot_size = RoundToSizeClass(slot_length);
    const uint64_t frame_length = request.length - slot_length;
    const bool needs_slot_frame = slot_length > 0 && !HasFreeSlot(slot_size);
    if (DivideRoundingUp(frame_length, kFrameBytes) + (needs_slot_frame ? 1 : 0) >
        free_frame_count_) {
      return {};
    }
    std::vector<Extent> extents = TakeFrames(frame_length);
    if (needs_slot_frame) AddSlotFrame(slot_size);
    if (slot_length > 0) extents.push_back({TakeSlot(slot_size), slot_length});
    return extents;
  }

  void Free(const std::vector<Extent>& extents, bool /*is_inline*/) override {
    for (const Extent& extent : extents) {
      const size_t index = extent.offset / kFrameBytes;
      if (frames_[index].slot_size > 0) {
        FreeSlot(extent.offset);
      } else {
        FreeFrames(index, DivideRoundingUp(extent.length, kFrameBytes));
      }
    }
  }

  uint64_t GetFreeBytes() const override {
    return free_frame_count_ * kFrameBytes + free_slot_bytes_;
  }

 private:
  struct Frame {
    uint64_t GetSlotCount() const { return kFrameBytes / slot_size; }

    uint64_t slot_size = 0;  // 0 unless the frame is divided into slots.
    uint32_t used_slot_count = 0;
    std::vector<uint32_t> freed_slots;  // While it is empty, the used slots are the first ones.
  };

  // The lowest frames are the most likely to be adjacent, and to be in the clients' page tables.
  std::vector<Extent> TakeFrames(uint64_t length) {
    std::vector<Extent> extents;
    for (size_t index = 0; length > 0; length -= std::min(length, kFrameBytes)) {
      index = extents.empty() ? is_frame_free_.find_first() : is_frame_free_.find_next(index);
      is_frame_free_.reset(index);
      --free_frame_count_;
      const uint64_t offset = index * kFrameBytes;
      if (extents.empty() || extents.back().GetEnd() != offset) extents.push_back({offset, 0});
      extents.back().length += std::min(length, kFrameBytes);
    }
    return extents;
  }

  void FreeFrames(size_t first_index, size_t count) {
    is_frame_free_.set(first_index, count, true);
    free_frame_count_ += count;
  }

  bool HasFreeSlot(uint64_t slot_size) const {
    const auto entry = partial_frames_.lower_bound({slot_size, 0});
    return entry != partial_frames_.end() && entry->first == slot_size;
  }

  void AddSlotFrame(uint64_t slot_size) {
    const size_t index = TakeFrames(kFrameBytes).front().offset / kFrameBytes;
    frames_[index].slot_size = slot_size;
    free_slot_bytes_ += frames_[index].GetSlotCount() * slot_size;
    partial_frames_.emplace(slot_size, index);
  }

  // Returns the slot's offset. Requires HasFreeSlot.
  uint64_t TakeSlot(uint64_t slot_size) {
    const auto entry = partial_frames_.lower_bound({slot_size, 0});
    const size_t index = entry->second;
    Frame& frame = frames_[index];
    uint32_t slot = frame.used_slot_count++;
    if (!frame.freed_slots.empty()) {
      slot = frame.freed_slots.back();
      frame.freed_slots.pop_back();
    }
    if (frame.used_slot_count == frame.GetSlotCount()) partial_frames_.erase(entry);
    free_slot_bytes_ -= slot_size;
    return index * kFrameBytes + slot * slot_size;
  }

  void FreeSlot(uint64_t offset) {
    const size_t index = offset / kFrameBytes;
    Frame& frame = frames_[index];
    frame.freed_slots.push_back(offset % kFrameBytes / frame.slot_size);
    free_slot_bytes_ += frame.slot_size;
    if (--frame.used_slot_count > 0) {
      partial_frames_.insert({frame.slot_size, index});
      return;
    }
    partial_frames_.erase({frame.slot_size, index});
    free_slot_bytes_ -= frame.GetSlotCount() * frame.slot_size;
    frame = {};
    FreeFrames(index, 1);
  }

  std::vector<Frame> frames_;
  boost::dynamic_bitset<> is_frame_free_;
  uint64_t free_frame_count_;
  uint64_t free_slot_bytes_ = 0;
  // The slot size and the index of each frame that has a free slot.
  std::set<std::pair<uint64_t, size_t>> partial_frames_;
};

}  // namespace

std::unique_ptr<ArenaAllocator> CreateFrameAllocator(uint64_t capacity) {
  return std::make_unique<FrameAllocator>(capacity);
}

}  // namespace rostrum
