#pragma once

#include <functional>
#include <span>
#include <string>

#include "archive/archive_options.h"
#include "base/ids.h"

namespace rostrum {

// A version that a cut has pinned.
struct CutVersion {
  std::string name;
  Version version = 0;
  ObjectId object;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

// Reads `versions`, about in order, and passes each to `consume` with its index, on several
// threads. Fails with kRetired if one has gone, so that only another cut can succeed.
Status ReadCutVersions(Client& client, std::span<const CutVersion> versions,
                       const ArchiveOptions& options,
                       const std::function<Status(size_t, const Object&)>& consume);

}  // namespace rostrum
