#include "node/replica/flushed_copies.h"

#include <algorithm>

#include "protocol/usable_capacity.h"

namespace rostrum {

bool HasDiskForAllReplicas(const NodeEntry& node) {
  const NodeCapacity& capacity = node.capacity;
  return capacity.disk_bytes == GetNodeCapacityBytes(capacity.ram_bytes, capacity.disk_bytes);
}

FlushedCopyLister::FlushedCopyLister(Rpc& rpc, ClusterView& view, Store& store,
                                     ReplicaClaims& claims)
    : rpc_(rpc), view_(view), store_(store), claims_(claims), handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &FlushedCopyLister::HandleListFlushedCopies);
}

Task<std::vector<ObjectId>> FlushedCopyLister::ListObjectsToSync(NodeId source,
                                                                 std::vector<ObjectId> objects) {
  const NodeEntry* local_entry = view_.map().FindNode(view_.local_node());
  if (objects.empty() || local_entry == nullptr || !HasDiskForAllReplicas(*local_entry))
    co_return std::vector<ObjectId>();
  std::ranges::sort(objects);
  const ListFlushedCopiesRequest request{std::move(objects)};
  const TimePoint deadline = rpc_.loop().MakeDeadline(view_.settings().failure_timeout / 2);
  const Result<std::vector<ObjectId>> flushed_objects =
      co_await rpc_.Call(source, request, deadline);
  co_return flushed_objects.ok() ? *flushed_objects : request.objects;
}

Result<std::vector<ObjectId>> FlushedCopyLister::HandleListFlushedCopies(
    ListFlushedCopiesRequest request) {
  std::erase_if(request.objects, [this](ObjectId object) {
    const HeldReplica* replica = claims_.Find(object);
    // A copy that the scan has found has no claim before its verification.
    return replica == nullptr ||
           (!IsFlushed(*replica, store_) && replica->claim.id.incarnation != Incarnation{});
  });
  return std::move(request.objects);
}

}  // namespace rostrum
