// Sends a byte string of any size in messages that fit in a frame.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"

namespace rostrum {

inline constexpr size_t kMaxFragmentBytes = kMiB;

struct Fragment {
  Bytes data;
  bool has_more = false;  // The next fragment continues the same byte string.
};

// Returns the first fragment of `remaining_data`, and removes it there.
inline Fragment ConsumeFragment(ByteView& remaining_data) {
  const ByteView data = remaining_data.first(std::min(remaining_data.size(), kMaxFragmentBytes));
  remaining_data = remaining_data.subspan(data.size());
  return {CopyBytes(data), !remaining_data.empty()};
}

}  // namespace rostrum
