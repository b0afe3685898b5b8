#include "node/session/client_session.h"

#include "base/errors.h"

namespace rostrum {
namespace {

// Each client gets other nodes, so that the clients of a failed node spread out.
std::vector<NodeContact> ChooseFailoverNodes(EventLoop& loop, const ClusterView& view) {
  constexpr size_t kFailoverNodeCount = 4;
  std::vector<NodeId> peers = ChoosePeerSet(view.map(), view.local_node());
  std::erase_if(peers, [&](NodeId peer) { return !view.IsResponsive(peer); });
  const uint32_t start = loop.GenerateRandom();
  std::vector<NodeContact> contacts;
  for (size_t i = 0; i < std::min(peers.size(), kFailoverNodeCount); ++i) {
    contacts.push_back(view.map().FindNode(peers[(start + i) % peers.size()])->contact);
  }
  return contacts;
}

}  // namespace

ClientSession::ClientSession(std::unique_ptr<SessionChannel> channel, PutServices& services,
                             ObjectReader& reader, SharedStepReads& shared_step_reads,
                             AdminService& admin)
    : services_(services),
      channel_(std::move(channel)),
      context_{.loop = services.loop,
               .rpc = services.rpc,
               .view = services.view,
               .leaders = services.leaders,
               .store = services.store,
               .reader = reader,
               .shared_step_reads = shared_step_reads,
               .dispatcher = dispatcher_,
               .is_local = channel_->IsLocal(),
               .remote_writer{services.rpc, services.view, *channel_}},
      admin_handlers_(admin.RegisterSession(dispatcher_)),
      handlers_(dispatcher_) {
  handlers_.Register(this, &ClientSession::AnswerHello);
  handlers_.Register(this, &ClientSession::AnswerPing);
  handlers_.Register(this, &ClientSession::RecordHeartbeat);
  handlers_.Register(this, &ClientSession::EndOperations);
  handlers_.Register(this, &ClientSession::ReleasePins);
  handlers_.Register(this, &ClientSession::ForwardReadLease);
  handlers_.Register(this, &ClientSession::SharePinsWithChild);
}

Result<session::HelloReply> ClientSession::AnswerHello(const session::HelloRequest& request) {
  context_.remote_writer.set_host(request.host);
  const ClusterView& view = context_.view;
  if (!view.IsReady()) return session::HelloReply{};
  if (!operations_) operations_.emplace(context_, services_);
  return session::HelloReply{.node = view.map().FindNode(view.local_node())->contact,
                             .is_ready = true,
                             .failover_nodes = ChooseFailoverNodes(context_.loop, view),
                             .map_epoch = view.map().epoch};
}

Result<EmptyReply> ClientSession::AnswerPing(const session::PingRequest& /*request*/) {
  ROSTRUM_RETURN_IF_ERROR(channel_->CheckAdmission());
  const ClusterSnapshot& snapshot = context_.view.snapshot();
  // A local client has the same faulty link. Through another node, it would take events of its
  // groups whose objects it cannot download.
  const bool shares_fault = context_.is_local && context_.view.is_quarantined();
  if (context_.view.IsReady() && (!snapshot.is_isolated || shares_fault)) return EmptyReply{};
  return MakeError(ErrorCode::kUnavailable,
                   "the node is disconnected from its space: most other nodes do not answer it. {}",
                   kLostQuorumRemedy);
}

void ClientSession::RecordHeartbeat(const session::HeartbeatNotice& /*notice*/) {
  silent_check_count_ = 0;
  context_.heartbeat_time = context_.loop.GetTime();
  silence_reporter_.CancelAll();
  if (heartbeat_watch_.GetTaskCount() == 0) heartbeat_watch_.Spawn(WatchHeartbeats());
}

// It counts checks instead of time, so that this node's own pause is not taken for the client's.
Task<> ClientSession::WatchHeartbeats() {
  constexpr uint32_t kMaxSilentCheckCount = 8;
  for (; silent_check_count_ < kMaxSilentCheckCount; ++silent_check_count_) {
    // Where nodes are starved of CPU time, so are clients.
    const int divisor = context_.view.snapshot().is_overloaded ? 1 : 4;
    co_await Sleep(context_.loop, context_.view.settings().GetSuspicionTimeout() / divisor);
  }
  if (!operations_) co_return;
  silence_reporter_.Spawn(ReportSilentMembers(operations_->subscriptions.CloseSubscriptions()));
}

Task<> ClientSession::ReportSilentMembers(std::vector<SilentMemberNotice> notices) {
  // A short pause, as on an overloaded host, needs no operator.
  constexpr Duration kMinReportedTime = std::chrono::seconds(2);
  while (!notices.empty() && operations_) {
    co_await Sleep(context_.loop, SilentMemberNotice::kInterval);
    for (SilentMemberNotice& notice : notices) {
      notice.silent_time = context_.loop.GetTime() - context_.heartbeat_time;
      if (notice.silent_time >= kMinReportedTime) context_.leaders.SendNotice(notice.shard, notice);
    }
  }
}

void ClientSession::EndOperations(const session::CloseNotice& /*notice*/) { operations_.reset(); }

void ClientSession::ReleasePins(const session::ReleasePinsNotice& notice) {
  for (const PinId pin : notice.pins) context_.pins.ReleasePin(pin);
}

// Like a pin, a lease outlasts the session's operations.
void ClientSession::ForwardReadLease(const session::ForwardReadLeaseNotice& message) {
  for (const NodeId holder : message.holders) context_.rpc.Send(holder, message.notice);
}

void ClientSession::SharePinsWithChild(const session::ForkNotice& /*notice*/) {
  channel_->RetainUntilPipeCloses(std::make_shared<PinTable>(context_.pins));
}

}  // namespace rostrum
