#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <utility>

#include "base/notifier.h"
#include "net/connector.h"
#include "net/frame_connection.h"
#include "net/rpc.h"

namespace rostrum {

// The Rpc of one plane of a node process. It opens one connection to each plane of each node that
// it sends to, and the replies return on that connection. Messages to its own node use no socket.
class TcpRpc : public Rpc {
 public:
  // Indexed by Plane.
  using PlaneArray = std::array<std::unique_ptr<TcpRpc>, 3>;

  TcpRpc(EpollLoop& loop, NodeId local_node, Connector& connector, const PlaneArray& local_planes,
         Duration acknowledgement_timeout);
  ~TcpRpc() override;

  void SetEndpoint(NodeId node, const Endpoint& endpoint) override;
  Task<Result<NodeId>> IdentifyNode(Endpoint endpoint, TimePoint deadline) override;
  void EnableDetours(const std::vector<MessageType>& types,
                     const RelayLister& list_relays) override;

  // Answers the requests that arrive on an authenticated connection.
  void ServeConnection(FileDescriptor socket);
  void ServeRelay(FileDescriptor socket);
  // See NodeNetwork::SetQuarantined.
  void SetQuarantined(bool is_quarantined);

 private:
  // A link through a relay has Plane::kRelay.
  using LinkKey = std::pair<NodeId, Plane>;
  struct Link;

  struct OutgoingMessage {
    uint32_t type_id = 0;
    CallId call{};  // 0 for a notification.
    Bytes payload;
  };

  struct PendingCall {
    ReplyCallback on_reply;
    Link* link = nullptr;  // Null for a local call, and for one that is about to fail.
    bool was_sent = false;
  };

  void SendEncoded(NodeId node, MessageType type, Bytes payload) override;
  CallId StartCall(NodeId node, MessageType type, Bytes payload, ReplyCallback on_reply) override;
  bool CancelCall(CallId call) override;

  // These record in `call` where the message went.
  Status RouteMessage(LinkKey destination, OutgoingMessage message, PendingCall& call);
  Status SendLocally(Plane plane, OutgoingMessage message, PendingCall& call);
  Status SendRemotely(LinkKey destination, OutgoingMessage message, PendingCall& call);

  // Runs `callback` on the loop of `receiver`, together with the others of this iteration.
  void PostToPlane(TcpRpc& receiver, EventLoop::Callback callback);
  void FlushToPlane(TcpRpc& receiver);
  bool IsOnPlane(Plane plane) const { return local_planes_.at(ToInteger(plane)).get() == this; }

  std::optional<PendingCall> TakeCall(CallId call);
  void FinishCall(CallId call, Result<Bytes> reply);
  void PostReply(CallId call, Result<Bytes> reply);

  Task<> ConnectLink(LinkKey key, Link& link);
  void StartLink(LinkKey key, Link& link, FileDescriptor socket);
  Link& GetOrCreateLink(LinkKey key);
  // Returns the link for a message that may take a detour, while `direct_link` is not connected.
  Link& ChooseDetourLink(NodeId node, Link& direct_link);
  Task<> ConnectDetour(NodeId node, Link& direct_link);
  Task<> WatchRelay(NodeId node, NodeId relay, Link& link);
  void PostCloseLink(LinkKey key, Link& link, Status reason);
  void CloseLink(LinkKey key, const Status& reason);
  Task<> CloseIdleLinks();
  // Has every plane close its idle links soon, if the process is short of descriptors.
  void CheckForShortage();
  void DisplaceIncomingConnection();
  // Call it after a failed attempt to connect.
  void FreeDescriptorsForRetry();

  EpollLoop& epoll_loop_;
  Connector& connector_;
  const PlaneArray& local_planes_;
  Duration acknowledgement_timeout_;
  std::atomic<uint64_t> queued_local_bytes_ = 0;  // Posted to this loop and not yet dispatched.
  boost::unordered_flat_map<const TcpRpc*, std::vector<EventLoop::Callback>> local_batches_;
  bool is_quarantined_ = false;
  uint64_t call_count_ = 0;
  boost::unordered_flat_map<CallId, PendingCall> calls_;
  boost::unordered_flat_map<LinkKey, std::shared_ptr<Link>> links_;
  std::list<std::shared_ptr<FrameConnection>> incoming_connections_;
  Notifier shortage_detected_{loop()};
  std::vector<uint32_t> detour_type_ids_;
  RelayLister list_relays_;
  TaskGroup idle_link_task_;
  TaskGroup relay_tasks_;
};

}  // namespace rostrum
