#include "transfer/fetch_slots.h"

namespace rostrum {

std::shared_ptr<FetchSlots::Request> FetchSlots::RequestSlot(NodeId source, uint64_t byte_count) {
  const auto request = waiting_.insert(waiting_.end(), {source, byte_count, Future<bool>(loop_)});
  GrantIfPossible(request);
  const auto release = [this, request](Request* /*request*/) {
    const bool has_slot = request->is_granted.IsReady() && request->is_granted.GetValue();
    (has_slot ? granted_ : waiting_).erase(request);
    if (!has_slot) return;
    for (auto next = waiting_.begin(); next != waiting_.end();) GrantIfPossible(next++);
  };
  return {&*request, release};
}

void FetchSlots::RefuseWaiters(NodeId source) {
  for (const Request& request : waiting_) {
    if (request.source == source) request.is_granted.SetValue(false);
  }
}

bool FetchSlots::HasFreeSlot(const Request& request) const {
  // A read does not wait for those that are larger by more than this factor.
  constexpr uint64_t kMaxSizeRatio = 8;
  size_t total_count = 0;
  size_t source_count = 0;
  for (const Request& other : granted_) {
    if (other.byte_count > kMaxSizeRatio * request.byte_count) continue;
    ++total_count;
    if (other.source == request.source) ++source_count;
  }
  // The first read from a source has further slots, so that a few slow sources block no other.
  return total_count < (source_count == 0 ? 2 : 1) * kMaxCount && source_count < kMaxCountPerSource;
}

void FetchSlots::GrantIfPossible(std::list<Request>::iterator request) {
  if (request->is_granted.IsReady() || !HasFreeSlot(*request)) return;
  granted_.splice(granted_.end(), waiting_, request);
  request->is_granted.SetValue(true);
}

}  // namespace rostrum
