#pragma once

#include <memory>
#include <utility>

#include "cli/options.h"
#include "client/admin_client.h"
#include "protocol/admin_messages.h"

namespace rostrum {

// A status describes whatever has not answered by then.
inline constexpr Duration kStatusTimeout = std::chrono::seconds(10);

// Fetches the status of a space repeatedly, and reconnects if its node fails. Not thread-safe.
class StatusSource {
 public:
  explicit StatusSource(ConnectionArguments connection) : connection_(std::move(connection)) {}

  Result<SpaceStatus> FetchStatus() {
    const session::StatusRequest request{connection_.call.timeout};
    if (admin_) {
      Result<SpaceStatus> status = admin_->Call(request);
      if (status.ok()) return status;
      admin_.reset();
    }
    auto admin = AdminClient::Connect(connection_.connect, connection_.call);
    ROSTRUM_RETURN_IF_ERROR(admin);
    admin_ = *std::move(admin);
    return admin_->Call(request);
  }

 private:
  ConnectionArguments connection_;
  std::unique_ptr<AdminClient> admin_;
};

}  // namespace rostrum
