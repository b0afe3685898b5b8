// The framing of every plane except the bulk plane: a FrameHeader, then the payload.
#pragma once

#include <bit>
#include <cstdint>

#include "base/bytes.h"
#include "rostrum/status.h"

namespace rostrum {

inline constexpr uint64_t kMaxFramePayloadBytes = 64 * kMiB;

// The `type_id` of a reply. A notification has `call_id` 0.
inline constexpr uint32_t kReplyTypeId = 0;

// TCP's 16-bit checksum misses some errors, and all those of a faulty adapter that computes it.
struct FrameHeader {
  uint32_t payload_size = 0;
  uint32_t type_id = 0;
  uint64_t call_id = 0;
  uint32_t payload_checksum = 0;
  // Of the preceding fields, so that the receiver does not wait for a damaged `payload_size`.
  uint32_t header_checksum = 0;
};

static_assert(std::endian::native == std::endian::little && sizeof(FrameHeader) == 24,
              "FrameHeader is sent in its in-memory representation");

FrameHeader MakeFrameHeader(uint32_t type_id, uint64_t call_id, ByteView payload);

// Both fail with kCorruption. The first also refuses a size above kMaxFramePayloadBytes.
Status ValidateFrameHeader(const FrameHeader& header);
Status VerifyFramePayload(const FrameHeader& header, ByteView payload);

}  // namespace rostrum
