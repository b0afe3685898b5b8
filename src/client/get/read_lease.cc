#include "client/get/read_lease.h"

#include "client/put/put_sequencer.h"

namespace rostrum::client {

bool ReadLease::IsRequired(const ReceivedObject& reply) {
  return std::holds_alternative<session::RemoteLocation>(reply.message.location) &&
         reply.message.object.size >= kMinRelayedBytes;
}

ReadLease::ReadLease(Session& session, const ReceivedObject& reply)
    : connection_(*reply.connection),
      renewal_interval_(session.connections->GetSpaceAccess().suspicion_timeout),
      message_{.notice = {.object = reply.message.object.id, .lease_id = GenerateRandomId()}} {
  for (const NodeContact& node : std::get<session::RemoteLocation>(reply.message.location).nodes)
    message_.holders.push_back(node.GetId());
  RenewIfDue();
}

ReadLease::~ReadLease() {
  message_.notice.is_ended = true;
  connection_.Send(message_);
}

void ReadLease::RenewIfDue() {
  if (Clock::now() < renewal_time_) return;
  renewal_time_ = Clock::now() + renewal_interval_;
  connection_.Send(message_);
}

}  // namespace rostrum::client
