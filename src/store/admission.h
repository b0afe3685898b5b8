// The rule that admits a replica. It is the same for each resource of a node: bytes, bytes on disk,
// and copies.
//
// Puts stop at a fixed limit, above which only repair goes. Below it the thresholds are dynamic, as
// in the shared buffer of a switch: the more a stream holds, the more it has to leave free. A stage
// can therefore put its output before it acknowledges its input, and a full space drains (P4, I19).
#pragma once

#include <cstdint>
#include <optional>

#include "store/store.h"

namespace rostrum {

// True if the copy belongs to a client's put.
constexpr bool IsPutPurpose(CopyPurpose purpose) {
  return purpose == CopyPurpose::kPut || purpose == CopyPurpose::kDelivery ||
         purpose == CopyPurpose::kLaggingPut || purpose == CopyPurpose::kLateStepPut;
}

// True if the copy restores protection, and may therefore exceed the limit of puts.
constexpr bool IsRepairPurpose(CopyPurpose purpose) {
  return purpose == CopyPurpose::kRepair || purpose == CopyPurpose::kRegeneration ||
         purpose == CopyPurpose::kAwaitedRegeneration || purpose == CopyPurpose::kConversion;
}

// Replicas move from nodes above this share of their limits to nodes that stay below it. It is
// below the level at which puts stop, so a replica does not move back.
inline constexpr double kRebalancedShare = 0.75;

// One resource of a node, as a replica of one stream finds it.
struct ResourceState {
  uint64_t limit = 0;    // Of puts. See protocol/usable_capacity.h.
  uint64_t used = 0;     // Includes the replicas that versions with lineage lack.
  uint64_t missing = 0;  // The part of `used` that the node does not hold. See UsageFloor.
  uint64_t excess = 0;   // The part of `used` that does not count against the next stage's reserve.
  uint64_t free = 0;     // What the node can still store, regardless of `limit`.
  uint64_t stream_used = 0;
  // The sum over all streams, each up to `stream_used`. Streams of similar size would otherwise all
  // count the same free part as their reserve.
  uint64_t peer_used = 0;
};

struct ResourceRequest {
  CopyPurpose purpose = CopyPurpose::kPut;
  uint64_t size = 0;
  uint64_t granularity = 0;  // A smaller free part fits no further object of the stream.
  std::optional<uint64_t> replaced_size;  // See CopyOptions.
  uint64_t extra_reserve = 0;             // What other names or streams are known to need.
};

// Returns the *next stage's reserve*: what a put has to leave free, so that a consumer of its
// stream can still put an output.
uint64_t GetPutReserve(uint64_t granularity, uint64_t stream_used, uint64_t peer_used);

// True if the replica fits. A put has to leave its reserve below `state.limit`, less so if it helps
// the space to drain. A repair may exceed that limit, and use most of `state.free`.
bool IsAdmitted(const ResourceRequest& request, const ResourceState& state);

// How far puts have filled a resource, once that is above three quarters of their limit. Only a put
// raises it, and only a retirement lowers it. Repair, a restart or a lower limit therefore neither
// takes the next stage's reserve nor renews it. The node stores it; see ReserveUsageFile.
struct ReserveUsage {
  // Returns ResourceState::excess. `full_reserve` is what a stream that fills the node leaves of
  // `state.limit`.
  uint64_t GetExcess(const ResourceState& state, uint64_t full_reserve) const;
  // `state` precedes the put. Returns false if nothing changes.
  bool RecordPut(const ResourceState& state, uint64_t size);
  void RecordRelease(uint64_t size);
  // The space's versions would fill an average node to `level`. A failure raises that too, so it
  // replaces a lower usage only if `is_unknown`.
  void RecordSpaceLevel(uint64_t level, uint64_t limit, bool is_unknown);

  bool operator==(const ReserveUsage&) const = default;

  uint64_t max_limit = 0;  // A lower limit leaves as much to puts as this one.
  uint64_t used = 0;
};

}  // namespace rostrum
