#include "client/get/read_lease.h"

#include "client/put/put_sequencer.h"

namespace rostrum::client {

std::unique_ptr<ReadLease> ReadLease::Acquire(Session& session, const ReceivedObject& reply) {
  if (!std::holds_alternative<session::RemoteLocation>(reply.message.location)) return nullptr;
  return std::unique_ptr<ReadLease>(new ReadLease(session, reply));
}

ReadLease::ReadLease(Session& session, ReceivedObject reply)
    : reply_(std::move(reply)),
      renewal_interval_(session.connections->GetSpaceAccess().suspicion_timeout),
      message_{.notice = {.object = reply_.message.object.id, .lease_id = GenerateRandomId()}} {
  for (const NodeContact& node : std::get<session::RemoteLocation>(reply_.message.location).nodes)
    message_.holders.push_back(node.GetId());
  RenewIfDue();
}

ReadLease::~ReadLease() {
  message_.notice.is_ended = true;
  reply_.connection->Send(message_);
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
  reply_.connection->Send(message_);
}

}  // namespace rostrum::client
