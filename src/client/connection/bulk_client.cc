#include "client/connection/bulk_client.h"

#include <algorithm>
#include <atomic>

#include "base/checksum.h"
#include "base/standard_descriptors.h"
#include "net/bulk_frame.h"

namespace rostrum::client {
namespace {

constexpr size_t kMaxIdleConnectionCount = 16;
// A node that answers pings is probably slow, but one connection can also fail by itself.
constexpr int kAnsweringNodeStallFactor = 10;
// In suspicion timeouts, of which each further trial of a stalled node costs one.
constexpr int kStallExpiryFactor = 25;
// How long a transfer may continue after its call's deadline, so that a small object can be read
// with a timeout of 0.
constexpr Duration kTransferMargin = kReplyMargin / 2;

Status CheckTransferDeadline(const RemoteTransfer& transfer, TimePoint deadline,
                             CallContext& call) {
  ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
  if (Clock::now() < AddTimeout(deadline, kTransferMargin)) return {};
  return MakeError(
      ErrorCode::kUnavailable,
      "the transfer of {:?}, which has {} bytes, with node {:?} had not finished at the "
      "timeout",
      transfer.object.name, transfer.object.size, transfer.node.name);
}

// Finishes an upload, and repeats the chunks that the node reports as damaged until none is left.
Status ResendDamagedChunks(BulkConnection& connection,
                           const std::function<Status(uint32_t index)>& upload_chunk,
                           const BulkConnection::StallCheck& check_stall) {
  size_t consecutive_count = 0;
  for (size_t resent_count = 0;;) {
    const Result<std::vector<uint32_t>> indexes = connection.FinishUpload(check_stall);
    if (!indexes.ok() || indexes->empty()) return indexes.status();
    consecutive_count = indexes->size() == resent_count ? consecutive_count + resent_count : 0;
    if (consecutive_count >= kMaxConsecutiveDamagedCount) {
      return MakeError(ErrorCode::kCorruption,
                       "{} consecutive chunks arrived with a wrong checksum", consecutive_count);
    }
    for (const uint32_t index : *indexes) ROSTRUM_RETURN_IF_ERROR(upload_chunk(index));
    resent_count = indexes->size();
  }
}

}  // namespace

Result<uint64_t> BulkClient::Upload(const RemoteTransfer& transfer, const ObjectMemory& source,
                                    CallContext& call) {
  const ObjectDescriptor& object = transfer.object;
  std::vector<uint64_t> checksums(object.GetChunkCount());
  // The connections take the chunks in order, which is the order of their replication.
  std::atomic<uint32_t> next_index = 0;
  const auto send_chunks = [&](uint32_t /*connection_index*/,
                               CallContext& connection_call) -> Status {
    const auto check_deadline = [&] {
      return CheckTransferDeadline(transfer, call.GetTransferDeadline(), connection_call);
    };
    Result<std::unique_ptr<BulkConnection>> connection =
        AcquireConnection(transfer, check_deadline);
    ROSTRUM_RETURN_IF_ERROR(connection);
    const BulkConnection::StallCheck check_stall =
        MakeStallCheck(transfer, call.GetTransferDeadline(), connection_call);
    Bytes staging_buffer(object.chunk_size);
    const auto upload_chunk = [&](uint32_t index) -> Status {
      ROSTRUM_RETURN_IF_ERROR(check_deadline());
      if (index >= checksums.size()) {
        return MakeError(ErrorCode::kCorruption, "the node requests chunk {} of {} chunks", index,
                         checksums.size());
      }
      const MutableByteView chunk(staging_buffer.data(), object.GetChunkLength(index));
      checksums[index] = source.ReadWithChecksum(object.GetChunkOffset(index), chunk);
      return (*connection)->UploadChunk(object, index, chunk, checksums[index], check_stall);
    };
    for (uint32_t index = next_index++; index < checksums.size(); index = next_index++) {
      ROSTRUM_RETURN_IF_ERROR(upload_chunk(index));
      call.AddProgress(object.GetChunkLength(index), object.size);
    }
    ROSTRUM_RETURN_IF_ERROR(ResendDamagedChunks(**connection, upload_chunk, check_stall));
    ReleaseConnection(transfer.node, std::move(*connection));
    return {};
  };
  const uint32_t connection_count = WorkerPool::ChooseThreadCount(object.size);
  ROSTRUM_RETURN_IF_ERROR(
      workers_.ForEachIndex(connection_count, connection_count, call, send_chunks));
  return CombineChecksums(checksums, object.chunk_size, object.size);
}

std::vector<ChunkRange> BulkClient::PlanDownload(ChunkRange chunks, uint32_t chunk_size) {
  const uint32_t chunk_count = chunks.end - chunks.begin;
  const uint32_t connection_count =
      WorkerPool::ChooseThreadCount(uint64_t{chunk_count} * chunk_size);
  std::vector<ChunkRange> ranges;
  for (uint32_t i = 0; i < connection_count; ++i) {
    ranges.push_back({chunks.begin + chunk_count * i / connection_count,
                      chunks.begin + chunk_count * (i + 1) / connection_count});
  }
  return ranges;
}

Status BulkClient::Download(const RemoteTransfer& transfer, std::vector<ChunkRange>& ranges,
                            const ObjectMemory& destination, std::span<uint64_t> checksums,
                            CallContext& call) {
  const uint32_t connection_count = std::min<size_t>(
      ranges.size(), WorkerPool::ChooseThreadCount(
                         transfer.object.GetChunkOffset(transfer.object.GetChunkCount())));
  const TimePoint start_time = Clock::now();
  Status status = workers_.ForEachIndex(ranges.size(), connection_count, call,
                                        [&](uint32_t index, CallContext& connection_call) {
                                          return DownloadRange(transfer, ranges[index], destination,
                                                               checksums, connection_call, call);
                                        });
  if (status.code() != ErrorCode::kUnavailable) return status;
  // A node that only lacks the object answers at once.
  const Duration timeout = connections_.GetSpaceAccess().suspicion_timeout;
  if (const TimePoint now = Clock::now(); now - start_time >= timeout)
    stalled_nodes_.RecordStall(transfer.node.GetId(), now + kStallExpiryFactor * timeout);
  return status;
}

// One request covers the range, so the node keeps its copy even if the version retires meanwhile.
Status BulkClient::DownloadRange(const RemoteTransfer& transfer, ChunkRange& range,
                                 const ObjectMemory& destination, std::span<uint64_t> checksums,
                                 CallContext& call, const CallContext& parent_call) {
  if (range.begin == range.end) return {};
  const ObjectDescriptor& object = transfer.object;
  const auto check_deadline = [&] {
    return CheckTransferDeadline(transfer, parent_call.GetTransferDeadline(), call);
  };
  Result<std::unique_ptr<BulkConnection>> connection = AcquireConnection(transfer, check_deadline);
  ROSTRUM_RETURN_IF_ERROR(connection);

  Bytes staging_buffer;  // For a chunk whose destination is not contiguous.
  bool is_staged = false;
  BulkConnection::ChunkReceiver receiver;
  const uint32_t index_offset =
      transfer.segment == nullptr ? 0 : transfer.segment->first_chunk_index;
  receiver.on_receive = [&] { parent_call.RecordReceive(); };
  receiver.get_buffer = [&](uint32_t index) {
    index += index_offset;
    const uint32_t length = object.GetChunkLength(index);
    const MutableByteView chunk =
        destination.FindContiguousRange(object.GetChunkOffset(index), length);
    is_staged = chunk.empty();
    if (!is_staged) return chunk;
    staging_buffer.resize(length);
    return MutableByteView(staging_buffer);
  };
  receiver.on_verified = [&](uint32_t index, uint64_t checksum) {
    index += index_offset;
    if (is_staged) destination.Write(object.GetChunkOffset(index), staging_buffer);
    checksums[index] = checksum;
    ++range.begin;
    parent_call.AddProgress(object.GetChunkLength(index), object.size);
    return range.begin == range.end ? Status() : check_deadline();
  };
  ROSTRUM_RETURN_IF_ERROR(
      (*connection)
          ->DownloadChunks(transfer.segment == nullptr ? object : transfer.segment->descriptor,
                           range.begin - index_offset, range.end - range.begin, receiver,
                           MakeStallCheck(transfer, parent_call.GetTransferDeadline(), call)));
  ReleaseConnection(transfer.node, std::move(*connection));
  return {};
}

BulkConnection::StallCheck BulkClient::MakeStallCheck(const RemoteTransfer& transfer,
                                                      TimePoint deadline, CallContext& call) {
  const Duration stall_timeout =
      connections_.GetSpaceAccess().suspicion_timeout * transfer.stall_factor;
  return [this, &transfer, &call, deadline, stall_timeout](Duration stall_time) -> Status {
    if (stall_time == Duration::zero()) return CheckTransferDeadline(transfer, deadline, call);
    ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
    // Pings tell a slow node from a silent one.
    bool is_answering = false;
    if (transfer.node.name == transfer.session.node().name) {
      transfer.session.ProcessAvailableReplies();
      is_answering = !transfer.session.HasFailed();
    }
    const bool is_silent =
        stall_time >= stall_timeout * (is_answering ? kAnsweringNodeStallFactor : 1);
    if (!is_silent && Clock::now() < deadline) return {};
    // The cause, such as a firewall's idle timeout, may have silenced the pooled connections too.
    if (is_silent) CloseIdleConnections();
    return MakeError(ErrorCode::kUnavailable,
                     "the transfer of {:?} with node {:?} made no progress for {:.2f} s",
                     transfer.object.name, transfer.node.name, ToSeconds(stall_time));
  };
}

Result<std::unique_ptr<BulkConnection>> BulkClient::AcquireConnection(
    const RemoteTransfer& transfer, const std::function<Status()>& check_deadline) {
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
  ReserveStandardDescriptors();
  return BulkConnection::Connect(transfer.node, space.token,
                                 Clock::now() + space.suspicion_timeout * transfer.stall_factor,
                                 check_deadline);
}

void BulkClient::ReleaseConnection(const NodeContact& node,
                                   std::unique_ptr<BulkConnection> connection) {
  const std::lock_guard lock(mutex_);
  idle_connections_.push_front({node, std::move(connection)});
  if (idle_connections_.size() > kMaxIdleConnectionCount) idle_connections_.pop_back();
}

bool BulkClient::IsConnected(const NodeContact& node, uint64_t size) {
  const std::lock_guard lock(mutex_);
  return std::ranges::count(idle_connections_, node, &IdleConnection::node) >=
         WorkerPool::ChooseThreadCount(size);
}

void BulkClient::CloseIdleConnections() {
  const std::lock_guard lock(mutex_);
  idle_connections_.clear();
}

}  // namespace rostrum::client
