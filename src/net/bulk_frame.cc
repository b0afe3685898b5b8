#include "net/bulk_frame.h"

#include <cstddef>
#include <optional>
#include <type_traits>

#include "base/checksum.h"
#include "base/errors.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

std::optional<uint64_t> GetPayloadLimit(BulkFrameType type) {
  switch (type) {
    case BulkFrameType::kWriteChunk:
    case BulkFrameType::kChunk:
      return kMaxChunkBytes;
    case BulkFrameType::kStatus:
      return kMaxBulkErrorBytes;
    case BulkFrameType::kReadChunks:
    case BulkFrameType::kEndReads:
    case BulkFrameType::kFinishWrites:
    case BulkFrameType::kKeepalive:
    case BulkFrameType::kChunksReceived:
    case BulkFrameType::kDamagedChunk:
      return 0;
    case BulkFrameType::kOpenDetour:
      return sizeof(NodeId);
  }
  return std::nullopt;
}

uint64_t ComputeHeaderChecksum(const BulkHeader& header) {
  static_assert(std::has_unique_object_representations_v<BulkHeader>);
  return ComputeChecksum(
      std::as_bytes(std::span(&header, 1)).first(offsetof(BulkHeader, header_checksum)));
}

}  // namespace

BulkHeader AddHeaderChecksum(BulkHeader header) {
  header.header_checksum = ComputeHeaderChecksum(header);
  return header;
}

Status ValidateBulkHeader(const BulkHeader& header) {
  if (header.header_checksum != ComputeHeaderChecksum(header))
    return {ErrorCode::kCorruption, "the header of a bulk frame has a wrong checksum"};
  const std::optional<uint64_t> limit = GetPayloadLimit(header.type);
  if (limit && header.payload_size <= *limit) return {};
  return MakeError(ErrorCode::kCorruption, "invalid bulk frame of type {} with payload_size {}",
                   ToInteger(header.type), header.payload_size);
}

Status ValidateChunkHeader(const BulkHeader& header, const ObjectDescriptor& object,
                           uint32_t index) {
  if (GetPayloadLimit(header.type) == kMaxChunkBytes && header.object == object.id &&
      header.chunk_index == index && index < object.GetChunkCount() &&
      header.payload_size == object.GetChunkLength(index)) {
    return {};
  }
  return MakeError(ErrorCode::kCorruption,
                   "bulk frame with chunk_index {} and payload_size {} is not chunk {} of {:?}",
                   header.chunk_index, header.payload_size, index, object.name);
}

Status VerifyChunkChecksum(const BulkHeader& header, uint64_t payload_checksum) {
  if (payload_checksum == header.checksum) return {};
  return MakeError(ErrorCode::kCorruption, "chunk {} has checksum {:016x}, expected {:016x}",
                   header.chunk_index, payload_checksum, header.checksum);
}

Bytes EncodeBulkStatus(const Status& status) {
  return Encode(Status(status.code(), status.message().substr(0, kMaxBulkErrorBytes / 2)));
}

Status DecodeBulkStatus(ByteView payload, uint64_t checksum) {
  if (ComputeChecksum(payload) != checksum)
    return {ErrorCode::kCorruption, "the payload of a status frame has a wrong checksum"};
  Decoder decoder(payload);
  auto status = decoder.ReadValue<Status>();
  ROSTRUM_RETURN_IF_ERROR(decoder.Finish());
  return status;
}

}  // namespace rostrum
