#include "node/replica/capacity_accountant.h"

#include <algorithm>

#include "base/errors.h"

namespace rostrum {
namespace {

// False for a move or a drain, which is never overdue.
bool AddsReplica(const ReplicateVersionRequest& request) {
  return request.time_until_overdue.has_value();
}

}  // namespace

CapacityAccountant::CapacityAccountant(Rpc& rpc, ClusterView& view, LeaderClient& leaders,
                                       Store& store, const ReplicaClaims& claims)
    : rpc_(rpc),
      view_(view),
      leaders_(leaders),
      store_(store),
      claims_(claims),
      handlers_(rpc.dispatcher()) {
  map_follower_.Spawn(FollowMap());
  handlers_.Register(this, &CapacityAccountant::HandleCheckCapacity);
  handlers_.Register<MissingReplicasNotice>([this](const MissingReplicasNotice& notice) {
    store_.SetMissingReplicaCount(notice.object, notice.missing_replica_count);
  });
}

CopyOptions CapacityAccountant::GetCopyOptions(const ReplicateVersionRequest& request) const {
  CopyOptions options(request.is_conversion ? CopyPurpose::kConversion : CopyPurpose::kRepair);
  if (request.move_reason == MoveReason::kOverflow) options.purpose = CopyPurpose::kOverflow;
  if (request.move_reason == MoveReason::kRebalancing) options.purpose = CopyPurpose::kRebalancing;
  if (request.move_reason == MoveReason::kExcess) options.purpose = CopyPurpose::kExcess;
  if (request.record.relies_on_lineage && !AddsReplica(request)) {
    options.missing_replica_count =
        SubtractSaturating(view_.map().GetProtection(request.record.object.name).replica_count,
                           request.record.replicas.size());
  }
  return options;
}

void CapacityAccountant::RecordReplica(const ReplicateVersionRequest& request) {
  const VersionRecord& record = request.record;
  if (!record.relies_on_lineage) return;
  if (!AddsReplica(request))
    store_.SetMissingReplicaCount(record.object.id, GetCopyOptions(request).missing_replica_count);
  // Otherwise puts would take the holder's capacity while the replica takes that of repair here.
  const CapacityUsage usage = store_.GetCapacityUsage();
  if (usage.used_bytes <= usage.limit_bytes && usage.used_copy_count <= usage.limit_copy_count)
    releases_.Spawn(ReleaseMissingReplicas(record));
}

// The request does not say who holds the version now: its conversion can begin during a move, whose
// source then stays, and a move can end during its conversion.
Task<> CapacityAccountant::ReleaseMissingReplicas(VersionRecord requested_record) {
  const ObjectDescriptor& object = requested_record.object;
  // The id also finds a retired version that lineage pins.
  LookupRequest lookup{.name = object.name,
                       .selector = {.version = requested_record.version},
                       .pinned_input = object.id,
                       .is_background = true};
  const TimePoint deadline = rpc_.loop().MakeDeadline(8 * view_.settings().failure_timeout);
  Result<VersionRecord> record = co_await leaders_.CallShard(lookup, deadline);
  if (!record.ok() || record->object.id != object.id) co_return;
  std::vector<ReplicaId>& holders = record->replicas;
  std::erase_if(holders, [this](const ReplicaId& holder) {
    return !view_.map().IsLive(holder.node, holder.incarnation);
  });
  if (holders.size() <= requested_record.replicas.size()) co_return;
  auto missing_count = static_cast<uint32_t>(
      SubtractSaturating(view_.map().GetProtection(object.name).replica_count, holders.size()));
  // The oldest holder suffices to count what is still missing.
  for (const ReplicaId& holder : holders)
    rpc_.Send(holder.node, MissingReplicasNotice{object.id, std::exchange(missing_count, 0)});
}

Task<> CapacityAccountant::FollowMap() {
  for (Epoch epoch{};;) {
    while (view_.map().epoch == epoch) co_await view_.WaitForChange();
    epoch = view_.map().epoch;
    store_.SetUsableShares(GetUsableShares(view_.map(), view_.local_node()));
    Store::RetainedCounts counts;
    Store::StreamSet durable_streams;
    for (const auto& [name, stream] : view_.map().streams) {
      if (stream.options.durability == Durability::kDisk) durable_streams.insert(name);
      const uint64_t count =
          std::max(stream.options.keep_last.value_or(0), stream.options.keep_steps.value_or(0));
      if (count > 0 && stream.state == StreamState::kOpen) counts.emplace_back(name, count);
    }
    store_.SetDurableStreams(std::move(durable_streams));
    store_.SetRetainedCounts(std::move(counts));
  }
}

Result<EmptyReply> CapacityAccountant::HandleCheckCapacity(const CheckCapacityRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(ValidateDescriptor(request.object));
  ROSTRUM_RETURN_IF_ERROR(claims_.CheckAcceptsReplicas());
  ROSTRUM_RETURN_IF_ERROR(store_.AdmitReplica(request.object, CopyPurpose::kPut));
  return EmptyReply{};
}

}  // namespace rostrum
