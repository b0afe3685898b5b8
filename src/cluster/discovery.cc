#include "cluster/discovery.h"

#include <algorithm>
#include <functional>

#include "base/sorted_maps.h"

namespace rostrum {

Task<bool> IsProcessRunning(Rpc& rpc, NodeEntry entry, Endpoint other_endpoint,
                            TimePoint deadline) {
  if (entry.contact.endpoint == other_endpoint) co_return false;
  auto identify = rpc.IdentifyNode(entry.contact.endpoint, deadline);
  const Result<NodeId> node = co_await identify;
  co_return node.ok() && *node == entry.contact.GetId();
}

Discovery::Discovery(Rpc& rpc, SeedSource& seeds, ClusterView& view, NodeDescription local_node)
    : rpc_(rpc),
      seeds_(seeds),
      view_(view),
      local_node_(std::move(local_node)),
      broadcaster_(rpc, view, std::bind_front(&Discovery::ResolveEndpoint, this)),
      handlers_(rpc.dispatcher()) {
  rpc_.SetEndpoint(rpc_.local_node(), local_node_.contact.endpoint);
  handlers_.Register(this, &Discovery::HandleDescribe);
  handlers_.Register(this, &Discovery::HandleDiscoverNodes);
  handlers_.Register<ProbeRequest>(
      [this](ProbeRequest /*request*/) { return local_node_.process; });
}

NodeDescription Discovery::DescribeLocalNode() const {
  NodeDescription description = local_node_;
  description.is_initialized |= view_.map().epoch != Epoch{};
  description.has_stale_logs &= view_.map().epoch == Epoch{};
  return description;
}

void Discovery::UpdateEndpoints(const ClusterMap& map) {
  VisitEntryPairs(view_.map().nodes, map.nodes,
                  [&](NodeId node, const NodeEntry* previous, const NodeEntry* current) {
                    if (current == nullptr) return;
                    const NodeEntry& entry = *current;
                    // A process that rejoins keeps its endpoint, but a stale one may have replaced
                    // it meanwhile.
                    const bool is_unchanged = previous != nullptr &&
                                              previous->process == entry.process &&
                                              previous->incarnation == entry.incarnation;
                    if (node == rpc_.local_node() || is_unchanged) return;
                    // The first map after a cold start lists the processes of the previous run.
                    const auto unmapped = unmapped_endpoints_.find(node);
                    if (unmapped == unmapped_endpoints_.end() ||
                        unmapped->second == entry.contact.endpoint || previous != nullptr) {
                      unmapped_endpoints_.erase(node);
                      rpc_.SetEndpoint(node, entry.contact.endpoint);
                    } else if (conflicting_nodes_.insert(node).second) {
                      tasks_.Spawn(ResolveConflict(node, entry));
                    }
                  });
}

void Discovery::LearnEndpoint(NodeId node, const Endpoint& endpoint) {
  if (node == rpc_.local_node()) return;
  const NodeEntry* entry = view_.map().FindNode(node);
  if (entry != nullptr && entry->contact.endpoint == endpoint) {
    if (unmapped_endpoints_.erase(node) > 0) rpc_.SetEndpoint(node, endpoint);
    return;
  }
  if (unmapped_endpoints_.size() >= kMaxNodeCount) return;
  unmapped_endpoints_[node] = endpoint;
  if (entry == nullptr || entry->state == NodeState::kDead) {
    rpc_.SetEndpoint(node, endpoint);
  } else if (conflicting_nodes_.insert(node).second) {
    tasks_.Spawn(ResolveConflict(node, *entry));
  }
}

// The check repeats until the conflict ends, because the mapped process may only be paused.
Task<> Discovery::ResolveConflict(NodeId node, NodeEntry entry) {
  while (unmapped_endpoints_.contains(node)) {
    auto check = IsProcessRunning(rpc_, entry, unmapped_endpoints_.at(node), MakeCallDeadline());
    const bool is_running = co_await check;
    const auto unmapped = unmapped_endpoints_.find(node);
    if (unmapped == unmapped_endpoints_.end()) break;
    rpc_.SetEndpoint(node, is_running ? entry.contact.endpoint : unmapped->second);
    if (is_running) unmapped_endpoints_.erase(unmapped);
    if (is_running || entry.state == NodeState::kDead) break;
    co_await Sleep(rpc_.loop(), view_.settings().failure_timeout / 4);
    const NodeEntry* current_entry = view_.map().FindNode(node);
    if (current_entry == nullptr) break;  // A recovery has lost its join.
    entry = *current_entry;
  }
  conflicting_nodes_.erase(node);
}

std::vector<NodeId> Discovery::ListUnmappedNodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(unmapped_endpoints_.size());
  for (const auto& [node, endpoint] : unmapped_endpoints_) nodes.push_back(node);
  return nodes;
}

