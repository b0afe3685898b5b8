#include "store/admission.h"

#include <algorithm>

namespace rostrum {
namespace {

uint64_t GetMaxReserve(uint64_t limit) { return limit / 4; }

bool IsPutAdmitted(const ResourceRequest& request, const ResourceState& state) {
  const uint64_t used_by_puts = state.used - state.excess;
  if (request.replaced_size) {
    // The space does not grow, but the replaced version may be on other nodes. Those are then at
    // most one version above their limits, and take the next one.
    const uint64_t tolerance = 2 * std::min(request.size, *request.replaced_size);
    return request.size <= state.free && used_by_puts + request.size <= state.limit + tolerance;
  }
  if (request.purpose == CopyPurpose::kLateStepPut) {
    // Nothing else can drain its stream, and `keep_steps` bounds the number of such puts. So it
    // takes all that repair can do without.
    return request.size <= state.free &&
           used_by_puts + request.size <= GetRepairableLimit(state.limit);
  }
  const bool is_lagging = request.purpose == CopyPurpose::kLaggingPut;
  uint64_t reserve = GetPutReserve(request.granularity, state.stream_used, state.peer_used);
  if (is_lagging) {
    // Even a stream of new names, all of which count as lagging, leaves some for the next stage.
    reserve =
        std::max(std::min(state.peer_used, used_by_puts) / 16,
                 std::min(2 * request.granularity, std::min(state.stream_used, used_by_puts) / 4));
  }
  const bool may_drain_space = request.purpose != CopyPurpose::kOverflow &&
                               (is_lagging || state.peer_used <= state.used / 2);
  const uint64_t required = request.size + reserve + request.extra_reserve;
  return required <= state.free &&
         (may_drain_space ? used_by_puts : state.used) + required <= state.limit;
}

// The limit of puts keeps this free after any tolerated failure. After more, the space still
// drains, and the first copy of a version precedes the further ones of others.
uint64_t GetRepairReserve(const ResourceRequest& request, const ResourceState& state) {
  if (request.purpose == CopyPurpose::kAwaitedRegeneration) return state.peer_used / 64;
  if (request.purpose == CopyPurpose::kRegeneration) return state.peer_used / 16;
  if (request.purpose == CopyPurpose::kConversion) return state.peer_used / 8;
  // A stream that is alone on the node has left more, which the others may have taken. More than
  // it has left of the limit would keep repair from what the puts of lagging names have admitted.
  const uint64_t stream_reserve =
      std::max(std::min(state.stream_used, GetStreamLimit(state.limit)) / 8,
               std::min(request.extra_reserve, state.stream_used / 5));
  return std::max({state.peer_used / 16, std::min(request.granularity, state.peer_used / 8),
                   SubtractSaturating(stream_reserve, state.used - state.stream_used)});
}

}  // namespace

// A single stream stops at 8/9 of the limit. On a node that holds few objects the remainder would
// fit none, so the stream leaves up to three of its own size, but at most a quarter of the limit.
uint64_t GetPutReserve(uint64_t granularity, uint64_t stream_used, uint64_t peer_used) {
  return std::max(peer_used / 8, std::min(3 * granularity, stream_used / 3));
}

bool IsAdmitted(const ResourceRequest& request, const ResourceState& state) {
  if (request.purpose == CopyPurpose::kRestore) {
    return request.size <= state.free && state.used + request.size <= state.limit;
  }
  if (request.purpose == CopyPurpose::kExcess) {
    // Puts would otherwise take this capacity, although the space as a whole is full.
    return state.used + request.size <= state.limit &&
           request.size + GetRepairReserve(request, state) <= state.free;
  }
  if (request.purpose == CopyPurpose::kRebalancing) {
    return static_cast<double>(state.used - state.missing + request.size) <=
               kRebalancedShare * static_cast<double>(state.limit) &&
           IsPutAdmitted(request, state);
  }
  if (!IsRepairPurpose(request.purpose)) return IsPutAdmitted(request, state);
  return request.size + GetRepairReserve(request, state) <= state.free;
}

uint64_t ReserveUsage::GetExcess(const ResourceState& state, uint64_t full_reserve) const {
  const uint64_t full_level = state.limit - std::min(full_reserve, GetMaxReserve(state.limit));
  const uint64_t put_level = SubtractSaturating(used, SubtractSaturating(max_limit, state.limit));
  return SubtractSaturating(state.used, std::max(full_level, put_level));
}

bool ReserveUsage::RecordPut(const ResourceState& state, uint64_t size) {
  const uint64_t put_level = state.used - state.excess + size;
  if (put_level <= state.limit - GetMaxReserve(state.limit)) return false;
  const uint64_t new_used = put_level + SubtractSaturating(max_limit, state.limit);
  if (new_used <= used) return false;
  *this = {std::max(max_limit, state.limit), new_used};
  return true;
}

void ReserveUsage::RecordSpaceLevel(uint64_t level, uint64_t limit, bool is_unknown) {
  const uint64_t put_level = SubtractSaturating(used, SubtractSaturating(max_limit, limit));
  if (!is_unknown && level >= std::min(put_level, limit)) return;
  *this = {};
  RecordPut({.limit = limit}, std::min(level, limit));
}

void ReserveUsage::RecordRelease(uint64_t size) {
  used = SubtractSaturating(used, size);
  if (used <= max_limit - GetMaxReserve(max_limit)) *this = {};
}

}  // namespace rostrum
