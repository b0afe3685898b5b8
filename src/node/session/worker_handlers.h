#pragma once

#include "net/dispatcher.h"
#include "node/session/session_context.h"
#include "protocol/lineage_messages.h"

namespace rostrum {

// Relays the reports of one session's recipe workers. A node never executes a recipe itself.
class WorkerHandlers {
 public:
  explicit WorkerHandlers(SessionContext& context);

 private:
  Task<Result<WorkerInstruction>> ReportWorker(session::ReportWorkerRequest request);

  SessionContext& context_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
