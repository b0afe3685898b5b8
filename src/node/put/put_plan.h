// Decides which remote copies a put has. It has no side effects; PutCopies applies its actions.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"

namespace rostrum {

enum class TargetPhase : uint8_t {
  kReserving,
  kReceiving,  // Or syncing.
  kClaimed,
  kFailed,
};

// What the coordinator knows of one remote copy.
struct TargetState {
  NodeId node{};
  DomainId domain{};
  bool is_for_consumer = false;
  TargetPhase phase = TargetPhase::kReserving;
  bool is_suspect = false;
  bool is_slow = false;  // It is being raced.
  uint64_t received_bytes = 0;
  uint64_t interval_bytes = 0;         // Received in the present measurement interval.
  TimePoint stall_time = kNoDeadline;  // Without a reply or progress by then, it is hedged.

  // An active target counts towards the protection.
  bool IsActive(TimePoint now) const {
    return phase == TargetPhase::kClaimed ||
           (phase != TargetPhase::kFailed && !is_slow && !is_suspect && now < stall_time);
  }
};

struct PutState {
  uint64_t size = 0;
  uint32_t chunk_size = 0;
  bool is_inline = false;
  uint32_t replica_count = 0;
  bool has_local_copy = false;
  std::optional<DomainId> local_domain;  // Set while the local copy counts as protection.
  std::optional<NodeId> entry_node;      // The node to which the client writes.
  bool may_add_target = true;
  boost::container::small_vector<TargetState, 3> targets;

  TimePoint consumer_query_time = kNoDeadline;
  bool has_new_consumers = false;  // A query has just been answered.

  TimePoint interval_end_time = kNoDeadline;
  bool could_receive = false;  // The object was written and reserved when the interval began.
  bool is_racing = false;
};

// What all the puts of one node share.
struct PutRates {
  Duration measurement_interval{};
  // Only a race with another target shows whose link is slow. A race costs bandwidth, so a node
  // runs one at a time, and each race that gains nothing doubles the delay before the next.
  TimePoint next_race_time{};
  Duration race_backoff{};
};

struct PutAction {
  enum class Kind : uint8_t {
    kRemoveFailedTarget,
    kFailSuspectTarget,
    kCancelTarget,
    kAddTarget,          // On a consumer's node if possible.
    kAddConsumerTarget,  // On no other node.
    kQueryConsumers,
    kRaceTarget,
    kEndRace,
    kStartInterval,
  };

  Kind kind{};
  NodeId node{};

  bool operator==(const PutAction&) const = default;
};

struct PutPlan {
  // The caller applies them in order, and then plans again.
  boost::container::small_vector<PutAction, 2> actions;
  // Without actions, the plan holds until this time, or until the state changes.
  TimePoint expiry_time = kNoDeadline;
  bool is_covered = false;  // The active targets are in enough domains.
};

PutPlan PlanTargets(const PutState& state, const PutRates& rates, TimePoint now);

}  // namespace rostrum
