// The framing of the bulk plane (docs/formats/wire.md): a BulkHeader, then the payload. The side
// that connected sends requests, which the other side answers in order.
#pragma once

#include <cstdint>

#include "net/traffic_class.h"
#include "protocol/records.h"

namespace rostrum {

inline constexpr uint32_t kMaxBulkErrorBytes = 2048;
// A transfer fails after this many damaged chunks in a row. Until then, each one is sent again.
inline constexpr uint32_t kMaxConsecutiveDamagedCount = 16;

enum class BulkFrameType : uint16_t {
  // Requests.
  kReadChunks = 1,  // Answered with `chunk_count` kChunk frames, or fewer and then kStatus.
  kEndReads = 2,  // Not answered. Until then the node keeps the copy readable, even if it retires.
  kWriteChunk = 3,    // Not answered.
  kFinishWrites = 4,  // Answered with kStatus: the first error of the writes since the last one.
  // Replies.
  kChunk = 5,
  kStatus = 6,     // The payload is an encoded Status.
  kKeepalive = 7,  // The node is alive, and waits for a chunk or for its disk.
  // Requests that are not answered.
  kChunksReceived = 8,  // The reader has every requested chunk, and may request more later.
  // The payload is a NodeId. From here on, the node forwards all bytes to and from that node.
  kOpenDetour = 9,
  // Precedes the reply to kFinishWrites, once for each chunk that had a wrong checksum.
  kDamagedChunk = 10,
};

// The bits of BulkHeader::read_flags.
inline constexpr uint8_t kRequiresCompleteCopyFlag = 1;
inline constexpr uint8_t kLimitedByReaderFlag = 2;  // See ChunkBatch::is_limited_by_reader.

struct BulkHeader {
  BulkFrameType type{};
  TrafficClass traffic_class = TrafficClass::kForeground;
  uint8_t read_flags = 0;
  uint32_t payload_size = 0;
  ObjectId object;
  uint32_t chunk_index = 0;
  uint32_t chunk_count = 0;
  uint64_t checksum = 0;         // Of the payload of a chunk or a status.
  uint64_t header_checksum = 0;  // Of the fields above.
};

// Returns `header` as it is sent.
BulkHeader AddHeaderChecksum(BulkHeader header);
// Checks `header_checksum`, the type, and the limit that the type sets on `payload_size`.
Status ValidateBulkHeader(const BulkHeader& header);
// Checks that the payload of `header` is exactly chunk `index` of `object`.
Status ValidateChunkHeader(const BulkHeader& header, const ObjectDescriptor& object,
                           uint32_t index);
Status VerifyChunkChecksum(const BulkHeader& header, uint64_t payload_checksum);

Bytes EncodeBulkStatus(const Status& status);
// Returns kCorruption unless `payload` has the `checksum` of its header.
Status DecodeBulkStatus(ByteView payload, uint64_t checksum);

}  // namespace rostrum
