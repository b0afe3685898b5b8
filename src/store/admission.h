// Dynamic thresholds, as in the shared buffer of a switch: the more a stream holds on a node, the
// more capacity it has to leave free there. A stage can therefore always put its output before it
// acknowledges its input, and a full space drains (P4, I19). The same thresholds order the purposes
// for every resource: bytes, bytes on disk, and copies, each of which has the size 1.
#pragma once

#include <cstdint>
#include <vector>

#include "store/store.h"

namespace rostrum {

constexpr bool IsPutPurpose(CopyPurpose purpose) {
  return purpose == CopyPurpose::kPut || purpose == CopyPurpose::kDelivery ||
         purpose == CopyPurpose::kLaggingPut || purpose == CopyPurpose::kReplacingPut;
}

// True if the copy restores protection, and may therefore use the RepairReserve.
constexpr bool IsRepairPurpose(CopyPurpose purpose) {
  return purpose == CopyPurpose::kRepair || purpose == CopyPurpose::kLaggingRepair ||
         purpose == CopyPurpose::kRestoration || purpose == CopyPurpose::kRegeneration ||
         purpose == CopyPurpose::kAwaitedRegeneration ||
         purpose == CopyPurpose::kForcedRegeneration;
}

// Returns the capacity that must remain free after a replica of `size` bytes is admitted for a
// stream that already has `stream_bytes` on the node.
uint64_t GetRequiredReserve(CopyPurpose purpose, uint64_t size, uint64_t stream_bytes);

// What one stream holds of a resource on a node.
struct StreamShare {
  uint64_t byte_count = 0;
  uint64_t object_size = 0;  // The mean.
};

// GetRequiredReserve for a repair, less what the puts of the node's smaller streams could have
// taken from it. kRestoration can thus restore a full node in any order. On the other nodes, repair
// leaves enough for those streams to put again (I19).
uint64_t GetRepairReserve(CopyPurpose purpose, uint64_t size, uint64_t stream_bytes,
                          std::vector<StreamShare> all_streams);

}  // namespace rostrum
