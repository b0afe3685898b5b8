#include "node/replica/inline_batch_reader.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/future.h"

namespace rostrum {
namespace {

Status CheckBatchSize(size_t object_count) {
  if (object_count <= kMaxRepairBatchSize) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the batch has {} objects; the limit is {}",
                   object_count, kMaxRepairBatchSize);
}

}  // namespace

InlineBatchReader::InlineBatchReader(Rpc& rpc, ClusterView& view, Store& store,
                                     TransferCounters& counters, ObjectReader read_object)
    : rpc_(rpc),
      view_(view),
      store_(store),
      counters_(counters),
      read_object_(std::move(read_object)),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &InlineBatchReader::HandleReadInlineBatch);
}

Task<Result<InlineBatchReader::Contents>> InlineBatchReader::ReadFromSource(
    const ReplicateBatchRequest& batch) {
  ROSTRUM_CO_RETURN_IF_ERROR(CheckBatchSize(batch.requests.size()));
  Contents contents(batch.requests.size());
  std::vector<ObjectId> objects;
  std::vector<size_t> indexes;
  bool has_other_source = false;
  for (size_t index = 0; index < batch.requests.size(); ++index) {
    const VersionRecord& record = batch.requests[index].record;
    if (store_.FindCopy(record.object.id)) continue;
    objects.push_back(record.object.id);
    indexes.push_back(index);
    has_other_source |= record.replicas.size() > 1;
  }
  if (indexes.empty()) co_return contents;

  const SpaceSettings& settings = view_.settings();
  const auto [entry, is_new] = reads_.try_emplace({batch.source, std::move(objects)}, rpc_.loop());
  const Future<Result<Contents>> read = entry->second;
  if (is_new) {
    tasks_.Spawn(RunRead(
        entry, has_other_source ? settings.GetSuspicionTimeout() : settings.failure_timeout));
  }
  const bool has_finished =
      co_await read.Wait(rpc_.loop().MakeDeadline(settings.failure_timeout / 4));
  if (!has_finished) co_return Contents();
  Result<Contents> reply = read.GetValue();
  if (!reply.ok() && !has_other_source) co_return reply.status();
  if (!reply.ok() || reply->size() != indexes.size()) co_return contents;
  for (size_t position = 0; position < indexes.size(); ++position) {
    std::optional<Bytes>& data = (*reply)[position];
    const size_t index = indexes[position];
    if (!data || ComputeChecksum(*data) != batch.requests[index].record.checksum) continue;
    counters_.received_bytes += data->size();
    contents[index] = std::move(data);
  }
  co_return contents;
}

Task<> InlineBatchReader::RunRead(ReadMap::iterator read, Duration silence_timeout) {
  const ReadInlineBatchRequest request{read->first.second};
  const TimePoint poll_time = rpc_.loop().MakeDeadline(view_.settings().failure_timeout / 4);
  read->second.SetValue(
      co_await rpc_.CallWhileRunning(read->first.first, request, silence_timeout));
  // A slow read may have ended between two requests of the shard.
  if (rpc_.loop().HasPassed(poll_time) && read->second.GetValue().ok())
    co_await Sleep(rpc_.loop(), view_.settings().failure_timeout / 4);
  reads_.erase(read);
}

Task<Result<InlineBatchReader::Contents>> InlineBatchReader::HandleReadInlineBatch(
    ReadInlineBatchRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(CheckBatchSize(request.objects.size()));
  std::vector<Task<Result<Bytes>>> reads;
  reads.reserve(request.objects.size());
  for (const ObjectId object : request.objects)
    reads.push_back(read_object_({object, ReadClass::kRepair}));
  auto all_reads = RunAll(rpc_.loop(), std::move(reads));
  std::vector<Result<Bytes>> results = co_await all_reads;
  Contents contents(results.size());
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index].ok()) contents[index] = std::move(*results[index]);
  }
  co_return contents;
}

}  // namespace rostrum
