#pragma once

#include <optional>
#include <string>

#include "net/dispatcher.h"
#include "node/session/session_context.h"
#include "protocol/run_messages.h"

namespace rostrum {

// Forwards one client session's requests about runs and steps to their streams' home shards.
class RunHandlers {
 public:
  explicit RunHandlers(SessionContext& context);

 private:
  Task<Result<RunState>> GetRun(session::GetRunRequest request);
  Task<Result<std::optional<Run>>> BeginRun(session::BeginRunRequest request);
  Task<Result<session::ListPublishersRequest::Reply>> ListPublishers(
      session::ListPublishersRequest request);
  Task<Result<std::optional<int64_t>>> FindCompleteStep(session::FindCompleteStepRequest request);
  Task<Result<EmptyReply>> RetireAfterStep(session::RetireAfterStepRequest request);

  // Repeats `request` while it fails with kUnavailable. `pattern` selects the stream.
  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> CallHomeShard(std::string pattern, Request request,
                                                      Duration timeout);

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
