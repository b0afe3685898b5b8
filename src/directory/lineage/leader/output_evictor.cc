#include "directory/lineage/leader/output_evictor.h"

#include <algorithm>
#include <set>
#include <string>

#include "cluster/holder_liveness.h"
#include "directory/lineage/leader/input_lookup.h"

namespace rostrum {

Task<bool> RequestEviction(const LeaderContext& context, LeaderClient& leaders,
                           EvictOutputsRequest request) {
  constexpr size_t kMaxShardCount = 64;  // The next refusal asks other shards.
  const size_t shard_count = context.state().map().shards.size();
  const size_t first_index = context.loop().GenerateRandom() % shard_count;
  const TimePoint deadline = context.loop().MakeDeadline(context.GetFailureTimeout() / 4);
  const uint64_t requested_bytes = request.byte_count;
  for (size_t offset = 0; offset < std::min(shard_count, kMaxShardCount); ++offset) {
    request.shard = static_cast<GroupId>((first_index + offset) % shard_count);
    const Result<uint64_t> freed_bytes = co_await leaders.Call(request.shard, request, deadline);
    if (freed_bytes.ok()) request.byte_count -= std::min(request.byte_count, *freed_bytes);
    if (request.byte_count == 0 || context.loop().HasPassed(deadline)) break;
  }
  co_return request.byte_count < requested_bytes;
}

void OutputEvictor::RecordLookup(const ObjectDescriptor& object, bool is_input) {
  constexpr uint64_t kBytesPerInterval = 128 * kMiB;
  EventLoop& loop = context_.loop();
  if (loop.HasPassed(next_cleanup_time_)) {
    std::erase_if(exemptions_,
                  [&](const auto& entry) { return loop.HasPassed(entry.second.end_time); });
    next_cleanup_time_ = loop.MakeDeadline(context_.GetFailureTimeout());
  }
  const Duration fetch_time =
      context_.GetFailureTimeout() / 4 * (1 + object.size / kBytesPerInterval);
  Exemption& exemption = exemptions_[table_.GetOriginalId(object.id)];
  exemption.end_time = loop.MakeDeadline(fetch_time);
  if (!is_input) exemption.read_end_time = exemption.end_time;
}

TimePoint OutputEvictor::GetExemptionEnd(ObjectId object,
                                         const EvictOutputsRequest& request) const {
  const ObjectId original_object = table_.GetOriginalId(object);
  if (std::ranges::count(request.retained_inputs, original_object) > 0) return kNoDeadline;
  const auto entry = exemptions_.find(original_object);
  if (entry == exemptions_.end()) return {};
  return request.includes_awaited_inputs ? entry->second.read_end_time : entry->second.end_time;
}

Task<Result<uint64_t>> OutputEvictor::Serve(EvictOutputsRequest request) {
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout() / 8);
  uint64_t freed_bytes = 0;
  LineageTable::Dependent cursor{.commit_time = Duration::max()};
  while (freed_bytes < request.byte_count && !context_.loop().HasPassed(deadline)) {
    const std::optional<LineageTable::Dependent> candidate = FindCandidate(cursor, request);
    if (!candidate) break;
    cursor = *candidate;
    const uint64_t byte_count = co_await EvictReplica(cursor.object, request);
    freed_bytes += byte_count;
  }
  co_return freed_bytes;
}

Task<Result<uint64_t>> OutputEvictor::Serve(EvictCopyRequest request) {
  const OutputRow* output = table_.FindOutput(request.object);
  if (!FindEvictableRecord(request.object) || output->object == output->original_object)
    co_return 0;
  const EvictOutputsRequest scope{.stream = output->stream};
  if (!context_.loop().HasPassed(GetExemptionEnd(request.object, scope))) co_return 0;
  const uint64_t freed_bytes = co_await EvictReplica(request.object, scope);
  co_return freed_bytes;
}

