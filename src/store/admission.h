// Dynamic thresholds, as in the shared buffer of a switch: the more a stream holds on a node, the
// more capacity it has to leave free there. A stage can therefore always put its output before it
// acknowledges its input, and a full space drains (P4).
#pragma once

#include <cstdint>

#include "store/store.h"

namespace rostrum {

// Returns the capacity that must remain free after a replica of `size` bytes is admitted for a
// stream that already has `stream_bytes` on the node.
uint64_t GetRequiredReserve(CopyPurpose purpose, uint64_t size, uint64_t stream_bytes);

}  // namespace rostrum
