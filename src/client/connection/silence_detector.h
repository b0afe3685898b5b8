#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.h"
#include "client/call_context.h"

namespace rostrum::client {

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

 private:
  Duration suspicion_timeout_;
  TimePoint last_check_time_;
  Duration silence_{};
  bool has_sent_ping_ = false;
};

}  // namespace rostrum::client
