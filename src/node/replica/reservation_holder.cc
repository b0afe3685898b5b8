#include "node/replica/reservation_holder.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "node/replica/put_purpose.h"
#include "protocol/directory_messages.h"
#include "store/replica_reservations.h"

namespace rostrum {
namespace {

constexpr size_t kBatchSize = 4096;  // I13.

// Includes removed nodes, whose versions may still await regeneration.
std::vector<std::pair<NodeId, Incarnation>> ListDeadNodes(const ClusterMap& map) {
  std::vector<std::pair<NodeId, Incarnation>> dead_nodes;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.state == NodeState::kDead) dead_nodes.emplace_back(node, entry.incarnation);
  }
  return dead_nodes;
}

}  // namespace

ReservationHolder::ReservationHolder(Rpc& rpc, ClusterView& view, LeaderClient& leaders,
                                     Store& store, const ReplicaClaims& claims)
    : loop_(rpc.loop()),
      view_(view),
      leaders_(leaders),
      store_(store),
      claims_(claims),
      check_requested_(rpc.loop()),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &ReservationHolder::HandleReserveReplica);
  handlers_.Register(this, &ReservationHolder::HandleEndLease);
  handlers_.Register(this, &ReservationHolder::HandleListReservations);
}

Result<EmptyReply> ReservationHolder::HandleReserveReplica(ReserveReplicaRequest request) {
  constexpr uint64_t kUncheckedShareDivisor = 16;
  const ObjectDescriptor& object = request.object;
  if (!reservations_.contains(object.id)) {
    ROSTRUM_RETURN_IF_ERROR(ValidateDescriptor(object));
    ROSTRUM_RETURN_IF_ERROR(claims_.CheckAcceptsReplicas());
    ROSTRUM_RETURN_IF_ERROR(AdmitReservation(request));
    store_.GetReservations().AddReservation(object);
    reservations_.emplace(object.id, Reservation{object});
    // The reservations of retired versions should be gone before they cause a refusal.
    unchecked_bytes_ += object.size;
    if (unchecked_bytes_ > store_.GetFreeCapacity() / kUncheckedShareDivisor) RequestCheck();
  }
  reservations_.at(object.id).lease_end_time =
      loop_.MakeDeadline(request.is_committed ? Duration() : 4 * view_.settings().failure_timeout);
  if (checks_.GetTaskCount() == 0) checks_.Spawn(RunChecks());
  return EmptyReply{};
}

Status ReservationHolder::AdmitReservation(const ReserveReplicaRequest& request) {
  const ObjectDescriptor& object = request.object;
  if (request.is_committed) {
    // Unlike other repairs, a conversion does not take the reservations of other versions.
    const std::shared_ptr<void> conversion = RegisterConversion(object.id);
    return store_.AdmitReplica(object, CopyPurpose::kRepair);
  }
  ROSTRUM_RETURN_IF_ERROR(store_.AdmitLeadingPut(object, request.admission.run_reserve_count));
  return store_.AdmitReplica(object, GetPutPurpose(request.admission));
}

Result<ReservationPage> ReservationHolder::HandleListReservations(
    const ListReservationsRequest& request) {
  if (view_.map().shards.empty()) return Status(ErrorCode::kUnavailable, "the node is joining");
  ReservationPage page{.unreserved_bytes =
                           SubtractSaturating(store_.GetFreeCapacity(),
                                              store_.GetReservations().reserved().byte_count)};
  auto entry = reservations_.lower_bound(request.cursor);
  for (size_t count = 0; entry != reservations_.end() && count < kBatchSize; ++entry, ++count) {
    if (view_.map().GetShard(entry->second.object.name) == request.shard)
      page.objects.push_back(entry->first);
  }
  if (entry != reservations_.end()) page.next_cursor = entry->first;
  return page;
}

void ReservationHolder::HandleEndLease(const EndReservationLeaseNotice& notice) {
  if (!notice.may_have_committed) return ReleaseReservation(notice.object);
  if (const auto entry = reservations_.find(notice.object); entry != reservations_.end()) {
    entry->second.lease_end_time = loop_.GetTime();
  }
}

std::shared_ptr<void> ReservationHolder::RegisterConversion(ObjectId object, bool is_regenerated) {
  ReplicaReservations::Conversion conversion{.has_reservation = reservations_.contains(object)};
  // The version is under-protected, so it precedes the reservations of protected ones.
  if (is_regenerated && !conversion.has_reservation)
    conversion.may_take_any = MayYieldToRegeneratedVersions();
  return store_.GetReservations().RegisterConversion(object, conversion);
}