std::optional<LineageTable::Dependent> OutputEvictor::FindCandidate(
    const LineageTable::Dependent& cursor, const EvictOutputsRequest& request) const {
  const std::set<LineageTable::Dependent>& outputs = table_.regenerated_outputs();
  for (auto entry = outputs.lower_bound(cursor); entry != outputs.begin();) {
    --entry;
    if (table_.FindOutput(entry->object)->lineage.recipe != request.recipe) continue;
    if (context_.loop().HasPassed(GetExemptionEnd(entry->object, request)) &&
        FindEvictableRecord(entry->object)) {
      return *entry;
    }
  }
  return std::nullopt;
}

std::optional<VersionRecord> OutputEvictor::FindEvictableRecord(ObjectId object) const {
  const ShardState& state = context_.state();
  const std::optional<VersionId> id = state.catalog().FindObject(object);
  const OutputRow* output = table_.FindRegenerableOutput(object);
  if (!id || output == nullptr || state.map().phase != SpacePhase::kRunning ||
      state.replicas().GetHealth(*id) >= Health::kUnavailable ||
      !CanSubstitute(output->pins, state.replicas().GetPromisedProtection(*id))) {
    return std::nullopt;
  }
  return state.catalog().MakeRecord(*id);
}

Task<uint64_t> OutputEvictor::EvictReplica(ObjectId object, const EvictOutputsRequest& request) {
  // Concurrent requests, and those after a failed check, choose other versions.
  RecordLookup(FindEvictableRecord(object).value().object, /*is_input=*/false);
  const TimePoint exemption_end = GetExemptionEnd(object, request);
  auto check = CanRegenerate(*table_.FindOutput(object), request.stream, exemption_end);
  const bool can_regenerate = co_await check;
  const std::optional<VersionRecord> record = FindEvictableRecord(object);
  if (!can_regenerate || !record || GetExemptionEnd(object, request) != exemption_end) co_return 0;
  const auto replica = std::ranges::find_if(record->replicas, [this](const ReplicaId& id) {
    return context_.state().map().IsLive(id.node, id.incarnation);
  });
  if (replica == record->replicas.end()) co_return 0;
  // This command fences and drops the replica, and the version then awaits its regeneration.
  auto proposal = context_.Propose(ReportBadReplicaRequest{context_.shard(), object, *replica});
  const Result<EmptyReply> result = co_await proposal;
  co_return result.ok() ? std::max<uint64_t>(record->object.size, 1) : 0;
}

Task<Result<bool>> OutputEvictor::Serve(CheckRegenerableRequest request) {
  const OutputRow* output = table_.FindRegenerableOutput(request.object);
  if (output == nullptr || !output->failure.empty()) co_return false;
  auto check = CanRegenerate(*output, output->stream,
                             context_.loop().MakeDeadline(context_.GetFailureTimeout()));
  const bool can_regenerate = co_await check;
  co_return can_regenerate;
}

Task<bool> OutputEvictor::CanRegenerate(OutputRow output, std::string awaited_stream,
                                        TimePoint deadline) {
  const std::string& recipe = output.lineage.recipe;
  const RecipeStatusRequest request{context_.state().map().GetShard(recipe), recipe};
  Result<RecipeStatus> status = co_await leaders_.Call(request.shard, request, deadline);
  if (!status.ok() || !status->streams[output.stream].has_trusted_worker) co_return false;
  if (status->has_mismatched && output.stream != awaited_stream) co_return false;
  for (size_t index = 0; index < output.lineage.inputs.size(); ++index) {
    LookupRequest lookup =
        MakeInputLookup(output.lineage, output.pins, index, /*is_awaited=*/false);
    const Result<VersionRecord> input = co_await leaders_.CallShard(lookup, deadline);
    if (!input.ok()) co_return false;
    if (HasResponsiveHolder(*input, context_.view())) continue;
    const CheckRegenerableRequest check{lookup.shard, input->object.id};
    const Result<bool> is_regenerable = co_await leaders_.Call(check.shard, check, deadline);
    if (!is_regenerable.ok() || !*is_regenerable) co_return false;
  }
  co_return true;
}

}  // namespace rostrum
