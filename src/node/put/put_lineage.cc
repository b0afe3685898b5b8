#include "node/put/put_lineage.h"

#include <algorithm>
#include <vector>

#include "protocol/names.h"

namespace rostrum {
namespace {

TimePoint MakeFallbackDeadline(const PutServices& services) {
  return services.loop.MakeDeadline(services.view.settings().GetSuspicionTimeout());
}

}  // namespace

Task<bool> CanRelyOnRecipe(PutServices& services, const std::string& name,
                           const std::string& recipe, ClientId producer) {
  const Protection protection = services.view.map().GetProtection(name);
  if (protection.replica_count == 1 || protection.durability == Durability::kDisk) co_return false;
  const AssessRecipeRequest request{services.view.map().GetShard(recipe), recipe,
                                    std::string(GetStreamName(name)), producer};
  const Result<uint32_t> replica_count =
      co_await services.leaders.Call(request.shard, request, MakeFallbackDeadline(services));
  co_return replica_count.ok() && *replica_count >= protection.replica_count;
}

Task<std::optional<InputPins>> PinInputs(PutServices& services, const CommitRequest& request,
                                         const ReplicaId& claim,
                                         const InputChecksums& input_checksums) {
  const ClusterMap& map = services.view.map();
  InputPins pins{.replica_count = map.GetProtection(request.object.name).replica_count, .depth = 1};
  const PinOwner owner{request.object.id, request.shard, claim, pins.replica_count};
  std::vector<Task<Result<PinInputReply>>> calls;
  for (const VersionReference& input : request.lineage.value().inputs) {
    PinInputRequest pin{map.GetShard(input.name), map.epoch, input, owner};
    pin.checks_identity = true;
    if (calls.size() < input_checksums.size()) pin.checksum = input_checksums[calls.size()];
    calls.push_back(services.leaders.Call(pin.shard, pin, MakeFallbackDeadline(services)));
  }
  auto all_calls = RunAll(services.loop, std::move(calls));
  const auto replies = co_await all_calls;
  for (const Result<PinInputReply>& reply : replies) {
    if (!reply.ok() || reply->depth >= kMaxLineageDepth) co_return std::nullopt;
    pins.inputs.push_back(reply->input);
    pins.depth = std::max(pins.depth, reply->depth + 1);
  }
  co_return pins;
}

void OfferSample(PutServices& services, const VersionRecord& record, ClientId producer,
                 const InputChecksums& input_checksums) {
  if (!record.lineage) return;
  const SampleNotice notice{services.view.map().GetShard(record.lineage->recipe),
                            {.lineage = *record.lineage,
                             .output = record.object,
                             .checksum = record.checksum,
                             .input_checksums = input_checksums},
                            services.view.local_node(),
                            producer};
  if (const auto leader = services.view.FindLeader(notice.shard))
    services.rpc.Send(*leader, notice);
}

}  // namespace rostrum
