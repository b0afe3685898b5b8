#pragma once

#include <map>
#include <vector>

#include "net/dispatcher.h"
#include "node/session/session_context.h"
#include "protocol/batch_session_messages.h"

namespace rostrum {

// Serves the requests of one client session that concern many versions at once.
class BatchHandlers {
 public:
  explicit BatchHandlers(SessionContext& context);

 private:
  using Entry = session::GetManyReply::Entry;

  struct Batch {
    std::vector<LookupResult> lookups;
    std::vector<Entry> entries;
    std::vector<std::shared_ptr<ArenaBuffer>> inline_buffers;  // A local client copies from them.
  };

  Task<Result<session::GetManyReply>> GetObjects(session::GetManyRequest request);
  // Sets the entries at `indexes`, whose objects are inline, with one request to each holder.
  Task<bool> FetchInlineObjects(std::vector<size_t> indexes, Batch& batch, TimePoint deadline);
  // Sets the entry of an inline object, if `copy` has it in RAM.
  bool ExportFromMemory(size_t index, const std::shared_ptr<Copy>& copy, Batch& batch);
  // Opens one object as a get does, through changes of its holders.
  Task<bool> OpenObject(VersionRecord record, Entry& entry, TimePoint deadline);

  Task<Result<std::map<RaftGroupId, ShardClock>>> BeginScan(session::BeginScanRequest request);
  Task<Result<RetireMatchingRequest::Reply>> RetireMatching(session::RetireMatchingRequest request);

  SessionContext& context_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
