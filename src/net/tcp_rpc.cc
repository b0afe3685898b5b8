#include "net/tcp_rpc.h"

#include <algorithm>
#include <random>
#include <vector>

#include "base/errors.h"
#include "net/acceptor.h"
#include "net/descriptor_budget.h"
#include "net/rpc_relay.h"

namespace rostrum {
namespace {

// A link is closed after one to two of these intervals without a message or a pending call.
constexpr Duration kIdleCheckInterval = std::chrono::seconds(30);
// What a plane keeps when descriptors are short: enough for the overlay or a group's voters.
constexpr size_t kMinIncomingConnectionCount = 8;
// These divide the acknowledgement timeout. A host that has not answered a connection for the first
// is tried through relays. The second is the timeout of a connection that another adapter can
// replace.
constexpr int kDetourDelayDivisor = 20;
constexpr int kAdapterTimeoutDivisor = 4;
// One relay may be behind the same cut.
constexpr size_t kRacedRelayCount = 3;

Status MakeQueueFullError() {
  return MakeError(ErrorCode::kUnavailable, "the send queue has reached its limit of {} bytes",
                   kMaxQueuedBytes);
}

Status MakeQuarantineError() {
  return {ErrorCode::kUnavailable, "this node has left the space because its link is faulty"};
}

}  // namespace

// The path to one plane of one node. It ends with its connection; the next message creates another.
struct TcpRpc::Link : std::enable_shared_from_this<Link> {
  std::shared_ptr<FrameConnection> connection;  // Null until the handshake has finished.
  std::vector<OutgoingMessage> waiting_messages;
  uint64_t waiting_bytes = 0;
  size_t pending_call_count = 0;
  bool was_used = true;  // Since the last idle check.
  bool has_host_answered = false;
  TaskGroup connect_task;
  TaskGroup detour_task;  // Connects a direct link's detour, or watches the relay of a detour.
};

TcpRpc::TcpRpc(EpollLoop& loop, NodeId local_node, Connector& connector,
               const PlaneArray& local_planes, Duration acknowledgement_timeout)
    : Rpc(loop, local_node),
      epoll_loop_(loop),
      connector_(connector),
      local_planes_(local_planes),
      acknowledgement_timeout_(acknowledgement_timeout) {}

TcpRpc::~TcpRpc() = default;

void TcpRpc::SetEndpoint(NodeId node, const Endpoint& endpoint) {
  if (!connector_.SetEndpoint(node, endpoint)) return;
  for (const std::unique_ptr<TcpRpc>& rpc : local_planes_) {
    const auto close_links = [rpc = rpc.get(), node] {
      for (const Plane plane : {Plane::kControl, Plane::kConsensus, Plane::kData, Plane::kRelay}) {
        rpc->CloseLink({node, plane}, {ErrorCode::kUnavailable, "the node's address has changed"});
      }
    };
    if (rpc.get() == this) {
      close_links();  // The caller's next message goes to the new address.
    } else {
      rpc->loop().Post(close_links);
    }
  }
}

Task<Result<NodeId>> TcpRpc::IdentifyNode(Endpoint endpoint, TimePoint deadline) {
  auto connect =
      connector_.ConnectToEndpoint(epoll_loop_, std::move(endpoint), Plane::kControl, deadline);
  const Result<Connector::Connection> connection = co_await connect;
  if (!connection.ok()) FreeDescriptorsForRetry();
  ROSTRUM_CO_RETURN_IF_ERROR(connection);
  co_return connection->node;
}

void TcpRpc::EnableDetours(const std::vector<MessageType>& types, const RelayLister& list_relays) {
  detour_type_ids_.clear();
  for (const MessageType& type : types) detour_type_ids_.push_back(type.id);
  list_relays_ = list_relays;
}

void TcpRpc::SetQuarantined(bool is_quarantined) {
  is_quarantined_ = is_quarantined;
  if (!is_quarantined) return;
  while (!links_.empty()) CloseLink(links_.begin()->first, MakeQuarantineError());
  for (const auto& connection : std::exchange(incoming_connections_, {})) connection->Close();
  relay_tasks_.CancelAll();
}

void TcpRpc::ServeRelay(FileDescriptor socket) {
  if (is_quarantined_ || !ChargeDescriptor(socket, DescriptorUse::kIncomingRpc).ok()) return;
  relay_tasks_.Spawn(
      RelayConnection(epoll_loop_, connector_, std::move(socket), acknowledgement_timeout_));
}

void TcpRpc::ServeConnection(FileDescriptor socket) {
  if (is_quarantined_) return;
  // Displacing another connection lets every peer make progress, where a refusal would not.
  if (!ChargeDescriptor(socket, DescriptorUse::kIncomingRpc).ok() &&
      incoming_connections_.size() >= kMinIncomingConnectionCount) {
    DisplaceIncomingConnection();
    std::ignore = ChargeDescriptor(socket, DescriptorUse::kIncomingRpc);
  }
  CheckForShortage();
  SetAcknowledgementTimeout(socket, acknowledgement_timeout_);
  const auto position = incoming_connections_.insert(
      incoming_connections_.end(),
      std::make_shared<FrameConnection>(epoll_loop_, std::move(socket)));
  (*position)->StartServer(dispatcher(), [this, position](const Status& /*reason*/) {
    incoming_connections_.erase(position);
  });
}

// Takes the oldest, but skips a few that carry heartbeats or a stream of requests.
void TcpRpc::DisplaceIncomingConnection() {
  auto& connections = incoming_connections_;
  for (size_t count = 0; count < kMinIncomingConnectionCount; ++count) {
    if (GetTimeSinceLastReceive(connections.front()->socket()) > acknowledgement_timeout_ / 8)
      break;
    connections.splice(connections.end(), connections, connections.begin());
  }
  connections.front()->Close();
  connections.pop_front();
}

// Otherwise a repeated broadcast would keep the links that it has, and never reach the other peers.
void TcpRpc::FreeDescriptorsForRetry() {
  if (!IsShortOfDescriptors(DescriptorUse::kOutgoingConnection)) return;
  for (const std::unique_ptr<TcpRpc>& rpc : local_planes_) {
    rpc->loop().Post([rpc = rpc.get()] {
      if (rpc->incoming_connections_.size() > kMinIncomingConnectionCount)
        rpc->DisplaceIncomingConnection();
    });
  }
}

void TcpRpc::CheckForShortage() {
  if (!IsShortOfDescriptors()) return;
  for (const std::unique_ptr<TcpRpc>& rpc : local_planes_)
    rpc->loop().Post([rpc = rpc.get()] { rpc->shortage_detected_.NotifyAll(); });
}

void TcpRpc::SendEncoded(NodeId node, MessageType type, Bytes payload) {
  PendingCall unused_call;
  std::ignore = RouteMessage({node, type.plane}, {type.id, {}, std::move(payload)}, unused_call);
}

Rpc::CallId TcpRpc::StartCall(NodeId node, MessageType type, Bytes payload,
                              ReplyCallback on_reply) {
  const CallId id{++call_count_};
  PendingCall call{.on_reply = std::move(on_reply)};
  Status status = RouteMessage({node, type.plane}, {type.id, id, std::move(payload)}, call);
  if (call.link != nullptr) ++call.link->pending_call_count;
  calls_.emplace(id, std::move(call));
  if (!status.ok()) PostReply(id, std::move(status));
  return id;
}

bool TcpRpc::CancelCall(CallId call) {
  const std::optional<PendingCall> pending = TakeCall(call);
  return !pending || pending->was_sent;
}

Status TcpRpc::RouteMessage(LinkKey destination, OutgoingMessage message, PendingCall& call) {
  if (message.payload.size() > kMaxFramePayloadBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "message size {} exceeds the limit of {} bytes",
                     message.payload.size(), kMaxFramePayloadBytes);
  }
  return destination.first == local_node()
             ? SendLocally(destination.second, std::move(message), call)
             : SendRemotely(destination, std::move(message), call);
}

