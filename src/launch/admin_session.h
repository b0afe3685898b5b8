#pragma once

#include <memory>
#include <utility>

#include "client/admin_client.h"

namespace rostrum {

// Sends idempotent requests, and reconnects if its node fails. Not thread-safe.
class AdminSession {
 public:
  // `call` applies to each connection attempt.
  AdminSession(ConnectOptions connect, CallOptions call,
               NodeRequirement requirement = NodeRequirement::kRunning)
      : connect_(std::move(connect)), call_(std::move(call)), requirement_(requirement) {}

  template <RequestMessage Request>
  Result<typename Request::Reply> Call(const Request& request) {
    if (admin_) {
      Result<typename Request::Reply> reply = admin_->Call(request);
      if (reply.ok()) return reply;
      admin_.reset();
    }
    auto admin = AdminClient::Connect(connect_, call_, requirement_);
    ROSTRUM_RETURN_IF_ERROR(admin);
    admin_ = *std::move(admin);
    return admin_->Call(request);
  }

 private:
  ConnectOptions connect_;
  CallOptions call_;
  NodeRequirement requirement_;
  std::unique_ptr<AdminClient> admin_;
};

}  // namespace rostrum
