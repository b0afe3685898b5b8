#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/errors.h"
#include "base/ids.h"
#include "node/put/put_tunables.h"

namespace rostrum {

// What the puts of one node have measured together. Rates are in bytes per second.
struct PutRates {
  explicit PutRates(const PutTunables& tunables = {}) : tunables(tunables) {
    ROSTRUM_CHECK(tunables.IsValid());
  }

  PutTunables tunables;
  // What a transfer to an idle, healthy node is expected to reach: the highest rate that this node
  // or one of its targets has sustained. One slow target cannot show that, so trials confirm it.
  double reference_rate = 0;
  TimePoint confirmation_end_time = TimePoint::min();
  uint32_t trial_count = 0;         // Running now.
  uint64_t excess_trial_bytes = 0;  // Of rejected trials, beyond `max_rejected_share`.
  uint32_t transfer_count = 0;      // The targets that have not claimed their copy yet.
  uint64_t sent_bytes = 0;          // To all targets, since the process started.
  uint64_t hedged_bytes = 0;        // Received by hedges, likewise.
  NodeId slow_entry_node{};         // Of the last upload that has restarted.
  TimePoint slow_entry_end_time = TimePoint::min();
  std::map<NodeId, TimePoint> unreachable_entry_end_times;  // A client's upload to them has failed.

  double GetFullLinkRate() const { return tunables.full_link_share * reference_rate; }
  bool IsConfirmed(TimePoint now) const { return now < confirmation_end_time; }
  std::optional<NodeId> GetSlowEntryNode(TimePoint now) const {
    return now < slow_entry_end_time ? std::optional(slow_entry_node) : std::nullopt;
  }

  // Returns the nodes that take an upload only if no other node does.
  std::vector<NodeId> ListAvoidedEntryNodes(TimePoint now) const {
    std::vector<NodeId> nodes;
    if (const std::optional<NodeId> node = GetSlowEntryNode(now)) nodes.push_back(*node);
    for (const auto& [node, end_time] : unreachable_entry_end_times) {
      if (now < end_time) nodes.push_back(node);
    }
    return nodes;
  }

  void RecordUnreachableEntryNode(NodeId node, TimePoint now) {
    std::erase_if(unreachable_entry_end_times,
                  [&](const auto& entry) { return entry.second <= now; });
    unreachable_entry_end_times[node] = now + tunables.confirmation_lifetime;
  }
  void RecordSlowEntryNode(NodeId node, TimePoint now) {
    slow_entry_node = node;
    slow_entry_end_time = now + tunables.confirmation_lifetime;
  }
  void RecordRate(double rate) { reference_rate = std::max(reference_rate, rate); }
  // `rate` is the reference rate that a trial has shown.
  void ConfirmRate(double rate, TimePoint now) {
    reference_rate = rate;
    confirmation_end_time = now + tunables.confirmation_lifetime;
  }
  // Call it as targets receive bytes, so that a put that waits regains a budget.
  void RefillTrialBudget(uint64_t byte_count) {
    const double allowance = tunables.max_rejected_share * static_cast<double>(byte_count);
    excess_trial_bytes = SubtractSaturating(excess_trial_bytes, static_cast<uint64_t>(allowance));
  }
};

}  // namespace rostrum
