#pragma once

#include "net/dispatcher.h"
#include "node/replica/replica_holder.h"
#include "node/session/session_context.h"
#include "protocol/arrival_messages.h"

namespace rostrum {

// Serves protocol/arrival_messages.h for one client session.
class ArrivalHandlers {
 public:
  ArrivalHandlers(SessionContext& context, ReplicaHolder& holder);

 private:
  Task<Result<std::optional<ObjectId>>> AwaitArrival(session::AwaitArrivalRequest request);
  Result<session::OpenArrivalReply> OpenArrival(const session::OpenArrivalRequest& request);

  SessionContext& context_;
  ReplicaHolder& holder_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
