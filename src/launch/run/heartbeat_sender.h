#pragma once

#include <algorithm>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "launch/admin_session.h"
#include "protocol/space_directory.h"
#include "protocol/supervision_messages.h"

namespace rostrum {

inline Duration GetHeartbeatInterval(const SpaceSettings& settings) {
  return std::min<Duration>(settings.failure_timeout / 16, std::chrono::milliseconds(250));
}

// Returns a session that does not stay on a silent node for as long as a standby waits.
AdminSession MakeSupervisionSession(const SpaceDirectory& space);
session::ObserveRunRequest MakeObserveRequest(const SpaceDirectory& space, std::string stream);

// Repeats a heartbeat from its own thread, so that no slow call of the supervisor delays it.
class HeartbeatSender {
 public:
  HeartbeatSender(const SpaceDirectory& space, std::string stream);

  // Sends `heartbeat` once, and returns whether it was stored. No value ends the heartbeats.
  bool SetHeartbeat(std::optional<RunHeartbeat> heartbeat);

 private:
  bool SendHeartbeat();

  std::mutex mutex_;
  AdminSession admin_;
  session::ObserveRunRequest request_;
  std::jthread thread_;
};

}  // namespace rostrum
