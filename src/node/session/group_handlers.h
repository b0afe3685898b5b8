#pragma once

#include "node/session/session_context.h"
#include "protocol/group_messages.h"

namespace rostrum {

// Serves the requests of `rostrum group`. `context` outlives it.
class GroupHandlers {
 public:
  explicit GroupHandlers(SessionContext& context);

 private:
  Task<Result<GroupDescription>> DescribeGroup(session::DescribeGroupRequest request);
  Task<Result<EmptyReply>> EvictMember(session::EvictMemberRequest request);
  Task<Result<uint64_t>> RetryParked(session::RetryParkedRequest request);

  SessionContext& context_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
