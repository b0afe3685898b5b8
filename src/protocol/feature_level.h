// The feature level versions a space's stored data as a whole (I17); see docs/upgrading.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "rostrum/status.h"

namespace rostrum {

// Raise it in each release that stores anything which the previous release must not skip.
inline constexpr uint32_t kFeatureLevel = 5;

// Fails with kInvalidArgument if `level`, which `owner` has, exceeds kFeatureLevel.
Status CheckFeatureLevel(std::string_view owner, uint64_t level);

}  // namespace rostrum
