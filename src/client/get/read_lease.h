#pragma once

#include <memory>
#include <optional>

#include "client/get/object_source.h"
#include "protocol/read_lease_messages.h"

namespace rostrum::client {

// Keeps an object at a RemoteLocation readable on its holders until it is destroyed, also if the
// version retires between two requests of the download. Only one thread may use it.
class ReadLease {
 public:
  // Returns null unless `reply` has a RemoteLocation.
  static std::unique_ptr<ReadLease> Acquire(Session& session, const ReceivedObject& reply);

  ReadLease(const ReadLease&) = delete;
  ReadLease& operator=(const ReadLease&) = delete;
  ~ReadLease();

  const ReceivedObject& reply() const { return reply_; }
  // Returns `call` with an interruption check that renews the lease.
  CallContext AddRenewal(const CallContext& call);

 private:
  ReadLease(Session& session, ReceivedObject reply);
  void RenewIfDue();
  void CheckConnection();
  void SendNotice() const;

  ConnectionManager& connections_;
  const ReceivedObject reply_;
  // On a congested link, the first connection fails although its node still receives the notices,
  // and no other can be opened. So they go through both that and `connection_`.
  const std::shared_ptr<const void> open_socket_;
  std::shared_ptr<Connection> connection_;
  std::optional<PendingReply<EmptyReply>> ping_;  // On `connection_`.
  uint32_t missed_reply_count_ = 0;
  const Duration renewal_interval_;
  session::ForwardReadLeaseNotice message_;
  TimePoint renewal_time_;
};

}  // namespace rostrum::client
