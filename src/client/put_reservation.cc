#include "client/put_reservation.h"

#include "base/checksum.h"

namespace rostrum::client {

// The pending BeginPut shares it, so that the abort of an interrupted put follows the node's reply.
struct PutReservation::AbortGuard {
  ~AbortGuard() {
    if (const auto target = connection.lock()) target->Send(session::AbortPutNotice{put});
  }

  PutId put;
  std::weak_ptr<Connection> connection;  // Empty once the commit is sent.
};

Result<PutReservation> PutReservation::Request(const std::shared_ptr<Connection>& connection,
                                               const session::BeginPutRequest& request) {
  auto abort_guard = std::make_shared<AbortGuard>();
  abort_guard->put = request.header.id;
  abort_guard->connection = connection;
  auto pending = PendingReply<session::BeginPutReply>::Start(connection, request, abort_guard);
  ROSTRUM_RETURN_IF_ERROR(pending);
  return PutReservation(std::move(abort_guard), std::move(*pending));
}

Status PutReservation::Wait(CallContext& call) {
  ROSTRUM_RETURN_IF_ERROR(pending_.Wait(call));
  Result<Received<session::BeginPutReply>> reply = pending_.TakeReply();
  ROSTRUM_RETURN_IF_ERROR(reply);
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
  return MakeError(ErrorCode::kUnavailable, "cannot upload {:?} to node {:?}: {}",
                   reply_.object.name, remote->nodes.front().name, checksum.status().message());
}

Result<uint64_t> PutReservation::WriteSharedMemory(const ObjectMemory& source,
                                                   const ObjectMemory& destination,
                                                   WorkerPool& workers, CallContext& call) {
  const ObjectDescriptor& object = reply_.object;
  std::vector<uint64_t> checksums(object.GetChunkCount());
  const StoreMode mode = ChooseStoreMode(object.size);
  const auto write_chunk = [&](uint32_t index, CallContext& /*call*/) {
    const uint64_t offset = object.GetChunkOffset(index);
    const uint32_t length = object.GetChunkLength(index);
    const MutableByteView chunk = destination.FindContiguousRange(offset, length);
    const bool is_in_place = source.FindContiguousRange(offset, length).data() == chunk.data();
    checksums[index] =
        is_in_place ? ComputeChecksum(chunk) : source.ReadWithChecksum(offset, chunk, mode);
    connection()->Send(session::ChunksWrittenNotice{abort_guard_->put, index, {checksums[index]}});
    return Status();
  };
  ROSTRUM_RETURN_IF_ERROR(workers.ForEachIndex(
      checksums.size(), WorkerPool::ChooseThreadCount(object.size), call, write_chunk));
  return CombineChecksums(checksums, object.chunk_size, object.size);
}

Result<PendingReply<session::PutReply>> PutReservation::SendCommit(PutId final_id,
                                                                   uint64_t checksum,
                                                                   Duration timeout) {
  abort_guard_->connection.reset();
  return PendingReply<session::PutReply>::Start(
      connection(), session::CommitPutRequest{abort_guard_->put, checksum, timeout, final_id});
}

}  // namespace rostrum::client
