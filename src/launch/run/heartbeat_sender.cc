#include "launch/run/heartbeat_sender.h"

#include <tuple>
#include <utility>

#include "base/polling_thread.h"

namespace rostrum {

AdminSession MakeSupervisionSession(const SpaceDirectory& space) {
  return {
      {.space = space.path()}, {space.settings().failure_timeout / 4}, NodeRequirement::kMember};
}

session::ObserveRunRequest MakeObserveRequest(const SpaceDirectory& space, std::string stream) {
  return {.stream = std::move(stream), .timeout = space.settings().GetSuspicionTimeout()};
}

HeartbeatSender::HeartbeatSender(const SpaceDirectory& space, std::string stream)
    : admin_(MakeSupervisionSession(space)),
      request_(MakeObserveRequest(space, std::move(stream))),
      thread_(StartPollingThread("heartbeat",
                                 [this, interval = GetHeartbeatInterval(space.settings())] {
                                   const std::lock_guard lock(mutex_);
                                   SendHeartbeat();
                                   return interval;
                                 })) {}

bool HeartbeatSender::SetHeartbeat(std::optional<RunHeartbeat> heartbeat) {
  const std::lock_guard lock(mutex_);
  request_.heartbeat = heartbeat;
  return SendHeartbeat();
}

bool HeartbeatSender::SendHeartbeat() { return request_.heartbeat && admin_.Call(request_).ok(); }

}  // namespace rostrum
