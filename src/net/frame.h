// The framing of every plane except the bulk plane: a FrameHeader, then the payload.
#pragma once

#include <bit>
#include <cstdint>

#include "base/bytes.h"

namespace rostrum {

inline constexpr uint64_t kMaxFramePayloadBytes = 64 * kMiB;

// The `type_id` of a reply. A notification has `call_id` 0.
inline constexpr uint32_t kReplyTypeId = 0;

struct FrameHeader {
  uint32_t payload_size = 0;
  uint32_t type_id = 0;
  uint64_t call_id = 0;
};

static_assert(std::endian::native == std::endian::little && sizeof(FrameHeader) == 16,
              "FrameHeader is sent in its in-memory representation");

}  // namespace rostrum
