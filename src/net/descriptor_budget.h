// Divides a node's descriptors among their uses, so that a shortage refuses new connections and
// never fails a write of the log or the flush (I12). Each use may take only the numbers from its
// own minimum up, and files take any. The kernel does the counting.
#pragma once

#include <cstdint>

#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

// From the highest priority to the lowest.
enum class DescriptorUse : uint8_t {
  kOutgoingConnection,  // Also the descriptors of an event loop.
  kHandshake,
  kIncomingBulk,
  kIncomingRpc,
  kClientSession,
};

// Raises the soft limit to the hard limit, and divides it. Call it before starting a thread: it
// also grows the descriptor table, which with several threads stalls the caller for milliseconds.
Status InitializeDescriptorBudget();

// Renumbers `descriptor` into the range of `use`. If that is full, fails with kUnavailable and
// leaves it unchanged. Always succeeds in a process without a budget. Thread-safe.
Status ChargeDescriptor(FileDescriptor& descriptor, DescriptorUse use);

// True if no descriptor is left for `use`. Thread-safe.
bool IsShortOfDescriptors(DescriptorUse use = DescriptorUse::kIncomingRpc);

}  // namespace rostrum
