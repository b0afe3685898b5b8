#include "directory/drop_sender.h"

#include <algorithm>
#include <chrono>
#include <set>

#include "cluster/request_forwarder.h"

namespace rostrum {
namespace {

constexpr ptrdiff_t kMaxDropsPerRequest = 1024;
constexpr size_t kMaxConfirmedDropsPerCommand = 1024;
// A small request delays the next one. Otherwise drops take as many messages as commits do.
constexpr ptrdiff_t kMinBatchSize = 256;
constexpr Duration kBatchDelay = std::chrono::milliseconds(5);
constexpr Duration kConfirmationDelay = std::chrono::milliseconds(200);

// Sends `request` through `relay`, which may reach a `holder` that the leader does not.
Task<Result<DropReplicasReply>> ForwardDrops(const LeaderContext& context, NodeId holder,
                                             const DropReplicasRequest& request, NodeId relay) {
  const Duration timeout = context.GetFailureTimeout() / 4;
  const ForwardRequest forward{holder, std::string(DropReplicasRequest::kType.name),
                               Encode(request), timeout, DropReplicasRequest::kType.plane};
  const Result<Bytes> reply =
      co_await context.rpc().Call(relay, forward, context.loop().MakeDeadline(timeout));
  ROSTRUM_CO_RETURN_IF_ERROR(reply);
  co_return DecodeResult<DropReplicasReply>(*reply);
}

// Cycles through the shard's responsive voters and this node.
NodeId SelectNextVoter(const LeaderContext& context, NodeId previous) {
  const ClusterView& view = context.view();
  std::set<NodeId> voters = {view.local_node()};
  if (view.map().HasRaftGroup(context.shard())) {
    for (const NodeId voter : view.map().GetPlacement(context.shard()).voters) {
      if (view.IsResponsive(voter)) voters.insert(voter);
    }
  }
  const auto next = voters.upper_bound(previous);
  return next == voters.end() ? *voters.begin() : *next;
}

// Sets `live_objects` and `sole_replicas`.
void AddLiveVersions(const ShardState& state, DropReplicasRequest& request) {
  for (const DroppedReplica& drop : request.replicas) {
    const std::optional<VersionId> id = state.catalog().FindObject(drop.object);
    if (!id) continue;
    request.live_objects.insert(drop.object);
    const ReplicaList& replicas = state.catalog().GetVersion(*id).replicas;
    if (replicas.size() == 1) request.sole_replicas[drop.object] = replicas[0].GetId();
  }
}

}  // namespace

DropSender::DropSender(const LeaderContext& context, const CutPins& pins) : context_(context) {
  tasks_.Spawn(EnqueueInheritedDrops(pins));
}

Task<> DropSender::EnqueueInheritedDrops(const CutPins& pins) {
  ClaimTable::DropTable::Cursor cursor(context_.state().claims().drops());
  std::vector<DroppedReplica> drops;
  size_t visit_count = 0;
  for (const auto* drop = cursor.ReadNextRow().second; drop != nullptr;
       drop = cursor.ReadNextRow().second) {
    if (!pins.ContainsObject(drop->object)) drops.push_back(*drop);
    if (++visit_count % kScanStepSize != 0) continue;
    EnqueueDrops(std::exchange(drops, {}));
    co_await Sleep(context_.loop(), Duration::zero());
  }
  EnqueueDrops(drops);
}

void DropSender::EnqueueDrops(const std::vector<DroppedReplica>& drops) {
  for (const DroppedReplica& drop : drops) {
    const auto [entry, is_new] = queues_.try_emplace({drop.replica.node, drop.replica.incarnation});
    entry->second.push_back(drop);
    if (is_new) tasks_.Spawn(SendDrops(entry->first));
  }
}

Task<> DropSender::SendDrops(Holder holder) {
  EventLoop& loop = context_.loop();
  co_await Sleep(loop, Duration::zero());  // Collects the drops of the entries that apply together.
  std::deque<DroppedReplica>& queue = queues_.at(holder);
  NodeId relay = context_.rpc().local_node();
  while (!queue.empty() && context_.state().map().IsLive(holder.first, holder.second)) {
    const ptrdiff_t drop_count = std::min(std::ssize(queue), kMaxDropsPerRequest);
    DropReplicasRequest request;
    request.replicas.assign(queue.begin(), queue.begin() + drop_count);
    AddLiveVersions(context_.state(), request);
    auto call = relay == context_.rpc().local_node()
                    ? context_.rpc().Call(holder.first, request,
                                          loop.MakeDeadline(context_.GetFailureTimeout() / 4))
                    : ForwardDrops(context_, holder.first, request, relay);
    const Result<DropReplicasReply> reply = co_await call;
    if (reply.ok()) {
      queue.erase(queue.begin(), queue.begin() + drop_count);
      AddConfirmation(holder, request, *reply);
      if (drop_count + std::ssize(queue) < kMinBatchSize) co_await Sleep(loop, kBatchDelay);
    } else {
      co_await Sleep(loop, context_.GetRetryDelay());
      relay = SelectNextVoter(context_, relay);
    }
  }
  queues_.erase(holder);
}

void DropSender::AddConfirmation(Holder holder, const DropReplicasRequest& request,
                                 const DropReplicasReply& reply) {
  ConfirmDropsCommand::Confirmation confirmation{holder.first, holder.second};
  if (reply.incarnation == holder.second) confirmation.decided_below = reply.decided_below;
  for (const DroppedReplica& drop : request.replicas) {
    confirmation.generations.push_back(drop.replica.generation);
  }
  confirmations_.push_back(std::move(confirmation));
  if (confirmations_.size() == 1) tasks_.Spawn(CommitConfirmations());
}

Task<> DropSender::CommitConfirmations() {
  bool has_backlog = false;
  while (!confirmations_.empty()) {
    if (!has_backlog) co_await Sleep(context_.loop(), kConfirmationDelay);
    ConfirmDropsCommand command;
    size_t drop_count = 0;
    for (const ConfirmDropsCommand::Confirmation& confirmation : confirmations_) {
      if (drop_count >= kMaxConfirmedDropsPerCommand) break;
      command.confirmations.push_back(confirmation);
      drop_count += confirmation.generations.size();
    }
    auto proposal = context_.Propose(command);
    const Result<EmptyReply> result = co_await proposal;
    has_backlog = result.ok() && drop_count >= kMaxConfirmedDropsPerCommand;
    if (result.ok()) {
      confirmations_.erase(confirmations_.begin(),
                           confirmations_.begin() + std::ssize(command.confirmations));
    }
  }
}

}  // namespace rostrum
