#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/checksum.h"
#include "base/hash.h"
#include "rostrum/types.h"

namespace rostrum {

// What a recipe can see of an input, besides its name and number. A version of a recreated stream
// can have the same bytes as its predecessor.
struct InputIdentity {
  uint64_t checksum = 0;
  std::optional<int64_t> step;
  RunId run = 0;
  std::string_view attributes;

  // Log entries contain it, so it must not change between builds.
  uint64_t ComputeFingerprint() const {
    uint64_t hash = ComputeChecksum(std::as_bytes(std::span(attributes)));
    for (const uint64_t value :
         {checksum, uint64_t{step.has_value()}, static_cast<uint64_t>(step.value_or(0)), run}) {
      hash = MixBits(hash + 1) ^ value;
    }
    return MixBits(hash);
  }

  // `value` is an element of InputChecksums: a fingerprint or, from an earlier build, a checksum.
  bool Matches(uint64_t value) const { return value == checksum || value == ComputeFingerprint(); }
};

inline InputIdentity GetInputIdentity(const VersionInfo& info) {
  return {info.checksum, info.step, info.run, info.attributes};
}

}  // namespace rostrum
