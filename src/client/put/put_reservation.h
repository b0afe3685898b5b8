#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "client/connection/pending_reply.h"
#include "client/session.h"

namespace rostrum::client {

// The first copy of an object that is too large to be inline, from BeginPut to CommitPut.
// Destroying it before MarkClosed aborts the attempt, but does not stop a commit that was sent.
class PutReservation {
 public:
  // Sends BeginPut.
  static Result<PutReservation> Request(const std::shared_ptr<Connection>& connection,
                                        const session::BeginPutRequest& request);
  // False once Wait would not block.
  bool IsPending(TimePoint deadline) const;
  // Ends the attempt on the node. The memory stays pinned.
  void Abort();
  // The node has ended the attempt with its reply to CommitPut. It has not if `is_epoch_stale` is
  // set, and SendCommit may then be repeated.
  void MarkClosed();
  // Waits until the node has reserved the copy. The methods below require its success.
  Status Wait(CallContext& call);

  const std::shared_ptr<Connection>& connection() const { return pending_.connection(); }
  // See BeginPutReply. Only SendCommit may follow.
  bool is_decided() const { return reply_.is_decided; }
  // The copy's memory, which owns its pin. Empty if the copy is remote.
  const std::optional<ObjectMemory>& shared_memory() const { return shared_memory_; }
  // Requires shared memory.
  const std::vector<Extent>& GetExtents() const;

  // Fills the copy from `source`, which may be the copy's own memory, and returns the checksum.
  // The node replicates each chunk while the next ones are written.
  Result<uint64_t> WriteObject(const ObjectMemory& source, Session& session,
                               uint32_t attempt_number, CallContext& call);
  Result<PendingReply<session::PutReply>> SendCommit(PutId final_id,
                                                     std::optional<uint64_t> predecessor_timestamp,
                                                     uint64_t checksum, Epoch call_epoch,
                                                     Duration timeout);

 private:
  struct AbortGuard;

  PutReservation(std::shared_ptr<AbortGuard> abort_guard,
                 PendingReply<session::BeginPutReply> pending)
      : abort_guard_(std::move(abort_guard)), pending_(std::move(pending)) {}

  Result<uint64_t> WriteSharedMemory(const ObjectMemory& source, const ObjectMemory& destination,
                                     WorkerPool& workers, CallContext& call);

  std::shared_ptr<AbortGuard> abort_guard_;
  PendingReply<session::BeginPutReply> pending_;
  session::BeginPutReply reply_;
  std::optional<ObjectMemory> shared_memory_;
};

}  // namespace rostrum::client
