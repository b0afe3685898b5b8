#include "client/bulk_client.h"

#include <algorithm>

#include "base/checksum.h"

namespace rostrum::client {
namespace {

constexpr size_t kMaxIdleConnectionCount = 8;
// A download checks for interruption between batches.
constexpr uint32_t kDownloadBatchChunkCount = 32;

}  // namespace

Result<uint64_t> BulkClient::Upload(const RemoteTransfer& transfer, const ObjectMemory& source,
                                    CallContext& call) {
  const ObjectDescriptor& object = transfer.object;
  Result<std::unique_ptr<BulkConnection>> connection = AcquireConnection(transfer);
  ROSTRUM_RETURN_IF_ERROR(connection);
  const BulkConnection::StallCheck check_stall = MakeStallCheck(transfer, call);

  std::vector<uint64_t> checksums;
  Bytes staging_buffer(object.chunk_size);
  for (uint32_t index = 0; index < object.GetChunkCount(); ++index) {
    ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
    const MutableByteView chunk(staging_buffer.data(), object.GetChunkLength(index));
    checksums.push_back(source.ReadWithChecksum(object.GetChunkOffset(index), chunk));
    ROSTRUM_RETURN_IF_ERROR(
        (*connection)->UploadChunk(object, index, chunk, checksums.back(), check_stall));
  }
  ROSTRUM_RETURN_IF_ERROR((*connection)->FinishUpload(check_stall));
  ReleaseConnection(transfer.node, std::move(*connection));
  return CombineChecksums(checksums, object.chunk_size, object.size);
}

Status BulkClient::Download(const RemoteTransfer& transfer, uint32_t end_index,
                            const ObjectMemory& destination, std::vector<uint64_t>& checksums,
                            CallContext& call) {
  const ObjectDescriptor& object = transfer.object;
  Result<std::unique_ptr<BulkConnection>> connection = AcquireConnection(transfer);
  ROSTRUM_RETURN_IF_ERROR(connection);
  const BulkConnection::StallCheck check_stall = MakeStallCheck(transfer, call);

  Bytes staging_buffer;  // For a chunk whose destination is not contiguous.
  bool is_staged = false;
  BulkConnection::ChunkReceiver receiver;
  receiver.get_buffer = [&](uint32_t index) {
    const uint32_t length = object.GetChunkLength(index);
    const MutableByteView chunk =
        destination.FindContiguousRange(object.GetChunkOffset(index), length);
    is_staged = chunk.empty();
    if (!is_staged) return chunk;
    staging_buffer.resize(length);
    return MutableByteView(staging_buffer);
  };
  receiver.on_verified = [&](uint32_t index, uint64_t checksum) {
    if (is_staged) destination.Write(object.GetChunkOffset(index), staging_buffer);
    checksums.push_back(checksum);
  };
  while (checksums.size() < end_index) {
    ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
    const uint32_t first_index = checksums.size();
    const uint32_t chunk_count = std::min(end_index - first_index, kDownloadBatchChunkCount);
    ROSTRUM_RETURN_IF_ERROR(
        (*connection)->DownloadChunks(object, first_index, chunk_count, receiver, check_stall));
  }
  ReleaseConnection(transfer.node, std::move(*connection));
  return {};
}

BulkConnection::StallCheck BulkClient::MakeStallCheck(const RemoteTransfer& transfer,
                                                      CallContext& call) {
  const Duration stall_timeout =
      connections_.GetSpaceAccess().suspicion_timeout * transfer.stall_factor;
  return [&transfer, &call, stall_timeout](Duration stall_time) -> Status {
    ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
    // Pings tell a slow node from a silent one.
    if (transfer.node.name == transfer.session.node().name && !call.HasExpired()) {
      transfer.session.ProcessAvailableReplies();
      if (!transfer.session.HasFailed()) return {};
    }
    if (stall_time < stall_timeout && !call.HasExpired()) return {};
    return MakeError(ErrorCode::kUnavailable,
                     "the transfer of {:?} with node {:?} made no progress for {:.2f} s",
                     transfer.object.name, transfer.node.name, ToSeconds(stall_time));
  };
}

Result<std::unique_ptr<BulkConnection>> BulkClient::AcquireConnection(
    const RemoteTransfer& transfer) {
  {
    const std::lock_guard lock(mutex_);
    const auto idle = std::ranges::find(idle_connections_, transfer.node, &IdleConnection::node);
    if (idle != idle_connections_.end()) {
      std::unique_ptr<BulkConnection> connection = std::move(idle->connection);
      idle_connections_.erase(idle);
      return connection;
    }
  }
  const SpaceAccess space = connections_.GetSpaceAccess();
  return BulkConnection::Connect(transfer.node, space.token,
                                 Clock::now() + space.suspicion_timeout * transfer.stall_factor);
}

void BulkClient::ReleaseConnection(const NodeContact& node,
                                   std::unique_ptr<BulkConnection> connection) {
  const std::lock_guard lock(mutex_);
  idle_connections_.push_front({node, std::move(connection)});
  if (idle_connections_.size() > kMaxIdleConnectionCount) idle_connections_.pop_back();
}

void BulkClient::CloseIdleConnections() {
  const std::lock_guard lock(mutex_);
  idle_connections_.clear();
}

}  // namespace rostrum::client
