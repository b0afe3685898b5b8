#include "net/rpc_relay.h"

#include "base/errors.h"
#include "base/future.h"
#include "net/async_socket.h"
#include "net/connection_race.h"

namespace rostrum {
namespace {

Task<Result<RelayedConnection>> ConnectThroughRelay(EpollLoop& loop, const Connector& connector,
                                                    NodeId node, NodeId relay, TimePoint deadline) {
  auto connect = connector.ConnectToNode(loop, relay, Plane::kRelay, deadline);
  Result<FileDescriptor> descriptor = co_await connect;
  ROSTRUM_CO_RETURN_IF_ERROR(descriptor);
  AsyncSocket socket(loop, std::move(*descriptor));
  ROSTRUM_CO_RETURN_IF_ERROR(co_await socket.SendAll(ViewBytes(node), deadline));
  std::byte confirmation{};
  ROSTRUM_CO_RETURN_IF_ERROR(co_await socket.ReceiveAll(ViewMutableBytes(confirmation), deadline));
  co_return RelayedConnection{socket.Release(), relay};
}

}  // namespace

Task<Result<RelayedConnection>> ConnectThroughRelays(EpollLoop& loop, const Connector& connector,
                                                     NodeId node, std::vector<NodeId> relays,
                                                     TimePoint deadline) {
  std::vector<Task<Result<RelayedConnection>>> attempts;
  attempts.reserve(relays.size());
  for (const NodeId relay : relays)
    attempts.push_back(ConnectThroughRelay(loop, connector, node, relay, deadline));
  return RaceConnections(loop, std::move(attempts), Duration::zero());
}

Task<> RelayConnection(EpollLoop& loop, const Connector& connector, FileDescriptor socket,
                       Duration acknowledgement_timeout) {
  AsyncSocket caller(loop, std::move(socket));
  const TimePoint deadline = loop.MakeDeadline(acknowledgement_timeout);
  NodeId node{};
  Status status = co_await caller.ReceiveAll(ViewMutableBytes(node), deadline);
  if (!status.ok()) co_return;
  auto connect = connector.ConnectToNode(loop, node, Plane::kData, deadline);
  Result<FileDescriptor> descriptor = co_await connect;
  if (!descriptor.ok()) co_return;
  AsyncSocket callee(loop, std::move(*descriptor));
  SetAcknowledgementTimeout(caller.descriptor(), acknowledgement_timeout);
  SetAcknowledgementTimeout(callee.descriptor(), acknowledgement_timeout);
  const std::byte confirmation{};
  status = co_await caller.SendAll(ViewBytes(confirmation), deadline);
  if (!status.ok()) co_return;
  const Future<Status> outcome(loop);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(ForwardBytes(caller, callee, acknowledgement_timeout), outcome));
  tasks.Spawn(ResolveFuture(ForwardBytes(callee, caller, acknowledgement_timeout), outcome));
  co_await outcome.Wait();
}

}  // namespace rostrum
