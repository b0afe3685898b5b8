#pragma once

#include <cstdint>
#include <list>
#include <memory>

#include "base/future.h"
#include "base/ids.h"

namespace rostrum {

// Limits a node's concurrent reads from holders, oldest first. Hundreds of reads that share one
// link would otherwise all finish at the end, or time out together.
class FetchSlots {
 public:
  static constexpr size_t kMaxCount = 24;
  // A slow source takes only a part of the slots.
  static constexpr size_t kMaxCountPerSource = 8;

  struct Request {
    NodeId source{};
    uint64_t byte_count = 0;
    Future<bool> is_granted;
  };

  explicit FetchSlots(EventLoop& loop) : loop_(loop) {}

  // The request waits, and then holds its slot, until the result is destroyed.
  std::shared_ptr<Request> RequestSlot(NodeId source, uint64_t byte_count);
  // Refuses the waiting requests for a silent `source`, which would time out one after another.
  void RefuseWaiters(NodeId source);

 private:
  bool HasFreeSlot(const Request& request) const;
  void GrantIfPossible(std::list<Request>::iterator request);

  EventLoop& loop_;
  std::list<Request> granted_;
  std::list<Request> waiting_;  // Includes the refused ones.
};

}  // namespace rostrum
