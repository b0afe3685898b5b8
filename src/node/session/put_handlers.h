#pragma once

#include <map>
#include <memory>

#include "base/future.h"
#include "net/dispatcher.h"
#include "node/put/commit_order.h"
#include "node/put/put_operation.h"
#include "node/session/session_context.h"
#include "protocol/put_messages.h"

namespace rostrum {

// Serves the put messages of one client session.
class PutHandlers {
 public:
  PutHandlers(SessionContext& context, PutServices& services);

 private:
  struct OpenPut {
    OpenPut(PutHandlers& handlers, session::PutHeader header, Bytes inline_data,
            bool is_allocation = false)
        : operation(handlers.services_, std::move(header), std::move(inline_data)),
          start_time(handlers.context_.loop.GetTime()) {
      if (!is_allocation) operation.EnterOrder(handlers.order_);
    }

    PutOperation operation;
    const TimePoint start_time;
    TimePoint reservation_time;
    bool is_in_shared_memory = false;
    bool is_aborted = false;  // AbortPut has arrived during CommitPut.
  };

  struct PendingReservation {
    Future<Status> result;
    bool is_aborted = false;  // It can be set after `result`.
  };

  // Fails with kCancelled if the client aborts the put meanwhile.
  Task<Status> ReserveUnlessAborted(PutId id, PutOperation& operation, TimePoint deadline);
  // Commits `put`, and adds its timings to the reply.
  Task<Result<session::PutReply>> CommitOperation(OpenPut& put, uint64_t checksum,
                                                  TimePoint deadline);
  Task<Result<session::PutReply>> PutInline(session::PutInlineRequest request);
  Task<Result<session::BeginPutReply>> BeginPut(session::BeginPutRequest request);
  void MarkChunksWritten(const session::ChunksWrittenNotice& notice);
  Task<Result<session::PutReply>> CommitPut(session::CommitPutRequest request);
  void AbortPut(const session::AbortPutNotice& notice);
  void CancelCapacityWait(const session::CancelCapacityWaitNotice& notice);
  Task<Result<session::PutReply>> CancelPut(session::CancelPutRequest request);

  SessionContext& context_;
  PutServices& services_;
  CommitOrder order_;
  std::map<PutId, std::unique_ptr<OpenPut>> open_puts_;  // Between BeginPut and CommitPut.
  std::multimap<PutId, OpenPut*> committing_puts_;       // During CommitPut, by the same key.
  std::multimap<PutId, PendingReservation> pending_reservations_;
  std::multimap<PutId, PutOperation*> running_operations_;  // Those with an unanswered request.
  RpcHandlers handlers_;
};

}  // namespace rostrum
