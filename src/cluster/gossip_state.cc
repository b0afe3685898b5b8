#include "cluster/gossip_state.h"

#include <tuple>

#include "protocol/codec.h"

namespace rostrum {
namespace {

template <typename Record>
uint64_t HashRecord(const Record& record) {
  return HashText(AsText(Encode(record)));
}

}  // namespace

GossipRecords GossipState::Merge(const GossipRecords& records, const ClusterMap& map,
                                 TimePoint now) {
  GossipRecords changed;
  for (const SuspicionRecord& record : records.suspicions) {
    if (map.IsLive(record.node, record.incarnation) && MergeSuspicion(record, now)) {
      changed.suspicions.push_back(suspicions_.at(record.node).record);
      if (changed.suspicions.back().level == SuspicionLevel::kRefuted) {
        reported_nodes_.erase(record.node);
      } else {
        reported_nodes_.insert(record.node);
      }
    }
  }
  for (const LeaderRecord& record : records.leaders) {
    const auto [entry, is_new] = leaders_.try_emplace(record.group, record);
    if (!is_new && record.term <= entry->second.term) continue;
    digest_ ^= HashRecord(record) ^ (is_new ? 0 : HashRecord(entry->second));
    entry->second = record;
    changed.leaders.push_back(record);
  }
  for (const ConditionRecord& record : records.conditions) {
    if (!map.IsLive(record.node, record.incarnation)) continue;
    const auto [entry, is_new] = conditions_.try_emplace(record.node, record);
    if (!is_new && record.revision <= entry->second.revision) continue;
    digest_ ^= HashRecord(record) ^ (is_new ? 0 : HashRecord(entry->second));
    entry->second = record;
    changed.conditions.push_back(record);
  }
  return changed;
}

bool GossipState::MergeSuspicion(SuspicionRecord record, TimePoint now) {
  const auto [entry, is_new] = suspicions_.try_emplace(record.node, Suspicion{record, now});
  if (!is_new) {
    SuspicionRecord& current = entry->second.record;
    const auto order =
        std::tie(record.round, record.level) <=> std::tie(current.round, current.level);
    if (std::is_eq(order) && record.level == SuspicionLevel::kReported &&
        record.observer != current.observer) {
      record.level = SuspicionLevel::kConfirmed;
      record.observer = {};
    } else if (std::is_lteq(order)) {
      return false;
    }
    if (record.round != current.round || current.level == SuspicionLevel::kRefuted) {
      entry->second.report_time = now;
    }
    digest_ ^= HashRecord(std::exchange(current, record));
  }
  digest_ ^= HashRecord(record);
  return true;
}

void GossipState::RemoveEndedIncarnations(const ClusterMap& map) {
  const auto has_ended = [&](const auto& record) {
    if (map.IsLive(record.node, record.incarnation)) return false;
    digest_ ^= HashRecord(record);
    reported_nodes_.erase(record.node);
    return true;
  };
  std::erase_if(suspicions_, [&](const auto& entry) { return has_ended(entry.second.record); });
  std::erase_if(conditions_, [&](const auto& entry) { return has_ended(entry.second); });
}

SuspicionRecord GossipState::MakeReport(NodeId node, Incarnation incarnation,
                                        NodeId observer) const {
  const auto entry = suspicions_.find(node);
  const uint32_t round = entry == suspicions_.end() ? 0 : entry->second.record.round;
  return {node, incarnation, round, SuspicionLevel::kReported, observer};
}

std::optional<SuspicionRecord> GossipState::MakeRefutation(NodeId node) const {
  const auto entry = suspicions_.find(node);
  if (entry == suspicions_.end()) return std::nullopt;
  const SuspicionRecord& record = entry->second.record;
  if (record.level == SuspicionLevel::kRefuted) return std::nullopt;
  return SuspicionRecord{node, record.incarnation, record.round + 1, SuspicionLevel::kRefuted};
}

GossipRecords GossipState::ListRecords() const {
  GossipRecords records;
  for (const auto& [node, suspicion] : suspicions_) records.suspicions.push_back(suspicion.record);
  for (const auto& [group, record] : leaders_) records.leaders.push_back(record);
  for (const auto& [node, record] : conditions_) records.conditions.push_back(record);
  return records;
}

TimePoint GossipState::FillSnapshot(ClusterSnapshot& snapshot, TimePoint now) const {
  for (const auto& [group, record] : leaders_) snapshot.leaders[group] = record.leader;
  for (const auto& [node, record] : conditions_) {
    if (record.condition != NodeCondition())
      snapshot.conditions.emplace_hint(snapshot.conditions.end(), node, record.condition);
  }
  const Duration suspicion_timeout = settings_.GetSuspicionTimeout();
  TimePoint next_change_time = kNoDeadline;
  for (const NodeId node : reported_nodes_) {
    const Suspicion& suspicion = suspicions_.at(node);
    // A single report may be the fault of one link or of the observer, so the node first gets time
    // to refute it.
    const bool is_confirmed = suspicion.record.level >= SuspicionLevel::kUnanswered;
    const TimePoint suspect_time =
        suspicion.report_time + (is_confirmed ? Duration() : suspicion_timeout);
    // The controller's probe takes one suspicion timeout, and another precedes a neighbor's report.
    const int timeout_count = suspicion.record.level == SuspicionLevel::kUnanswered ? 1 : 2;
    const TimePoint expiry_time =
        suspicion.report_time + settings_.failure_timeout - timeout_count * suspicion_timeout;
    if (now >= suspect_time) snapshot.suspects.insert(node);
    if (now >= expiry_time) {
      snapshot.expired_suspects.insert(node);
    } else {
      next_change_time =
          std::min(next_change_time, now < suspect_time ? suspect_time : expiry_time);
    }
  }
  return next_change_time;
}

}  // namespace rostrum
