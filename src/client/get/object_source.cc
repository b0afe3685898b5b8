#include "client/get/object_source.h"

#include <algorithm>

#include "base/checksum.h"
#include "client/get/segment_download.h"

namespace rostrum::client {
namespace {

// Sets the elements of `checksums` that `chunks` index, and returns the number of bytes.
uint64_t CopyChunkRange(const ObjectDescriptor& object, ChunkRange chunks,
                        const ObjectMemory& source, const ObjectMemory& destination,
                        std::span<uint64_t> checksums) {
  const uint64_t range_offset = object.GetChunkOffset(chunks.begin);
  const uint64_t size = std::min(object.GetChunkOffset(chunks.end), object.size) - range_offset;
  ByteView written_range;
  if (size > object.chunk_size) {
    written_range = source.FindContiguousRange(range_offset, size);
    if (!written_range.empty()) destination.Write(range_offset, written_range);
  }
  for (uint32_t index = chunks.begin; index < chunks.end; ++index) {
    const uint64_t offset = object.GetChunkOffset(index);
    const ByteView chunk = source.FindContiguousRange(offset, object.GetChunkLength(index));
    const MutableByteView target = destination.FindContiguousRange(offset, chunk.size());
    if (written_range.empty() && !target.empty()) {
      checksums[index] = CopyWithChecksum(chunk, target, ChooseStoreMode(object.size));
    } else {
      checksums[index] = ComputeChecksum(chunk);
      if (written_range.empty()) destination.Write(offset, chunk);
    }
  }
  return size;
}

}  // namespace

Result<ObjectSource> ObjectSource::Open(Session& session, const ReceivedObject& reply,
                                        uint32_t attempt_number, CallContext& call) {
  const session::ObjectReply& message = reply.message;
  ROSTRUM_RETURN_IF_ERROR(ValidateDescriptor(message.object));
  ObjectSource source(session, reply, attempt_number, call);
  if (const auto* bytes = std::get_if<Bytes>(&message.location)) {
    if (bytes->size() != message.object.size) {
      return Status(ErrorCode::kUnavailable, "the reply's bytes differ from the object's size");
    }
    source.memory_ = ObjectMemory(*bytes);
  } else if (std::holds_alternative<session::SharedLocation>(message.location)) {
    Result<ObjectMemory> memory = GetSharedMemory(reply, ArenaAccess::kReadOnly);
    ROSTRUM_RETURN_IF_ERROR(memory);
    source.memory_ = std::move(*memory);
  }
  if (source.memory_) source.source_nodes_.push_back(reply.connection->node().GetId());
  return source;
}

Result<Bytes> ObjectSource::ReadPrefix(uint64_t size) {
  const ObjectDescriptor& object = reply_.message.object;
  Bytes prefix(std::min(size, object.size));
  if (memory_) {
    memory_->ReadWithChecksum(0, prefix);
  } else {
    const uint32_t chunk_count = DivideRoundingUp(prefix.size(), object.chunk_size);
    ROSTRUM_RETURN_IF_ERROR(DownloadChunks({0, chunk_count}, ObjectMemory(prefix)));
  }
  return prefix;
}

Status ObjectSource::ReadAndVerify(const ObjectMemory& destination) {
  const ObjectDescriptor& object = reply_.message.object;
  const Result<std::vector<uint64_t>> checksums =
      memory_ ? CopyChunks(*memory_, destination)
              : DownloadChunks({0, object.GetChunkCount()}, destination);
  ROSTRUM_RETURN_IF_ERROR(checksums);
  return VerifyChecksums(*checksums);
}

Status ObjectSource::ReadSelection(const BoxCopy& copy) {
  const session::ObjectReply& message = reply_.message;
  ROSTRUM_RETURN_IF_ERROR(copy.selection.Validate(message.object.size));
  if (const auto* bytes = std::get_if<Bytes>(&message.location)) {
    ROSTRUM_RETURN_IF_ERROR(ReadAndVerify({}));
    Bytes selected_bytes(copy.selection.GetSize());
    copy.selection.GatherBytes(0, *bytes, 0, selected_bytes);
    copy.destination.Write(0, selected_bytes);
    return {};
  }
  const auto* location = std::get_if<session::RemoteLocation>(&message.location);
  if (location == nullptr) return {ErrorCode::kUnavailable, "the reply names no holder"};
  SelectionTarget target{message.object.id, message.object.size, message.info.checksum, {}, copy};
  for (const NodeContact& node : location->nodes) target.holders.push_back(node.GetId());
  const auto statuses = ReadSelections(session_, {&target, 1}, location->nodes, call_);
  ROSTRUM_RETURN_IF_ERROR(statuses);
  if (statuses->front().ok()) return {};
  return MakeError(ErrorCode::kUnavailable, "cannot read a part of version {} of {:?}: {}",
                   message.info.version, message.info.name, statuses->front().message());
}

Status ObjectSource::VerifyChecksums(std::span<const uint64_t> checksums) {
  const ObjectDescriptor& object = reply_.message.object;
  const uint64_t checksum = CombineChecksums(checksums, object.chunk_size, object.size);
  const VersionInfo& info = reply_.message.info;
  if (checksum == info.checksum) return {};
  for (const NodeId node : source_nodes_) ROSTRUM_RETURN_IF_ERROR(ReportCorruption(node));
  return MakeError(ErrorCode::kUnavailable,
                   "a copy of version {} of {:?} has checksum {:016x}; expected {:016x}",
                   info.version, info.name, checksum, info.checksum);
}

Result<std::vector<uint64_t>> ObjectSource::CopyChunks(const ObjectMemory& source,
                                                       const ObjectMemory& destination) {
  const ObjectDescriptor& object = reply_.message.object;
  std::vector<uint64_t> checksums;
  if (destination.IsEmpty()) checksums = reply_.known_checksums;
  const uint32_t first_index = checksums.size();
  checksums.resize(object.GetChunkCount());
  const uint32_t batch_size = destination.GetEfficientChunkCount(object);
  const auto copy_batch = [&](uint32_t batch_index, CallContext& /*call*/) {
    const uint32_t begin = first_index + batch_index * batch_size;
    const ChunkRange batch{begin, std::min(begin + batch_size, object.GetChunkCount())};
    call_.AddProgress(CopyChunkRange(object, batch, source, destination, checksums), object.size);
    return Status();
  };
  const uint64_t chunk_count = checksums.size() - first_index;
  ROSTRUM_RETURN_IF_ERROR(session_.workers->ForEachIndex(
      DivideRoundingUp(chunk_count, batch_size),
      WorkerPool::ChooseThreadCount(chunk_count * object.chunk_size), call_, copy_batch));
  return checksums;
}

Result<std::vector<uint64_t>> ObjectSource::DownloadChunks(ChunkRange chunks,
                                                           const ObjectMemory& destination) {
  const ObjectDescriptor& object = reply_.message.object;
  std::vector<uint64_t> checksums(object.GetChunkCount());
  Result<std::vector<ChunkRange>> ranges =
      chunks == ChunkRange{0, object.GetChunkCount()} && object.size >= kMinRelayedBytes
          ? DownloadSegments(session_, reply_, attempt_number_, destination, checksums, call_)
          : BulkClient::PlanDownload(chunks, object.chunk_size);
  ROSTRUM_RETURN_IF_ERROR(ranges);
  // The next attempt would discard the chunks, so the holders are tried until a round brings none.
  for (uint32_t stall_factor = attempt_number_;; ++stall_factor) {
    const std::vector<ChunkRange> previous_ranges = *ranges;
    const Status status = DownloadFromHolders(*ranges, destination, checksums, stall_factor);
    if (status.ok()) return checksums;
    if (status.code() == ErrorCode::kCancelled) return status;
    if (*ranges == previous_ranges || Clock::now() >= call_.GetTransferDeadline()) {
      return MakeError(ErrorCode::kUnavailable, "cannot download {:?}: {}", object.name,
                       status.message());
    }
  }
}

Status ObjectSource::DownloadFromHolders(std::vector<ChunkRange>& ranges,
                                         const ObjectMemory& destination,
                                         std::span<uint64_t> checksums, uint32_t stall_factor) {
  Status status(ErrorCode::kUnavailable, "the reply names no node");
  const auto& location = std::get<session::RemoteLocation>(reply_.message.location);
  for (const NodeContact& node : session_.bulk_client.OrderHolders(location.nodes)) {
    const std::vector<ChunkRange> previous_ranges = ranges;
    status = session_.bulk_client.Download(
        {reply_.message.object, node, *reply_.connection, stall_factor}, ranges, destination,
        checksums, call_);
    if (ranges != previous_ranges) source_nodes_.push_back(node.GetId());
    if (status.ok() || status.code() == ErrorCode::kCancelled) break;
    if (status.code() == ErrorCode::kCorruption) {
      ROSTRUM_RETURN_IF_ERROR(ReportCorruption(node.GetId()));
    }
  }
  return status;
}

Status ObjectSource::ReportCorruption(NodeId source) {
  const session::ReportCorruptionRequest request{reply_.message.object.id, source};
  const auto reply = CallNode(reply_.connection, request, call_);
  // If the report is lost, the next attempt reads the same copy and reports it again.
  return reply.code() == ErrorCode::kCancelled ? reply.status() : Status();
}

std::optional<MemoryRegion> ObjectSource::MapView() const {
  const auto* location = std::get_if<session::SharedLocation>(&reply_.message.location);
  if (location == nullptr || !memory_) return std::nullopt;
  const uint64_t size = reply_.message.object.size;
  const Pin& pin = reply_.pins.at(location->pin);
  if (const MutableByteView bytes = memory_->FindContiguousRange(0, size); !bytes.empty()) {
    return MemoryRegion{bytes, memory_->owner()};
  }
  // At the process's limit of mappings, the caller gets a copy.
  const Result<MemoryRegion> region = ReserveAddressSpace(size);
  if (!region.ok()) return std::nullopt;
  const ArenaMapping& arena = *reply_.connection->arena();
  if (!arena.MapExtents(location->extents, ArenaAccess::kReadOnly, region->bytes).ok()) {
    return std::nullopt;
  }
  return MemoryRegion{region->bytes, std::make_shared<std::pair<Pin, MemoryRegion>>(pin, *region)};
}

}  // namespace rostrum::client
