#pragma once

#include "client/get/object_source.h"
#include "protocol/read_lease_messages.h"

namespace rostrum::client {

// Keeps an object at a RemoteLocation readable on its holders until it is destroyed, also if the
// version retires between two requests of the download. Only one thread may use it.
class ReadLease {
 public:
  // True if the download of `reply` can need several requests after its first bytes.
  static bool IsRequired(const ReceivedObject& reply);

  // Requires IsRequired.
  ReadLease(Session& session, const ReceivedObject& reply);
  ReadLease(const ReadLease&) = delete;
  ReadLease& operator=(const ReadLease&) = delete;
  ~ReadLease();

  void RenewIfDue();

 private:
  Connection& connection_;
  const Duration renewal_interval_;
  session::ForwardReadLeaseNotice message_;
  TimePoint renewal_time_ = TimePoint::min();
};

}  // namespace rostrum::client
