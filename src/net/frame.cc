#include "net/frame.h"

#include <cstddef>

#include "base/checksum.h"
#include "base/errors.h"

namespace rostrum {
namespace {

uint32_t ComputeFrameChecksum(ByteView bytes) {
  return static_cast<uint32_t>(ComputeChecksum(bytes));
}

uint32_t ComputeHeaderChecksum(const FrameHeader& header) {
  return ComputeFrameChecksum(
      std::as_bytes(std::span(&header, 1)).first(offsetof(FrameHeader, header_checksum)));
}

}  // namespace

FrameHeader MakeFrameHeader(uint32_t type_id, uint64_t call_id, ByteView payload) {
  FrameHeader header{static_cast<uint32_t>(payload.size()), type_id, call_id,
                     ComputeFrameChecksum(payload)};
  header.header_checksum = ComputeHeaderChecksum(header);
  return header;
}

Status ValidateFrameHeader(const FrameHeader& header) {
  if (header.header_checksum != ComputeHeaderChecksum(header)) {
    return {ErrorCode::kCorruption, "a frame's header fails its checksum"};
  }
  if (header.payload_size <= kMaxFramePayloadBytes) return {};
  return MakeError(ErrorCode::kCorruption, "frame payload_size {} exceeds the limit of {} bytes",
                   header.payload_size, kMaxFramePayloadBytes);
}

Status VerifyFramePayload(const FrameHeader& header, ByteView payload) {
  if (header.payload_checksum == ComputeFrameChecksum(payload)) return {};
  return MakeError(ErrorCode::kCorruption, "a frame's payload of {} bytes fails its checksum",
                   payload.size());
}

}  // namespace rostrum