Status TcpRpc::SendLocally(Plane plane, OutgoingMessage message, PendingCall& call) {
  TcpRpc& receiver = *local_planes_.at(ToInteger(plane));
  if (receiver.queued_local_bytes_ >= kMaxQueuedBytes) return MakeQueueFullError();
  const uint64_t size = sizeof(message) + message.payload.size();
  receiver.queued_local_bytes_ += size;
  call.was_sent = true;
  PostToPlane(receiver, [this, &receiver, size, message = std::move(message)] {
    receiver.queued_local_bytes_ -= size;
    Responder responder;
    if (message.call != CallId{}) {
      responder = [this, &receiver, id = message.call](Bytes reply, const ReplyLease& /*lease*/) {
        receiver.PostToPlane(*this, [this, id, reply = std::move(reply)]() mutable {
          FinishCall(id, std::move(reply));
        });
      };
    }
    receiver.dispatcher().Dispatch(message.type_id, message.payload, std::move(responder),
                                   {this, ToInteger(message.call)});
  });
  return {};
}

void TcpRpc::PostToPlane(TcpRpc& receiver, EventLoop::Callback callback) {
  if (&receiver == this) return loop().Post(std::move(callback));
  std::vector<EventLoop::Callback>& batch = local_batches_[&receiver];
  if (batch.empty()) {
    epoll_loop_.ScheduleFlush(FlushStage::kOtherLoops,
                              [this, &receiver] { FlushToPlane(receiver); });
  }
  batch.push_back(std::move(callback));
}

