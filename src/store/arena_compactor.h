#pragma once

#include "store/arena.h"
#include "store/copy_table.h"

namespace rostrum {

struct CompactionTunables {
  Duration check_interval = std::chrono::milliseconds(100);
  // A pass starts once the fragmented bytes have grown by this share of the arena, and by this
  // share of the small objects. The latter bounds the bytes that are moved for each one freed.
  double min_arena_share = 1.0 / 32;
  double min_object_share = 0.5;
  // One step of the loop visits at most this many copies, and moves about this many bytes (I13).
  size_t max_step_copy_count = 256;
  uint64_t max_step_bytes = kMiB;

  bool IsValid() const {
    return check_interval > Duration::zero() && min_arena_share > 0 && min_object_share >= 0 &&
           max_step_copy_count > 0 && max_step_bytes > 0;
  }
};

// Moves small copies to the high end of the arena in the background. The survivors of a million
// small objects would otherwise keep every large one out of an almost empty arena.
//
// A copy gets a new buffer, and the old one lasts as long as its pins (I7).
class ArenaCompactor {
 public:
  ArenaCompactor(EventLoop& loop, Arena& arena, const CopyTable& table,
                 CompactionTunables tunables = {});

  // Call it after a copy has left the RAM.
  void RequestCheck();

 private:
  Task<> CompactWhileFragmented();
  Task<> CompactCopies(const std::vector<StoredCopy*>& copies);
  bool MoveCopy(StoredCopy& copy);

  EventLoop& loop_;
  Arena& arena_;
  const CopyTable& table_;
  const CompactionTunables tunables_;
  bool is_check_requested_ = false;
  uint64_t min_fragmented_bytes_ = 0;  // Since the last pass.
  size_t visited_count_ = 0;           // In the current pass.
  TaskGroup task_;
};

}  // namespace rostrum
