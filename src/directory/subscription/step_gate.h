#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "directory/subscription/event_source.h"
#include "protocol/subscription_messages.h"

namespace rostrum {

// Returns the positions from which a new subscription receives only later rollbacks.
RollbackPositions GetRollbackPositions(const EventSource& source,
                                       const std::vector<std::string>& patterns);

// Holds back the events that one subscriber may not receive yet: all of them while it and the shard
// know different rollbacks, and with `complete_steps` those of pending steps.
class StepGate {
 public:
  StepGate(const EventSource& source, const SubscriptionSpec& spec)
      : source_(source), spec_(spec) {}

  bool HasSameRollbacks() const;
  // Returns the shard's rollbacks that affect the subscriber, and that its node does not know.
  std::vector<RollbackEvent> ListNewRollbacks() const;

  // Returns false if the event's name must wait for ReleaseNames, and then announces the version in
  // `batch`. Removes the data from the event of an incomplete step.
  bool AdmitEvent(VersionEvent& event, EventBatch& batch);
  // Returns the held names of `stream` whose step has been decided.
  std::vector<std::string> ReleaseNames(std::string_view stream);
  // Returns all held names of `stream`.
  std::vector<std::string> ReleaseAllNames(std::string_view stream);
  void ForgetName(const std::string& name);

  bool IsHoldingEvents() const { return !held_versions_.empty() || !HasSameRollbacks(); }
  // Fails while a name is held because its stream has no run.
  Status GetRefusal() const;

 private:
  struct HeldVersion {
    Version version = 0;
    int64_t step = 0;
  };
  using HeldNames = std::map<std::string, HeldVersion>;

  Revision GetPosition(std::string_view stream) const;

  const EventSource& source_;
  const SubscriptionSpec& spec_;
  std::map<std::string, HeldNames, std::less<>> held_versions_;  // By stream. No value is empty.
};

}  // namespace rostrum