// The refusal of a replica wakes RunChecks, and the shard retries the replica.
bool ReservationHolder::MayYieldToRegeneratedVersions() {
  const RegenerationCheck& check = regeneration_check_;
  const auto dead_nodes = ListDeadNodes(view_.map());
  const bool may_yield =
      dead_nodes.empty() || (check.are_all_finished && check.dead_nodes == dead_nodes &&
                             !loop_.HasPassed(check.expiry_time));
  is_regeneration_check_needed_ |= !may_yield;
  return may_yield;
}

void ReservationHolder::ReleaseReservation(ObjectId object) {
  if (const auto entry = reservations_.extract(object)) {
    store_.GetReservations().RemoveReservation(entry.mapped().object);
  }
}

void ReservationHolder::RequestCheck() {
  is_check_requested_ = true;
  check_requested_.NotifyAll();
}

Task<> ReservationHolder::RunChecks() {
  // The pause between checks bounds their load on this node, and that of all nodes on a shard.
  constexpr Duration kPausePerReservation = std::chrono::microseconds(5);
  constexpr int64_t kNodesPerStep = 16;
  while (!reservations_.empty()) {
    if (!is_check_requested_) {
      co_await check_requested_.Wait(loop_.MakeDeadline(2 * view_.settings().failure_timeout));
    }
    is_check_requested_ = false;
    unchecked_bytes_ = 0;
    co_await CheckReservations();
    if (is_regeneration_check_needed_ && loop_.HasPassed(regeneration_check_.next_check_time))
      co_await CheckRegenerations();
    const Duration pause = view_.settings().GetSuspicionTimeout() / 32 *
                           (1 + std::ssize(view_.map().nodes) / kNodesPerStep);
    co_await Sleep(loop_, pause + std::ssize(reservations_) * kPausePerReservation);
  }
}

Task<> ReservationHolder::CheckRegenerations() {
  is_regeneration_check_needed_ = false;
  // A lost output is still regenerated if its workers return, but one that never does must not
  // block replicas after `node-remove`.
  const bool awaits_lost_versions = std::ranges::any_of(view_.map().nodes, [](const auto& entry) {
    return entry.second.state == NodeState::kDead && !entry.second.was_drained;
  });
  const auto has_pending_versions = [&](const auto& entry) {
    const StreamStatus& stream = entry.second;
    return stream.unavailable_count > 0 || (awaits_lost_versions && stream.lost_count > 0);
  };
  const Duration timeout = view_.settings().failure_timeout;
  auto dead_nodes = ListDeadNodes(view_.map());
  ShardStatusRequest request{.epoch = view_.map().epoch};
  const auto replies = co_await leaders_.CallAllShards(request, loop_.MakeDeadline(timeout));
  const auto is_finished = [&](const Result<ShardStatus>& reply) {
    return reply.ok() && std::ranges::none_of(reply->streams, has_pending_versions);
  };
  regeneration_check_ = {.dead_nodes = std::move(dead_nodes),
                         .are_all_finished = std::ranges::all_of(replies, is_finished),
                         .expiry_time = loop_.MakeDeadline(timeout),
                         .next_check_time = loop_.MakeDeadline(timeout / 4)};
}

Task<> ReservationHolder::CheckReservations() {
  std::set<GroupId> silent_shards;
  for (auto entry = reservations_.begin(); entry != reservations_.end();) {
    std::vector<ListDependentsRequest> requests(view_.map().shards.size());
    ObjectId last_object;
    for (size_t count = 0; entry != reservations_.end() && count < kBatchSize; ++entry, ++count) {
      last_object = entry->first;
      const GroupId shard = view_.map().GetShard(entry->second.object.name);
      if (!loop_.HasPassed(entry->second.lease_end_time) || silent_shards.contains(shard)) continue;
      requests[ToInteger(shard)].shard = shard;
      requests[ToInteger(shard)].objects.push_back(entry->first);
    }
    std::erase_if(requests, [](const auto& request) { return request.objects.empty(); });
    co_await CheckBatch(std::move(requests), silent_shards);
    co_await Sleep(loop_, Duration::zero());  // A batch without requests does not suspend.
    entry = reservations_.upper_bound(last_object);
  }
}

Task<> ReservationHolder::CheckBatch(std::vector<ListDependentsRequest> requests,
                                     std::set<GroupId>& silent_shards) {
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
  std::vector<Task<Result<std::vector<ObjectId>>>> calls;
  calls.reserve(requests.size());
  for (const ListDependentsRequest& request : requests)
    calls.push_back(leaders_.Call(request.shard, request, deadline));
  auto all_calls = RunAll(loop_, std::move(calls));
  const auto replies = co_await all_calls;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (!replies[index].ok()) {
      silent_shards.insert(requests[index].shard);
      continue;
    }
    for (const ObjectId object : requests[index].objects) {  // Both lists are sorted.
      if (!std::ranges::binary_search(*replies[index], object)) ReleaseReservation(object);
    }
  }
}

}  // namespace rostrum
