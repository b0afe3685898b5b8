#include "protocol/feature_level.h"

#include "base/errors.h"

namespace rostrum {

Status CheckFeatureLevel(std::string_view owner, uint64_t level) {
  if (level <= kFeatureLevel) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} has feature level {}, but this release supports up to {}; use the release "
                   "that last ran the space, or a later one",
                   owner, level, kFeatureLevel);
}

}  // namespace rostrum
