#pragma once

#include <chrono>
#include <cstdint>

#include "rostrum/types.h"

namespace rostrum {

// The thresholds of PlanTargets. See journal/put-hedging.md.
struct PutTunables {
  // A rate that was measured for less than this is no evidence.
  Duration min_measurement_time = std::chrono::milliseconds(200);
  // A hedge must finish this many times sooner than the target that it hedges, and save `min_gain`.
  double min_speedup = 2;
  Duration min_gain = std::chrono::milliseconds(200);
  // A link that carries this share of the reference rate is full, and not slow.
  double full_link_share = 1.0 / 3;
  // A full link explains a wait of `min_queue_time`, plus `max_queue_factor` times the object's
  // transfer time for each transfer on it.
  Duration min_queue_time = std::chrono::seconds(1);
  double max_queue_factor = 4;
  // If the node's puts alone would take longer than this on a target's links, a trial confirms the
  // reference rate.
  Duration max_unconfirmed_time = std::chrono::milliseconds(400);
  Duration confirmation_lifetime = std::chrono::seconds(60);
  // A trial transfers this share of the object, and at least one chunk.
  double trial_share = 1.0 / 64;
  // Rejected trials may send this share of the bytes that the node replicates.
  double max_rejected_share = 1.0 / 64;
  // A slow upload restarts on another node until it has sent this share of the object. The node's
  // uploads then avoid the slow node, and do not restart, for `confirmation_lifetime`.
  double max_restart_share = 1.0 / 8;

  bool IsValid() const {
    const auto is_share = [](double value) { return value > 0 && value < 1; };
    return min_measurement_time > Duration::zero() && min_speedup > 1 &&
           min_gain >= Duration::zero() && is_share(full_link_share) &&
           max_queue_factor * full_link_share >= 1 && min_queue_time >= Duration::zero() &&
           max_unconfirmed_time >= Duration::zero() && confirmation_lifetime > Duration::zero() &&
           is_share(trial_share) && is_share(max_rejected_share) && is_share(max_restart_share);
  }
};

}  // namespace rostrum
