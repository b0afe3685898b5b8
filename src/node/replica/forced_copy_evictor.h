#pragma once

#include <deque>

#include "cluster/leader_client.h"
#include "store/store.h"

namespace rostrum {

// A regeneration that a reader awaits may take this node's whole reserve. When a put needs that
// reserve, this class has such copies evicted, so that the space still drains (I19).
class ForcedCopyEvictor {
 public:
  ForcedCopyEvictor(EventLoop& loop, const ClusterView& view, LeaderClient& leaders,
                    const Store& store)
      : loop_(loop), view_(view), leaders_(leaders), store_(store) {}

  // Call it for each copy that CopyPurpose::kForcedRegeneration has admitted.
  void RecordCopy(ObjectId object);
  // Starts to free `byte_count` bytes, unless an earlier call still does.
  void RequestEviction(uint64_t byte_count);

 private:
  Task<> EvictCopies(uint64_t byte_count);

  EventLoop& loop_;
  const ClusterView& view_;
  LeaderClient& leaders_;
  const Store& store_;
  std::deque<ObjectId> objects_;  // Newest first, because consumers read the oldest first.
  TaskGroup eviction_;
};

}  // namespace rostrum
