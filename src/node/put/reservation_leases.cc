#include "node/put/reservation_leases.h"

#include <algorithm>
#include <set>

#include "base/errors.h"

namespace rostrum {

ReservationLeases::~ReservationLeases() {
  for (const NodeId node : nodes_)
    services_.rpc.Send(node, EndReservationLeaseNotice{request_.object.id, may_have_committed_});
}

Task<Status> ReservationLeases::ReserveReplicas(const PutCopies& copies, TimePoint deadline) {
  constexpr size_t kMaxAskedNodeCount = 2 * kPeerSetSize;
  EventLoop& loop = services_.loop;
  const ClusterView& view = services_.view;
  const ObjectDescriptor& object = request_.object;
  const uint32_t replica_count = view.map().GetProtection(object.name).replica_count;
  std::set<NodeId> asked_nodes;
  std::set<DomainId> domains;
  const ReplicaPlacer::NodeFilter is_candidate = [&](NodeId node, DomainId domain) {
    return !copies.IsDomainCovered(domain) && !domains.contains(domain) &&
           !asked_nodes.contains(node);
  };
  Status failure(ErrorCode::kUnavailable, "too few nodes have reserved the missing replicas");
  // A silent node delays the put only briefly. It is asked again once no other is left.
  Duration call_timeout = services_.hedge.GetTimeout();
  std::vector<NodeId> silent_nodes;
  while (nodes_.size() + 1 < replica_count) {
    // No bytes are sent, so the size must not enter the placer's estimates of the links' load.
    const std::optional<NodeId> node =
        services_.placer.ChooseTarget(/*object_size=*/0, is_candidate, /*holders=*/{});
    if (!node && !silent_nodes.empty() && call_timeout < view.settings().GetSuspicionTimeout()) {
      for (const NodeId silent_node : silent_nodes) asked_nodes.erase(silent_node);
      call_timeout = view.settings().GetSuspicionTimeout();
      continue;
    }
    if (!node || asked_nodes.size() == kMaxAskedNodeCount || loop.HasPassed(deadline))
      co_return failure;
    asked_nodes.insert(*node);
    const DomainId domain = view.map().FindNode(*node)->domain;
    nodes_.push_back(*node);  // The destructor also notifies it if this task is cancelled.
    const TimePoint call_deadline = std::min(deadline, loop.MakeDeadline(call_timeout));
    const Result<EmptyReply> reply = co_await services_.rpc.Call(*node, request_, call_deadline);
    if (reply.ok()) {
      domains.insert(domain);
      continue;
    }
    nodes_.pop_back();
    services_.placer.RecordFailure(*node);
    if (reply.code() != ErrorCode::kBackpressure) {
      services_.rpc.Send(*node, EndReservationLeaseNotice{object.id});
      silent_nodes.push_back(*node);
      continue;
    }
    services_.capacity_shortage_end = loop.MakeDeadline(view.settings().failure_timeout);
    failure = MakeError(ErrorCode::kBackpressure,
                        "no capacity for {:?} ({} bytes) in {} failure domains, which a put with "
                        "lineage reserves: on {:?}, {}",
                        object.name, object.size, replica_count, view.map().GetNodeName(*node),
                        reply.status().message());
  }
  renewal_.Spawn(RenewLeases());
  co_return Status();
}

// A writer can stay open for any time.
Task<> ReservationLeases::RenewLeases() {
  const SpaceSettings& settings = services_.view.settings();
  while (true) {
    co_await Sleep(services_.loop, settings.failure_timeout);
    for (const NodeId node : nodes_) {
      const TimePoint deadline = services_.loop.MakeDeadline(settings.GetSuspicionTimeout());
      std::ignore = co_await services_.rpc.Call(node, request_, deadline);
    }
  }
}

}  // namespace rostrum
