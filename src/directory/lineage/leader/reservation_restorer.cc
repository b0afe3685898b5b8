#include "directory/lineage/leader/reservation_restorer.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "base/errors.h"
#include "directory/forwarded_call.h"
#include "protocol/reservation_messages.h"

namespace rostrum {
namespace {

// An urgent conversion is a repair already, and a regenerated copy has taken its reservation.
bool NeedsReservations(const OutputRow& output) {
  return (output.state == OutputState::kDependent ||
          output.state == OutputState::kConvertingAtLowPriority) &&
         output.failure.empty() && output.object == output.original_object;
}

}  // namespace

ReservationRestorer::ReservationRestorer(const LeaderContext& context)
    : context_(context), nodes_changed_(context.loop()) {
  OnMapApplied();
}

void ReservationRestorer::OnMapApplied() {
  const ClusterMap& map = context_.state().map();
  std::vector<std::pair<NodeId, Incarnation>> up_nodes;
  for (const auto& [node, entry] : map.nodes) {
    if (AllowsRepair(map) && entry.state == NodeState::kUp)
      up_nodes.emplace_back(node, entry.incarnation);
  }
  if (up_nodes == up_nodes_) return;
  up_nodes_ = std::move(up_nodes);
  // An open put renews its reservations once per failure_timeout.
  commit_end_time_ = context_.loop().MakeDeadline(2 * context_.GetFailureTimeout());
  pass_delay_ = Duration::zero();
  nodes_changed_.NotifyAll();
  if (passes_.GetTaskCount() == 0) passes_.Spawn(RunPasses());
}

Task<> ReservationRestorer::RunPasses() {
  // Keeps the passes at a few percent of a core.
  constexpr Duration kDelayPerOutput = std::chrono::microseconds(10);
  EventLoop& loop = context_.loop();
  while (true) {
    co_await nodes_changed_.Wait(loop.MakeDeadline(pass_delay_));
    if (up_nodes_.empty()) co_return;
    const int64_t output_count = context_.state().lineage().outputs().GetRowCount();
    pass_delay_ =
        std::clamp(2 * pass_delay_, context_.GetRetryDelay(), 2 * context_.GetFailureTimeout()) +
        output_count * kDelayPerOutput;
    const TimePoint start_time = loop.GetTime();
    const bool is_complete = co_await RunPass();
    if (is_complete && start_time >= commit_end_time_) co_return;
  }
}

Task<bool> ReservationRestorer::RunPass() {
  const LineageTable& table = context_.state().lineage();
  if (table.dependents().empty()) co_return true;
  // It omits later commits, whose reservations the nodes' replies may lack.
  LineageTable::OutputTable::Cursor cursor(table.outputs());
  Result<Inventory> inventory = co_await FetchInventory();
  if (!inventory.ok()) co_return false;
  bool is_complete = true;
  for (size_t count = 1; const OutputRow* output = cursor.ReadNextRow().second; ++count) {
    const bool is_restored = co_await RestoreReservations(output->object, *inventory);
    is_complete &= is_restored;
    if (count % kScanStepSize == 0) co_await Sleep(context_.loop(), Duration::zero());
  }
  co_return is_complete;
}

Task<Result<ReservationRestorer::Inventory>> ReservationRestorer::FetchInventory() {
  Inventory inventory;
  const auto nodes = up_nodes_;
  for (const auto& [node, incarnation] : nodes) {
    const NodeEntry* entry = context_.state().map().FindNode(node);
    if (entry == nullptr || !context_.view().IsResponsive(node))
      co_return Status(ErrorCode::kUnavailable, "a node is unresponsive");
    Target target{node, entry->domain};
    for (std::optional<ObjectId> cursor = ObjectId(); cursor;) {
      const ListReservationsRequest request{context_.shard(), *cursor};
      const Result<ReservationPage> page = co_await CallOrForward(
          context_, node, request, context_.loop().MakeDeadline(context_.GetFailureTimeout()));
      ROSTRUM_CO_RETURN_IF_ERROR(page);
      for (const ObjectId object : page->objects)
        inventory.holder_indexes[object].push_back(inventory.targets.size());
      target.unreserved_bytes = page->unreserved_bytes;
      cursor = page->next_cursor;
    }
    inventory.targets.push_back(target);
  }
  co_return inventory;
}

Task<bool> ReservationRestorer::RestoreReservations(ObjectId object, Inventory& inventory) {
  const auto holder_indexes = inventory.holder_indexes.extract(object);
  const ShardState& state = context_.state();
  const OutputRow* output = state.lineage().FindOutput(object);
  const std::optional<VersionId> id = state.catalog().FindObject(object);
  if (output == nullptr || !id || !NeedsReservations(*output)) co_return true;
  DomainList domains = ListCoveredDomains(state.catalog().GetVersion(*id).replicas, state.map(),
                                          Durability::kMemory, &ReplicaPermissions::is_permanent);
  // Its replica is about to move or to be regenerated, in a domain that is not known yet.
  if (domains.empty()) co_return false;
  const uint32_t replica_count = state.replicas().GetPromisedProtection(*id).replica_count;
  const auto can_add_domain = [&](const Target& target) {
    return domains.size() < replica_count && std::ranges::count(domains, target.domain) == 0;
  };
  for (const size_t index : holder_indexes ? holder_indexes.mapped() : std::vector<size_t>()) {
    const Target& holder = inventory.targets[index];
    if (can_add_domain(holder)) {
      domains.push_back(holder.domain);
    } else {
      context_.rpc().Send(holder.node, EndReservationLeaseNotice{object});
    }
  }
  if (domains.size() >= replica_count) co_return true;

  const ReserveReplicaRequest request{.object = state.catalog().MakeRecord(*id).object,
                                      .is_committed = true};
  const uint64_t size = request.object.size;
  while (domains.size() < replica_count) {
    auto candidates = inventory.targets | std::views::filter([&](const Target& target) {
                        return can_add_domain(target) && size < target.min_refused_size;
                      });
    if (candidates.empty()) co_return false;
    // In a full space, that is the node which has lost the reservation.
    Target& target = *std::ranges::max_element(candidates, {}, &Target::unreserved_bytes);
    const Result<EmptyReply> reply = co_await CallOrForward(
        context_, target.node, request, context_.loop().MakeDeadline(context_.GetFailureTimeout()));
    if (reply.ok()) {
      domains.push_back(target.domain);
      target.unreserved_bytes = SubtractSaturating(target.unreserved_bytes, size);
    } else {
      target.min_refused_size = reply.code() == ErrorCode::kBackpressure ? size : 0;
    }
  }
  co_return true;
}

}  // namespace rostrum
