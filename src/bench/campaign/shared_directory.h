#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "bench/campaign/staging_backend.h"
#include "bench/history.h"

namespace rostrum {

struct SharedDirectoryOptions {
  std::string path;                    // Empty if the run uses a space.
  uint64_t bandwidth = 1'000'000'000;  // Bytes per second, for all reads and writes together.
  Duration metadata_delay = std::chrono::milliseconds(2);  // Per open, rename, unlink and listing.
  uint32_t group_size = 1;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SharedDirectoryOptions, path, bandwidth, metadata_delay,
                                   group_size)

// Returns the space of `client` if `options.path` is empty, and otherwise a stand-in for a parallel
// filesystem: one file per version, behind a bandwidth cap that the processes of one host share.
// Files are neither synced nor checksummed. It supports what the campaign needs: a version equals
// its step, names end in a number, and group member `member_index` receives the names whose number
// is congruent to it.
std::shared_ptr<StagingBackend> CreateBackend(const Client& client,
                                              const SharedDirectoryOptions& options,
                                              uint32_t member_index);

}  // namespace rostrum
