#include "client/get/read_lease.h"

#include "client/put/put_sequencer.h"

namespace rostrum::client {

std::unique_ptr<ReadLease> ReadLease::Acquire(Session& session, const ReceivedObject& reply) {
  if (!std::holds_alternative<session::RemoteLocation>(reply.message.location)) return nullptr;
  return std::unique_ptr<ReadLease>(new ReadLease(session, reply));
}

ReadLease::ReadLease(Session& session, ReceivedObject reply)
    : connections_(*session.connections),
      reply_(std::move(reply)),
      open_socket_(reply_.connection->KeepSocketOpen()),
      connection_(reply_.connection),
      renewal_interval_(session.connections->GetSpaceAccess().suspicion_timeout),
      message_{.notice = {.object = reply_.message.object.id, .lease_id = GenerateRandomId()}},
      renewal_time_(Clock::now() + renewal_interval_) {
  for (const NodeContact& node : std::get<session::RemoteLocation>(reply_.message.location).nodes)
    message_.holders.push_back(node.GetId());
  SendNotice();
}

ReadLease::~ReadLease() {
  message_.notice.is_ended = true;
  SendNotice();
}

CallContext ReadLease::AddRenewal(const CallContext& call) {
  return call.WithInterruption([this](bool is_interrupted) {
    RenewIfDue();
    return is_interrupted;
  });
}

void ReadLease::RenewIfDue() {
  if (Clock::now() < renewal_time_) return;
  renewal_time_ = Clock::now() + renewal_interval_;
  CheckConnection();
  SendNotice();
}

// A download need not wait on the connection, so nothing else may notice that its node has failed.
void ReadLease::CheckConnection() {
  constexpr uint32_t kMaxMissedReplyCount = 4;  // A lease lasts for 10 renewal intervals.
  connection_->ProcessAvailableReplies();
  if (ping_ && ping_->HasReply()) {
    const Status status = std::exchange(ping_, std::nullopt).value().TakeReply().status();
    if (!status.ok()) connection_->Fail(status.message());
  } else if (ping_ && ++missed_reply_count_ >= kMaxMissedReplyCount) {
    connection_->Fail("no reply during a download");
  }
  if (connection_->HasFailed()) {
    ping_.reset();
    CallContext poll_call(Clock::now(), {});
    Result<std::shared_ptr<Connection>> connection = connections_.GetConnection(poll_call);
    if (connection.ok()) connection_ = std::move(*connection);
  } else if (!ping_) {
    missed_reply_count_ = 0;
    auto ping = PendingReply<EmptyReply>::Start(connection_, session::PingRequest{});
    if (ping.ok()) ping_ = std::move(*ping);
  }
}

void ReadLease::SendNotice() const {
  reply_.connection->Send(message_);
  if (connection_ != reply_.connection) connection_->Send(message_);
}

}  // namespace rostrum::client
