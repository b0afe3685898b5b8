#pragma once

#include "net/connector.h"
#include "transfer/chunk_fetcher.h"

namespace rostrum {

// Connects to `source`, and forwards bytes between it and `reader` until either closes or stalls.
// It parses nothing and uses no arena: the reader verifies each chunk against the source's
// checksum.
Task<> ForwardDetour(TransferResources& resources, const Connector& connector, EpollLoop& loop,
                     FileDescriptor reader, NodeId source, Duration silence_timeout);

}  // namespace rostrum
