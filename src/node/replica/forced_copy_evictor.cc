#include "node/replica/forced_copy_evictor.h"

#include <vector>

#include "base/notifier.h"
#include "protocol/reservation_messages.h"

namespace rostrum {

void ForcedCopyEvictor::RecordCopy(ObjectId object) {
  constexpr size_t kMaxObjectCount = 16384;  // I13.
  if (objects_.size() == kMaxObjectCount) objects_.pop_back();
  objects_.push_front(object);
}

void ForcedCopyEvictor::RequestEviction(uint64_t byte_count) {
  if (!objects_.empty() && eviction_.GetTaskCount() == 0) eviction_.Spawn(EvictCopies(byte_count));
}

Task<> ForcedCopyEvictor::EvictCopies(uint64_t byte_count) {
  std::erase_if(objects_, [this](ObjectId object) { return !store_.FindCopy(object); });
  const std::vector<ObjectId> candidates(objects_.begin(), objects_.end());
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
  uint64_t freed_bytes = 0;
  for (const ObjectId object : candidates) {
    std::shared_ptr<Copy> copy = store_.FindCopy(object);
    if (!copy) continue;
    const EvictCopyRequest request{view_.map().GetShard(copy->GetDescriptor().name), object};
    copy.reset();  // The reference would keep its capacity.
    const Result<uint64_t> reply = co_await leaders_.Call(request.shard, request, deadline);
    if (reply.ok()) freed_bytes += *reply;
    if ((freed_bytes > 0 && freed_bytes >= byte_count) || loop_.HasPassed(deadline)) break;
  }
  // The drops arrive, and the put repeats its attempt, before a further copy is evicted.
  co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
}

}  // namespace rostrum