void TcpRpc::FlushToPlane(TcpRpc& receiver) {
  std::vector<EventLoop::Callback> batch = std::exchange(local_batches_[&receiver], {});
  // A lone request to a local shard is proposed without a wakeup (journal/small-object-latency.md).
  // With several, the data plane is busy and needs its thread. The other planes never lend theirs.
  const bool may_run =
      batch.size() == 1 && IsOnPlane(Plane::kData) && receiver.IsOnPlane(Plane::kConsensus);
  auto run_batch = [batch = std::move(batch)] {
    for (const EventLoop::Callback& callback : batch) callback();
  };
  if (may_run) {
    receiver.loop().PostOrRun(std::move(run_batch));
  } else {
    receiver.loop().Post(std::move(run_batch));
  }
}

Status TcpRpc::SendRemotely(LinkKey destination, OutgoingMessage message, PendingCall& call) {
  if (is_quarantined_) return MakeQuarantineError();
  Link* link = &GetOrCreateLink(destination);
  if (!link->connection && std::ranges::count(detour_type_ids_, message.type_id) > 0)
    link = &ChooseDetourLink(destination.first, *link);
  if (link->connection) {
    if (link->connection->GetQueuedBytes() >= kMaxQueuedBytes) return MakeQueueFullError();
    link->connection->SendFrame(message.type_id, ToInteger(message.call), message.payload);
    call.was_sent = true;
  } else {
    if (link->waiting_bytes >= kMaxQueuedBytes) return MakeQueueFullError();
    link->waiting_bytes += sizeof(message) + message.payload.size();
    link->waiting_messages.push_back(std::move(message));
  }
  call.link = link;
  return {};
}

TcpRpc::Link& TcpRpc::GetOrCreateLink(LinkKey key) {
  std::shared_ptr<Link>& link = links_[key];
  if (!link) {
    link = std::make_shared<Link>();
    link->connect_task.Spawn(ConnectLink(key, *link));
    if (idle_link_task_.GetTaskCount() == 0) idle_link_task_.Spawn(CloseIdleLinks());
  }
  link->was_used = true;
  return *link;
}

// The direct link keeps connecting, so the messages return to it once the path has healed.
TcpRpc::Link& TcpRpc::ChooseDetourLink(NodeId node, Link& direct_link) {
  if (const auto detour = links_.find({node, Plane::kRelay}); detour != links_.end()) {
    detour->second->was_used = true;
    return *detour->second;
  }
  if (direct_link.detour_task.GetTaskCount() == 0)
    direct_link.detour_task.Spawn(ConnectDetour(node, direct_link));
  return direct_link;
}

Task<> TcpRpc::ConnectDetour(NodeId node, Link& direct_link) {
  co_await Sleep(loop(), acknowledgement_timeout_ / kDetourDelayDivisor);
  // A process that is only slow or paused answers no sooner through a relay.
  if (direct_link.has_host_answered || !list_relays_) co_return;
  std::vector<NodeId> relays = list_relays_();
  std::erase(relays, node);
  if (relays.empty()) co_return;
  std::ranges::shuffle(relays, std::minstd_rand(loop().GenerateRandom()));
  relays.resize(std::min(relays.size(), kRacedRelayCount));
  auto connect = ConnectThroughRelays(epoll_loop_, connector_, node, std::move(relays),
                                      loop().MakeDeadline(acknowledgement_timeout_ / 4));
  Result<RelayedConnection> connection = co_await connect;
  if (!connection.ok()) co_return;

  const LinkKey key(node, Plane::kRelay);
  const auto detour = std::make_shared<Link>();
  links_.emplace(key, detour);
  for (OutgoingMessage& message : std::exchange(direct_link.waiting_messages, {})) {
    const bool is_moved = std::ranges::count(detour_type_ids_, message.type_id) > 0;
    if (const auto call = calls_.find(message.call); is_moved && call != calls_.end()) {
      --direct_link.pending_call_count;
      ++detour->pending_call_count;
      call->second.link = detour.get();
    }
    (is_moved ? *detour : direct_link).waiting_messages.push_back(std::move(message));
  }
  StartLink(key, *detour, std::move(connection->socket));
  detour->detour_task.Spawn(WatchRelay(node, connection->relay, *detour));
}

