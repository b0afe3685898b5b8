#pragma once

#include <memory>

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

  const ReceivedObject reply_;
  const Duration renewal_interval_;
  session::ForwardReadLeaseNotice message_;
  TimePoint renewal_time_ = TimePoint::min();
};

}  // namespace rostrum::client
