#pragma once

#include "net/dispatcher.h"
#include "node/get/read_ahead.h"
#include "node/replica/replica_holder.h"
#include "node/session/batch_handlers.h"
#include "node/session/session_context.h"
#include "node/steps/step_handlers.h"

namespace rostrum {

// Serves the get messages of one client session.
class GetHandlers {
 public:
  GetHandlers(SessionContext& context, ReplicaHolder& holder);

 private:
  Task<Result<session::ObjectReply>> GetObject(session::GetRequest request);
  Task<Result<std::vector<SelectedBytes>>> ReadSelections(session::ReadSelectionsRequest request,
                                                          ReplyLease& lease);
  Task<Result<EmptyReply>> ReportCorruption(session::ReportCorruptionRequest request);

  Task<Result<VersionRecord>> AwaitRecord(const session::GetRequest& request,
                                          TimePoint wait_deadline, TimePoint deadline);

  SessionContext& context_;
  ReplicaHolder& holder_;
  ReadAhead read_ahead_{context_};
  BatchHandlers batches_{context_};
  StepHandlers steps_{context_};
  RpcHandlers handlers_;
};

}  // namespace rostrum
