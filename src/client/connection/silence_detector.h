#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.h"
#include "client/call_context.h"

namespace rostrum::client {

// True if the peer of `socket` is on this host, and the thread that serves its sessions is running
// or waiting for a core.
bool IsLocalNodeRunnable(int socket);

// Decides when to ping a node and when to suspect it. The time between two checks counts as at
// most one check interval, so this process's own pauses and idle periods raise no alarm.
class SilenceDetector {
 public:
  enum class Action : uint8_t { kNone, kSendPing, kSuspectNode };

  explicit SilenceDetector(Duration suspicion_timeout) : suspicion_timeout_(suspicion_timeout) {}

  // The longest time to listen between two calls of RecordSilence.
  Duration GetCheckInterval() const { return std::min(kCheckInterval, suspicion_timeout_ / 8); }

  void RecordActivity(TimePoint now) {
    last_check_time_ = now;
    silence_ = {};
    has_sent_ping_ = false;
  }

  Action RecordSilence(TimePoint now) {
    silence_ += std::min(now - std::exchange(last_check_time_, now), GetCheckInterval());
    if (silence_ >= suspicion_timeout_) return Action::kSuspectNode;
    if (silence_ < suspicion_timeout_ / 4) return Action::kNone;
    return std::exchange(has_sent_ping_, true) ? Action::kNone : Action::kSendPing;
  }

  // A runnable node is overloaded rather than frozen, and a failover would add to the host's load.
  bool ShouldWaitForRunnableNode() const {
    return silence_ < kRunnableTimeoutFactor * suspicion_timeout_;
  }

 private:
  static constexpr int kRunnableTimeoutFactor = 10;

  Duration suspicion_timeout_;
  TimePoint last_check_time_;
  Duration silence_{};
  bool has_sent_ping_ = false;
};

}  // namespace rostrum::client
