// Decides which remote copies a put has. It has no side effects; PutCopies applies its actions.
//
// There is one hedge rule: a target is hedged if another would finish much sooner, unless it only
// waits in the queue of a full link. A silent target never finishes, so its hedge starts at once.
// For a slow one, only a comparison shows whose link is at fault, so its hedge starts as a trial of
// a few chunks. The hedged target keeps receiving, and the first claims commit the put.
// A client uploads to one node at a time, so the trial for a slow upload is the put's next attempt.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"
#include "node/put/put_rates.h"
#include "node/put/transfer_meter.h"

namespace rostrum {

enum class TargetPhase : uint8_t { kReserving, kReceiving, kSyncing, kClaimed, kFailed };

// How much of the object a target may fetch.
enum class TargetMode : uint8_t {
  kRunning,
  kTrial,   // Only the first chunks.
  kPaused,  // Nothing. It keeps its chunks, in case the put needs it again.
};

// What the coordinator knows of one remote copy.
struct TargetState {
  NodeId node{};
  DomainId domain{};
  TargetPhase phase = TargetPhase::kReserving;
  TargetMode mode = TargetMode::kRunning;
  bool is_for_consumer = false;
  std::optional<NodeId> source;        // The node from which it prefers to fetch.
  std::optional<NodeId> slow_node;     // The slow target that this one hedges.
  std::optional<Duration> trial_time;  // Set once it has fetched the chunks of its trial.
  bool is_slow = false;                // Its hedge has passed the trial.
  uint64_t received_bytes = 0;
  TimePoint due_time =
      kNoDeadline;  // It is silent without a reservation, message or claim by then.
  TimePoint suspicion_end_time = kNoDeadline;  // Set while its node is suspect. It fails then.
  TransferEstimate estimate;

  bool IsSuspect() const { return suspicion_end_time != kNoDeadline; }
  bool IsSilent(TimePoint now) const {
    return phase != TargetPhase::kClaimed && (IsSuspect() || now >= due_time);
  }
  // An active target counts towards the protection.
  bool IsActive(TimePoint now) const {
    return phase == TargetPhase::kClaimed || (phase != TargetPhase::kFailed && !IsSilent(now) &&
                                              !is_slow && mode == TargetMode::kRunning);
  }
};

struct PutState {
  uint64_t size = 0;
  uint32_t chunk_size = 0;
  bool is_inline = false;
  uint32_t replica_count = 0;
  std::optional<DomainId> local_domain;  // Set while the local copy counts as protection.
  std::optional<NodeId> entry_node;      // The node to which the client writes.
  TimePoint deadline = kNoDeadline;
  bool may_add_target = true;
  bool may_restart_upload = true;  // The client is still writing, and no restart was recent.
  TimePoint next_trial_time = TimePoint::min();
  boost::container::small_vector<TargetState, 3> targets;  // In order of creation.

  // No target is added before this time, unless the shard names the consumers.
  TimePoint consumer_wait_end_time = TimePoint::min();
  TimePoint consumer_query_time = kNoDeadline;
  bool has_new_consumers = false;  // A query has just been answered.
};

struct PutAction {
  enum class Kind : uint8_t {
    kRemoveTarget,       // It has failed, or its node has been suspect for too long.
    kAddTarget,          // On a consumer's node if possible.
    kAddConsumerTarget,  // On no other node.
    kQueryConsumers,
    kStartTrial,  // Beside the slow target on `node`.
    kAcceptHedge,
    kRejectHedge,
    kPauseTarget,
    kResumeTarget,
    kFetchFromEntry,  // Instead of another target.
    kRestartUpload,   // Ends the attempt. The next one avoids `node` as its entry node.
  };

  Kind kind{};
  NodeId node{};
  std::optional<double> reference_rate;  // What an accepted or rejected hedge has shown.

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

// Returns the number of chunks that a target fetches in a trial.
uint32_t GetTrialChunkCount(uint64_t size, uint32_t chunk_size, const PutTunables& tunables);

}  // namespace rostrum
