#include "cluster/space_initializer.h"

#include <algorithm>

#include "base/errors.h"
#include "base/future.h"
#include "cluster/map_changes.h"

namespace rostrum {
namespace {

constexpr size_t kMaxReleasedAttemptCount = 16;
constexpr int kMaxReserveCallCount = 4;

}  // namespace

SpaceInitializer::SpaceInitializer(Rpc& rpc, SeedSource& seeds, ClusterView& view,
                                   Discovery& discovery)
    : rpc_(rpc), seeds_(seeds), view_(view), discovery_(discovery), handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &SpaceInitializer::HandleInitialize);
  handlers_.Register(this, &SpaceInitializer::HandleReserveNode);
}

Task<Result<EmptyReply>> SpaceInitializer::HandleInitialize(InitializeRequest request) {
  EventLoop& loop = rpc_.loop();
  const TimePoint deadline = loop.MakeDeadline(request.timeout);
  while (view_.map().epoch == Epoch{}) {
    const TimePoint start_time = loop.GetTime();
    const Status status = co_await TryInitialize(request);
    if (view_.map().epoch != Epoch{}) break;
    if (!status.ok() && (status.code() != ErrorCode::kUnavailable || loop.HasPassed(deadline)))
      co_return status;
    // Discovery takes at most half of the time, and the jitter separates concurrent attempts.
    const Duration jitter =
        view_.settings().GetSuspicionTimeout() * (1 + loop.GenerateRandom() % 16) / 64;
    co_await view_.WaitForChange(loop.MakeDeadline(loop.GetTime() - start_time + jitter));
  }
  bootstrap_.reset();
  co_return EmptyReply{};
}

Task<Status> SpaceInitializer::TryInitialize(const InitializeRequest& request) {
  const std::vector<NodeDescription> nodes = co_await discovery_.DiscoverAllNodes();
  if (bootstrap_) co_return co_await SendBootstrap();
  const auto initialized = std::ranges::find(nodes, true, &NodeDescription::is_initialized);
  if (const size_t stale_count = std::ranges::count_if(nodes, &NodeDescription::has_stale_logs);
      stale_count > 0) {
    const auto has_current_state = [](const NodeDescription& node) {
      return node.is_initialized && !node.has_stale_logs;
    };
    const bool is_final = nodes.size() >= request.expected_node_count &&
                          std::ranges::none_of(nodes, has_current_state);
    co_return MakeError(is_final ? ErrorCode::kLost : ErrorCode::kUnavailable,
                        "{} of the {} running nodes lost their last logs before they could save "
                        "them in --spill-dir, and have only earlier ones; start any node that "
                        "still has its --data-dir, or run `rostrum recover`",
                        stale_count, nodes.size());
  }
  if (initialized != nodes.end()) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        "node {:?} has state of this space, but the {} running nodes have not "
        "recovered its controller; start the other nodes with their data directories",
        initialized->contact.name, nodes.size());
  }
  if (nodes.size() < request.expected_node_count) {
    co_return MakeError(ErrorCode::kUnavailable, "only {} of the {} expected nodes are running",
                        nodes.size(), request.expected_node_count);
  }
  Result<ClusterMap> map =
      CreateInitialMap(view_.settings(), nodes, rpc_.local_node(), request.planned_node_count);
  ROSTRUM_CO_RETURN_IF_ERROR(map);

  ReserveNodeRequest reservation{.attempt = rpc_.loop().GenerateRandom()};
  const bool is_reserved = co_await CallAllNodes(*map, reservation);
  Status status(ErrorCode::kUnavailable,
                "a node stopped answering, or another `rostrum init` has reserved it");
  if (is_reserved) status = co_await seeds_.MarkInitialized();
  if (status.ok()) {
    bootstrap_ = BootstrapRequest{std::move(*map)};
    co_return co_await SendBootstrap();
  }
  reservation.is_release = true;
  co_await CallAllNodes(*map, reservation);
  if (status.code() != ErrorCode::kAlreadyExists) co_return status;
  co_return MakeError(ErrorCode::kLost,
                      "this space was initialized earlier, but none of its {} running nodes has a "
                      "log; start the nodes with their data directories, or delete the space with "
                      "`rostrum down --discard`",
                      nodes.size());
}

// Any voter can become the leader that commits the first map, also one that has restarted.
Task<Status> SpaceInitializer::SendBootstrap() {
  const TimePoint deadline = rpc_.loop().MakeDeadline(view_.settings().GetSuspicionTimeout());
  std::vector<Task<Result<EmptyReply>>> calls;
  for (const NodeId voter : bootstrap_->map.controller.voters) {
    calls.push_back(rpc_.Call(voter, *bootstrap_, deadline));
  }
  co_await RunAll(rpc_.loop(), std::move(calls));
  co_return Status(ErrorCode::kUnavailable, "not every voter of the new controller has answered");
}

Task<bool> SpaceInitializer::CallAllNodes(const ClusterMap& map,
                                          const ReserveNodeRequest& request) {
  std::vector<BroadcastTarget> targets;
  for (const auto& [node, entry] : map.nodes)
    targets.push_back({node, entry.contact.endpoint, Encode(request)});
  const BroadcastOptions options{view_.settings().failure_timeout / 4};
  bool is_refused = false;
  for (int call_count = 0; call_count < kMaxReserveCallCount && !targets.empty(); ++call_count) {
    const auto replies = co_await Broadcast<ReserveNodeRequest>(rpc_, targets, options);
    size_t index = 0;
    for (BroadcastTarget& target : std::exchange(targets, {})) {
      const ErrorCode code = replies[index++].code();
      is_refused |= code == ErrorCode::kAlreadyExists;
      if (code != ErrorCode::kOk && code != ErrorCode::kAlreadyExists)
        targets.push_back(std::move(target));
    }
  }
  co_return targets.empty() && !is_refused;
}

Result<EmptyReply> SpaceInitializer::HandleReserveNode(const ReserveNodeRequest& request) {
  if (request.is_release) {
    if (reserved_attempt_ == request.attempt) reserved_attempt_.reset();
    released_attempts_.push_back(request.attempt);
    if (released_attempts_.size() > kMaxReleasedAttemptCount) released_attempts_.pop_front();
    return EmptyReply{};
  }
  if (reserved_attempt_.value_or(request.attempt) != request.attempt ||
      std::ranges::count(released_attempts_, request.attempt) > 0 ||
      discovery_.DescribeLocalNode().is_initialized) {
    return Status(ErrorCode::kAlreadyExists, "the node is reserved or initialized");
  }
  reserved_attempt_ = request.attempt;
  return EmptyReply{};
}

}  // namespace rostrum