// The kernel of a paused relay still acknowledges every message.
Task<> TcpRpc::WatchRelay(NodeId node, NodeId relay, Link& link) {
  while (list_relays_ && std::ranges::count(list_relays_(), relay) > 0)
    co_await Sleep(loop(), acknowledgement_timeout_ / kDetourDelayDivisor);
  PostCloseLink({node, Plane::kRelay}, link,
                {ErrorCode::kUnavailable, "the relay of the connection is not responsive"});
}

std::optional<TcpRpc::PendingCall> TcpRpc::TakeCall(CallId call) {
  const auto entry = calls_.find(call);
  if (entry == calls_.end()) return std::nullopt;
  PendingCall pending = std::move(entry->second);
  calls_.erase(entry);
  if (pending.link != nullptr) --pending.link->pending_call_count;
  return pending;
}

void TcpRpc::FinishCall(CallId call, Result<Bytes> reply) {
  if (const auto pending = TakeCall(call)) pending->on_reply(std::move(reply));
}

void TcpRpc::PostReply(CallId call, Result<Bytes> reply) {
  loop().Post(
      [this, call, reply = std::move(reply)]() mutable { FinishCall(call, std::move(reply)); });
}

Task<> TcpRpc::ConnectLink(LinkKey key, Link& link) {
  const NodeConnectOptions options{.has_host_answered = &link.has_host_answered};
  Result<FileDescriptor> socket = co_await connector_.ConnectToNode(
      epoll_loop_, key.first, key.second, loop().MakeDeadline(kHandshakeTimeout), options);
  CheckForShortage();
  if (!socket.ok()) {
    FreeDescriptorsForRetry();
    co_return PostCloseLink(key, link, socket.status());
  }
  link.detour_task.CancelAll();
  StartLink(key, link, std::move(*socket));
}

// For the link's own tasks, which closing it destroys.
void TcpRpc::PostCloseLink(LinkKey key, Link& link, Status reason) {
  loop().Post([this, key, weak_link = link.weak_from_this(), reason = std::move(reason)] {
    if (!weak_link.expired()) CloseLink(key, reason);
  });
}

void TcpRpc::StartLink(LinkKey key, Link& link, FileDescriptor socket) {
  const bool has_other_adapter = connector_.CountSharedAdapters(key.first) > 1;
  SetAcknowledgementTimeout(
      socket, acknowledgement_timeout_ / (has_other_adapter ? kAdapterTimeoutDivisor : 1));
  link.connection = std::make_shared<FrameConnection>(epoll_loop_, std::move(socket));
  link.connection->StartClient(
      [this](const FrameHeader& header, ByteView payload) {
        FinishCall(CallId{header.call_id}, CopyBytes(payload));
      },
      [this, key](const Status& reason) { CloseLink(key, reason); });
  for (const OutgoingMessage& message : std::exchange(link.waiting_messages, {})) {
    if (message.call != CallId{}) {
      const auto entry = calls_.find(message.call);
      if (entry == calls_.end()) continue;  // CancelCall has reported it as never sent.
      entry->second.was_sent = true;
    }
    link.connection->SendFrame(message.type_id, ToInteger(message.call), message.payload);
  }
}

void TcpRpc::CloseLink(LinkKey key, const Status& reason) {
  const auto entry = links_.find(key);
  if (entry == links_.end()) return;
  const std::shared_ptr<Link> link = std::move(entry->second);
  links_.erase(entry);
  if (link->connection) link->connection->Close();
  if (link->pending_call_count == 0) return;
  for (auto& [id, call] : calls_) {
    if (call.link != link.get()) continue;
    call.link = nullptr;
    PostReply(id, Status(call.was_sent ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
                         reason.message()));
  }
}

Task<> TcpRpc::CloseIdleLinks() {
  for (bool is_short = false; !links_.empty();) {
    if (is_short) {
      co_await Sleep(loop(), acknowledgement_timeout_ / 8);
      is_short = IsShortOfDescriptors();
    } else {
      is_short = co_await shortage_detected_.Wait(loop().MakeDeadline(kIdleCheckInterval));
    }
    erase_if(links_, [](const auto& entry) {
      Link& link = *entry.second;
      const bool has_output = link.connection && link.connection->GetQueuedBytes() > 0;
      return !std::exchange(link.was_used, false) && link.pending_call_count == 0 && !has_output;
    });
  }
}

}  // namespace rostrum
