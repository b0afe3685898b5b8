#include "client/connection/bulk_connection.h"

#include "base/checksum.h"
#include "base/errors.h"
#include "net/blocking_connect.h"
#include "net/blocking_io.h"
#include "net/bulk_frame.h"

namespace rostrum {
namespace {

class TcpBulkConnection : public BulkConnection {
 public:
  explicit TcpBulkConnection(FileDescriptor socket) : socket_(std::move(socket)) {}

  Status UploadChunk(const ObjectDescriptor& object, uint32_t index, ByteView data,
                     uint64_t checksum, const StallCheck& check_stall) override {
    const BulkHeader header{.type = BulkFrameType::kWriteChunk,
                            .payload_size = static_cast<uint32_t>(data.size()),
                            .object = object.id,
                            .chunk_index = index,
                            .checksum = checksum};
    return SendFrame(header, data, check_stall);
  }

  Result<std::vector<uint32_t>> FinishUpload(const StallCheck& check_stall) override {
    const BulkHeader request{.type = BulkFrameType::kFinishWrites};
    ROSTRUM_RETURN_IF_ERROR(SendFrame(request, {}, check_stall));
    std::vector<uint32_t> damaged_indexes;
    while (true) {
      const Result<BulkHeader> header = ReceiveReply(check_stall);
      ROSTRUM_RETURN_IF_ERROR(header);
      if (header->type == BulkFrameType::kStatus) return damaged_indexes;
      if (header->type != BulkFrameType::kDamagedChunk) {
        return MakeError(ErrorCode::kCorruption,
                         "a bulk frame of type {} does not answer an upload",
                         ToInteger(header->type));
      }
      damaged_indexes.push_back(header->chunk_index);
    }
  }

  Status DownloadChunks(const ObjectDescriptor& object, uint32_t first_index, uint32_t chunk_count,
                        const ChunkReceiver& receiver, const StallCheck& check_stall) override {
    const BulkHeader request{.type = BulkFrameType::kReadChunks,
                             .object = object.id,
                             .chunk_index = first_index,
                             .chunk_count = chunk_count};
    ROSTRUM_RETURN_IF_ERROR(SendFrame(request, {}, check_stall));
    for (uint32_t index = first_index; index < first_index + chunk_count; ++index) {
      const Result<BulkHeader> header = ReceiveReply(check_stall);
      ROSTRUM_RETURN_IF_ERROR(header);
      ROSTRUM_RETURN_IF_ERROR(ValidateChunkHeader(*header, object, index));
      const MutableByteView buffer = receiver.get_buffer(index);
      ROSTRUM_RETURN_IF_ERROR(ReceiveBlocking(socket_, buffer, check_stall, receiver.on_receive));
      ROSTRUM_RETURN_IF_ERROR(VerifyChunkChecksum(*header, ComputeChecksum(buffer)));
      ROSTRUM_RETURN_IF_ERROR(receiver.on_verified(index, header->checksum));
    }
    return SendFrame({.type = BulkFrameType::kEndReads}, {}, check_stall);
  }

 private:
  Status SendFrame(BulkHeader header, ByteView payload, const StallCheck& check_stall) {
    header = AddHeaderChecksum(header);
    return SendBlocking(socket_, {ViewBytes(header), payload}, check_stall);
  }

  // Skips keepalive frames, and returns the error that a kStatus frame carries.
  Result<BulkHeader> ReceiveReply(const StallCheck& check_stall) {
    BulkHeader header;
    do {
      ROSTRUM_RETURN_IF_ERROR(ReceiveBlocking(socket_, ViewMutableBytes(header), check_stall));
      ROSTRUM_RETURN_IF_ERROR(ValidateBulkHeader(header));
      if (header.type == BulkFrameType::kKeepalive) ROSTRUM_RETURN_IF_ERROR(check_stall({}));
    } while (header.type == BulkFrameType::kKeepalive);
    if (header.type == BulkFrameType::kStatus) {
      Bytes payload(header.payload_size);
      ROSTRUM_RETURN_IF_ERROR(ReceiveBlocking(socket_, payload, check_stall));
      ROSTRUM_RETURN_IF_ERROR(DecodeBulkStatus(payload, header.checksum));
    }
    return header;
  }

  FileDescriptor socket_;
};

}  // namespace

Result<std::unique_ptr<BulkConnection>> BulkConnection::Connect(
    const NodeContact& node, const SpaceToken& token, TimePoint deadline,
    const std::function<Status()>& check_interruption) {
  Result<FileDescriptor> socket =
      ConnectTcp(node, Plane::kBulk, token, deadline, check_interruption);
  ROSTRUM_RETURN_IF_ERROR(socket);
  return {std::make_unique<TcpBulkConnection>(std::move(*socket))};
}

}  // namespace rostrum
