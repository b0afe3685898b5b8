// The limits of the operating system that this process has run into, for `rostrum status` (I15).
// Thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace rostrum {

enum class Resource : uint8_t { kDescriptors, kThreads, kEpollWatches, kPacketSize };

// `description` follows the node's name in a sentence, and names the limit.
void RecordShortage(Resource resource, std::string description);
// Returns the latest description for each resource that was short in the last 30 s.
std::vector<std::string> ListRecentShortages();

}  // namespace rostrum
