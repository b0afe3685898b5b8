#include "client/put/put_reservation.h"

#include "base/checksum.h"
#include "base/tuning.h"
#include "client/memory/resident_mapping.h"

namespace rostrum::client {

namespace {

// A thread writes a batch and then announces it. Each notice wakes two threads of the node, but the
// first one should not delay the transfer.
uint32_t ChooseBatchChunkCount(const ObjectDescriptor& object, const ObjectMemory& source) {
  static const uint64_t kMaxBatchBytes = GetTuningValue("ROSTRUM_BATCH_BYTES", 4 * kMiB);
  return std::max<uint64_t>(std::min(kMaxBatchBytes, object.size / 32) / object.chunk_size,
                            source.GetEfficientChunkCount(object));
}

// Copies the chunks from `first_index` up to `end_index`, and returns their checksums.
std::vector<uint64_t> WriteChunks(const ObjectDescriptor& object, uint32_t first_index,
                                  uint32_t end_index, const ObjectMemory& source,
                                  const ObjectMemory& destination) {
  const auto find_chunk = [&](uint32_t index) {
    return destination.FindContiguousRange(object.GetChunkOffset(index),
                                           object.GetChunkLength(index));
  };
  if (object.size > kMaxPopulatedBytes) {
    for (uint32_t index = first_index; index < end_index; ++index)
      PopulateSharedPages(find_chunk(index));
  }
  MutableByteView batch;
  if (source.GetEfficientChunkCount(object) > 1) {
    const uint64_t offset = object.GetChunkOffset(first_index);
    batch = destination.FindContiguousRange(
        offset, std::min(object.GetChunkOffset(end_index), object.size) - offset);
    source.Read(offset, batch);
  }
  std::vector<uint64_t> checksums;
  for (uint32_t index = first_index; index < end_index; ++index) {
    const uint64_t offset = object.GetChunkOffset(index);
    const MutableByteView chunk = find_chunk(index);
    const bool is_written =
        !batch.empty() || source.FindContiguousRange(offset, chunk.size()).data() == chunk.data();
    checksums.push_back(is_written
                            ? ComputeChecksum(chunk)
                            : source.ReadWithChecksum(offset, chunk, ChooseStoreMode(object.size)));
  }
  return checksums;
}

}  // namespace

struct PutReservation::AbortGuard {
  ~AbortGuard() { Abort(); }

  void Abort() {
    if (const auto target = std::exchange(connection, {}).lock()) {
      target->Send(session::AbortPutNotice{put, has_upload_failed});
    }
  }

  PutId put;
  bool has_upload_failed = false;
  std::weak_ptr<Connection> connection;  // Empty once the attempt has ended.
};

Result<PutReservation> PutReservation::Request(const std::shared_ptr<Connection>& connection,
                                               const session::BeginPutRequest& request) {
  auto abort_guard = std::make_shared<AbortGuard>();
  abort_guard->put = request.header.id;
  abort_guard->connection = connection;
  auto pending = PendingReply<session::BeginPutReply>::Start(connection, request);
  ROSTRUM_RETURN_IF_ERROR(pending);
  return PutReservation(std::move(abort_guard), std::move(*pending));
}

bool PutReservation::IsPending(TimePoint deadline) const {
  connection()->ProcessAvailableReplies();
  return pending_.CheckProgress(deadline).ok() && !pending_.HasReply();
}

void PutReservation::Abort() { abort_guard_->Abort(); }

void PutReservation::MarkClosed() { abort_guard_->connection.reset(); }

Status PutReservation::Wait(CallContext& call) {
  ROSTRUM_RETURN_IF_ERROR(pending_.Wait(call));
  Result<Received<session::BeginPutReply>> reply = pending_.TakeReply();
  ROSTRUM_RETURN_IF_ERROR(reply);
  reply_.is_decided = reply->message.is_decided;
  if (reply_.is_decided) return {};
  if (reply->message.needs_heartbeats) reply->connection->StartHeartbeats();
  ROSTRUM_RETURN_IF_ERROR(ValidateDescriptor(reply->message.object));
  if (std::holds_alternative<session::SharedLocation>(reply->message.location)) {
    Result<ObjectMemory> memory = GetSharedMemory(*reply, ArenaAccess::kReadWrite);
    ROSTRUM_RETURN_IF_ERROR(memory);
    shared_memory_ = std::move(*memory);
  }
  reply_ = std::move(reply->message);
  return {};
}

const std::vector<Extent>& PutReservation::GetExtents() const {
  return std::get<session::SharedLocation>(reply_.location).extents;
}

Result<uint64_t> PutReservation::WriteObject(const ObjectMemory& source, Session& session,
                                             uint32_t attempt_number, CallContext& call) {
  if (shared_memory_) return WriteSharedMemory(source, *shared_memory_, *session.workers, call);
  const auto* remote = std::get_if<session::RemoteLocation>(&reply_.location);
  if (remote == nullptr || remote->nodes.empty()) {
    return Status(ErrorCode::kUnavailable, "the reply to BeginPut names no location");
  }
  Result<uint64_t> checksum = session.bulk_client.Upload(
      {reply_.object, remote->nodes.front(), *connection(), attempt_number}, source, call);
  if (checksum.ok() || checksum.code() == ErrorCode::kCancelled) return checksum;
  abort_guard_->has_upload_failed = !call.HasExpired();
  return MakeError(ErrorCode::kUnavailable, "cannot upload {:?} to node {:?}: {}",
                   reply_.object.name, remote->nodes.front().name, checksum.status().message());
}

Result<uint64_t> PutReservation::WriteSharedMemory(const ObjectMemory& source,
                                                   const ObjectMemory& destination,
                                                   WorkerPool& workers, CallContext& call) {
  const ObjectDescriptor& object = reply_.object;
  std::vector<uint64_t> checksums(object.GetChunkCount());
  const uint32_t batch_size = ChooseBatchChunkCount(object, source);
  const auto write_batch = [&](uint32_t batch_index, CallContext& /*call*/) {
    session::ChunksWrittenNotice notice{abort_guard_->put, batch_index * batch_size};
    const uint32_t end_index = std::min(notice.first_index + batch_size, object.GetChunkCount());
    notice.checksums = WriteChunks(object, notice.first_index, end_index, source, destination);
    std::ranges::copy(notice.checksums, &checksums[notice.first_index]);
    connection()->Send(notice);
    call.AddProgress(std::min(object.GetChunkOffset(end_index), object.size) -
                         object.GetChunkOffset(notice.first_index),
                     object.size);
    return Status();
  };
  ROSTRUM_RETURN_IF_ERROR(workers.ForEachIndex(DivideRoundingUp(checksums.size(), batch_size),
                                               WorkerPool::ChooseThreadCount(object.size), call,
                                               write_batch));
  return CombineChecksums(checksums, object.chunk_size, object.size);
}

Result<PendingReply<session::PutReply>> PutReservation::SendCommit(
    PutId final_id, std::optional<uint64_t> predecessor_timestamp, uint64_t checksum,
    Epoch call_epoch, Duration timeout) {
  return PendingReply<session::PutReply>::Start(
      connection(), session::CommitPutRequest{abort_guard_->put, checksum, timeout, final_id,
                                              predecessor_timestamp, call_epoch});
}

}  // namespace rostrum::client
