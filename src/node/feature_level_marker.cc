#include "node/feature_level_marker.h"

#include <fcntl.h>

#include <string_view>
#include <vector>

#include "base/errors.h"
#include "base/file.h"
#include "protocol/feature_level.h"
#include "raft/record_file.h"

namespace rostrum {

// The level is in the name of an empty file, which no torn write or bad sector can change.
Status RaiseFeatureLevelMarker(const std::filesystem::path& directory) {
  constexpr std::string_view kPrefix = "feature-level-";
  const Result<std::vector<uint64_t>> levels = raft::ListNumberedFiles(directory, kPrefix);
  ROSTRUM_RETURN_IF_ERROR(levels);
  if (!levels->empty() && levels->back() >= kFeatureLevel) {
    return CheckFeatureLevel(directory.native(), levels->back());
  }
  ROSTRUM_RETURN_IF_ERROR(
      OpenFile(directory / fmt::format("{}{}", kPrefix, kFeatureLevel), O_WRONLY | O_CREAT));
  return SyncDirectory(directory);
}

}  // namespace rostrum
