#include "node/session/batch_handlers.h"

#include "base/checksum.h"
#include "base/errors.h"
#include "node/get/batch_lookup.h"
#include "node/session/shard_check.h"
#include "protocol/directory_messages.h"

namespace rostrum {

BatchHandlers::BatchHandlers(SessionContext& context)
    : context_(context), handlers_(context.dispatcher) {
  handlers_.Register(this, &BatchHandlers::GetObjects);
  handlers_.Register(this, &BatchHandlers::BeginScan);
  handlers_.Register(this, &BatchHandlers::RetireMatching);
}

Task<Result<session::GetManyReply>> BatchHandlers::GetObjects(session::GetManyRequest request) {
  if (request.keys.size() > kMaxKeysPerBatch) {
    co_return MakeError(ErrorCode::kInvalidArgument, "key count {} must be at most {}",
                        request.keys.size(), kMaxKeysPerBatch);
  }
  const TimePoint deadline = context_.loop.MakeDeadline(
      std::max(request.timeout, context_.view.settings().GetSuspicionTimeout()));
  context_.reader.cache_renewer().RecordBatch();
  Batch batch;
  batch.lookups = co_await LookUpVersions(context_.loop, context_.view, context_.leaders,
                                          std::move(request.keys), request.start_epoch, deadline);
  batch.entries.resize(batch.lookups.size());
  std::vector<Task<bool>> reads;
  std::vector<size_t> inline_indexes;
  uint64_t total_cost = 0;
  for (size_t index = 0; index < batch.lookups.size(); ++index) {
    VersionRecord& record = batch.lookups[index].record;
    Entry& entry = batch.entries[index];
    entry.status = std::move(batch.lookups[index].status);
    if (!entry.status.ok()) continue;
    entry.cost = session::GetBatchCost(record);
    if (total_cost + entry.cost > session::kMaxBatchCost) continue;
    total_cost += entry.cost;
    if (!record.object.IsInline()) {
      reads.push_back(OpenObject(std::move(record), entry, deadline));
    } else if (record.object.size == 0) {
      entry.object = context_.ExportObject({std::move(record), Bytes()});
    } else if (!ExportFromMemory(index, context_.store.FindCopy(record.object.id), batch)) {
      inline_indexes.push_back(index);
    }
  }
  if (!inline_indexes.empty()) {
    reads.push_back(FetchInlineObjects(std::move(inline_indexes), batch, deadline));
  }
  co_await RunAll(context_.loop, std::move(reads));

  session::GetManyReply reply{std::move(batch.entries)};
  if (!batch.inline_buffers.empty()) {
    const auto buffers = std::make_shared<std::vector<std::shared_ptr<ArenaBuffer>>>(
        std::move(batch.inline_buffers));
    reply.location = context_.pins.AddPin({buffers, buffers->front().get()});
  }
  co_return reply;
}

bool BatchHandlers::ExportFromMemory(size_t index, const std::shared_ptr<Copy>& copy,
                                     Batch& batch) {
  VersionRecord& record = batch.lookups[index].record;
  if (!copy || copy->GetChecksum() != record.checksum) return false;
  std::shared_ptr<ArenaBuffer> memory = copy->PinMemory();
  if (!memory) return false;
  context_.store.MarkRead(*copy);
  Entry& entry = batch.entries[index];
  if (context_.is_local) entry.arena_offset = memory->GetChunkFileOffset(0);
  entry.object = context_.ExportObject(
      {std::move(record), entry.arena_offset ? Bytes() : CopyBytes(memory->GetChunk(0))});
  if (entry.arena_offset) batch.inline_buffers.push_back(std::move(memory));
  return true;
}

Task<bool> BatchHandlers::FetchInlineObjects(std::vector<size_t> indexes, Batch& batch,
                                             TimePoint deadline) {
  ObjectFetcher& fetcher = context_.reader.fetcher();
  std::vector<SelectionRead> reads;
  reads.reserve(indexes.size());
  for (const size_t index : indexes) {
    const VersionRecord& record = batch.lookups[index].record;
    reads.push_back({.object = record.object.id,
                     .object_checksum = record.checksum,
                     .selection = {.span_size = record.object.size},
                     .end = record.object.size,
                     .holders = fetcher.ListSources(record)});
  }
  std::vector<SelectedBytes> results =
      co_await fetcher.selections().FetchSelections(std::move(reads), deadline);

  std::vector<Task<bool>> retries;
  for (size_t i = 0; i < indexes.size(); ++i) {
    const size_t index = indexes[i];
    VersionRecord& record = batch.lookups[index].record;
    Bytes& data = results[i].data;
    if (!results[i].status.ok() || ComputeChecksum(data) != record.checksum) {
      retries.push_back(OpenObject(std::move(record), batch.entries[index], deadline));
      continue;
    }
    // A training set is read again in each epoch. The cache copy takes only RAM that is free.
    if (!context_.store.FindCopy(record.object.id)) {
      const auto copy = co_await context_.store.CreateInlineCopy(
          record.object, data, CopyPurpose::kRead, context_.loop.GetTime());
      if (copy.ok()) context_.reader.cache_renewer().AddCopy(record);
      if (context_.is_local && copy.ok() && ExportFromMemory(index, *copy, batch)) continue;
    }
    batch.entries[index].object = context_.ExportObject({std::move(record), std::move(data)});
  }
  co_await RunAll(context_.loop, std::move(retries));
  co_return true;
}

Task<bool> BatchHandlers::OpenObject(VersionRecord record, Entry& entry, TimePoint deadline) {
  const bool had_copy = context_.store.FindCopy(record.object.id) != nullptr;
  Result<OpenedObject> object =
      co_await context_.reader.Open(std::move(record), context_.is_local, deadline);
  if (object.ok()) {
    if (!had_copy && context_.store.FindCopy(object->record.object.id))
      context_.reader.cache_renewer().AddCopy(object->record);
    entry.object = context_.ExportObject(std::move(*object));
  } else if (object.code() == ErrorCode::kRetired || object.code() == ErrorCode::kNotFound) {
    // The version was superseded before its transfer began, so its selector has another answer.
    entry.cost = session::kMaxBatchCost;
  } else {
    entry.status = object.status();
  }
  co_return object.ok();
}

Task<Result<std::map<RaftGroupId, ShardClock>>> BatchHandlers::BeginScan(
    session::BeginScanRequest request) {
  const TimePoint deadline = context_.loop.MakeDeadline(request.timeout);
  std::vector<RaftGroupId> shards;
  std::vector<Task<Result<ShardClock>>> calls;
  for (uint32_t index = 0; index < context_.view.map().shards.size(); ++index) {
    const ReadClockRequest read{RaftGroupId{index}};
    if (!context_.view.map().CanMatch(request.pattern, read.shard)) continue;
    shards.push_back(read.shard);
    calls.push_back(context_.leaders.Call(read.shard, read, deadline));
  }
  const std::vector<Result<ShardClock>> replies = co_await RunAll(context_.loop, std::move(calls));
  std::map<RaftGroupId, ShardClock> clocks;
  for (size_t index = 0; index < shards.size(); ++index) {
    ROSTRUM_CO_RETURN_IF_ERROR(replies[index]);
    clocks[shards[index]] = *replies[index];
  }
  co_return clocks;
}

Task<Result<RetireMatchingRequest::Reply>> BatchHandlers::RetireMatching(
    session::RetireMatchingRequest request) {
  const RetireMatchingRequest& retirement = request.shard_request;
  ROSTRUM_CO_RETURN_IF_ERROR(CheckShard(context_.view.map(), retirement.shard));
  co_return co_await context_.leaders.Call(retirement.shard, retirement,
                                           context_.loop.MakeDeadline(request.timeout));
}

}  // namespace rostrum
