#pragma once

#include <vector>

#include "net/dispatcher.h"
#include "node/session/session_context.h"
#include "protocol/archive_worker_messages.h"
#include "protocol/cut_messages.h"
#include "protocol/name_restore_messages.h"
#include "protocol/version_list_messages.h"

namespace rostrum {

// Relays one session's requests that read or restore whole shards, or run tasks on other nodes.
class ArchiveHandlers {
 public:
  explicit ArchiveHandlers(SessionContext& context);

 private:
  Task<Result<session::SpaceCut>> TakeCut(session::TakeCutRequest request);
  Task<Result<ReplicaBytes>> RenewCut(session::RenewCutRequest request);
  Task<Result<VersionPage<VersionInfo>>> ListVersions(session::ListVersionsRequest request);
  Task<Result<std::vector<Status>>> RestoreNames(session::RestoreNamesRequest request);
  Task<Result<std::optional<Bytes>>> PollArchiveTask(session::PollArchiveTaskRequest request);
  Task<Result<bool>> IsLinkBusy(session::IsLinkBusyRequest request);
  template <typename Request, typename Reply = typename decltype(Request::shard_request)::Reply>
  Task<Result<Reply>> RelayToShard(Request request);

  // Adds each shard's part to `cut`, also if it fails.
  Task<Status> AttemptCut(const session::TakeCutRequest& request, Duration hold_time,
                          TimePoint deadline, session::SpaceCut& cut);

  SessionContext& context_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
