#pragma once

#include <vector>

#include "net/dispatcher.h"
#include "node/session/session_context.h"
#include "protocol/name_state_messages.h"

namespace rostrum {

// Serves the requests of one client session that involve only the directory.
class MetadataHandlers {
 public:
  explicit MetadataHandlers(SessionContext& context);

 private:
  Task<Result<VersionInfo>> StatVersion(session::StatRequest request);
  Task<Result<std::vector<VersionInfo>>> ListNames(session::ListRequest request);
  Task<Result<std::vector<ShardClock>>> ReadClocks(session::ReadClocksRequest request);
  Task<Result<NameStatePage>> ListNameStates(session::ListNameStatesRequest request);
  Task<Result<EmptyReply>> AckVersions(session::AckRequest request);
  Task<Result<EmptyReply>> RetireVersion(session::RetireRequest request);

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  PollAggregator& polls_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