TimePoint Discovery::MakeCallDeadline() const {
  return rpc_.loop().MakeDeadline(view_.settings().failure_timeout / 2);
}

Task<std::optional<NodeId>> Discovery::IdentifyNode(Endpoint endpoint) {
  return ResolveEndpoint({.endpoint = std::move(endpoint)}, MakeCallDeadline());
}

Task<std::optional<NodeId>> Discovery::ResolveEndpoint(BroadcastTarget target, TimePoint deadline) {
  const Endpoint& endpoint = *target.endpoint;
  if (target.node) {
    LearnEndpoint(*target.node, endpoint);
    co_return target.node;
  }
  if (endpoint == local_node_.contact.endpoint) co_return std::nullopt;
  auto identify = rpc_.IdentifyNode(endpoint, deadline);
  const Result<NodeId> node = co_await identify;
  if (!node.ok() || *node == rpc_.local_node()) co_return std::nullopt;
  LearnEndpoint(*node, endpoint);
  co_return *node;
}

Task<std::vector<NodeDescription>> Discovery::DiscoverAllNodes() {
  std::vector<Endpoint> frontier = co_await seeds_.LoadEndpoints(kMaxNodeCount);
  for (const auto& [node, endpoint] : unmapped_endpoints_) frontier.push_back(endpoint);
  for (const auto& [node, entry] : view_.map().nodes) {
    if (entry.state != NodeState::kDead) frontier.push_back(entry.contact.endpoint);
  }

  std::vector<NodeDescription> nodes = {DescribeLocalNode()};
  std::set<NodeId> described_nodes = {rpc_.local_node()};
  std::set<std::pair<std::string, uint16_t>> visited;
  const Bytes payload = Encode(DescribeRequest{rpc_.local_node(), local_node_.contact.endpoint});
  const BroadcastOptions options{view_.settings().failure_timeout / 2};
  while (!frontier.empty()) {
    std::vector<BroadcastTarget> targets;
    for (const Endpoint& endpoint : std::exchange(frontier, {})) {
      if (visited.emplace(endpoint.address, endpoint.port).second)
        targets.push_back({.endpoint = endpoint, .payload = payload});
    }
    const auto replies = co_await Broadcast<DescribeRequest>(rpc_, targets, options);
    for (size_t index = 0; index < replies.size(); ++index) {
      const Result<DescribeReply>& reply = replies[index];
      if (!reply.ok() || !described_nodes.insert(reply->node.contact.GetId()).second) continue;
      LearnEndpoint(reply->node.contact.GetId(), *targets[index].endpoint);
      nodes.push_back(reply->node);
      std::ranges::copy(reply->unmapped_endpoints, std::back_inserter(frontier));
    }
  }
  co_return nodes;
}

Result<DescribeReply> Discovery::HandleDescribe(const DescribeRequest& request) {
  DescribeReply reply{.node = DescribeLocalNode()};
  for (const auto& [node, endpoint] : unmapped_endpoints_)
    reply.unmapped_endpoints.push_back(endpoint);
  LearnEndpoint(request.sender, request.endpoint);
  return reply;
}

Task<Result<std::vector<NodeDescription>>> Discovery::HandleDiscoverNodes(
    DiscoverNodesRequest /*request*/) {
  co_return co_await DiscoverAllNodes();
}

}  // namespace rostrum
