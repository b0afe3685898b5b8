#include "simulation/system/invariant_checker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "simulation/system/promise_checker.h"

namespace rostrum::simulation {
namespace {

bool ContainsReplica(const ReplicaList& replicas, const Replica& replica) {
  return std::ranges::count(replicas, replica.GetId(), &Replica::GetId) > 0;
}

bool IsReadable(const Replica& replica, const ClusterMap& map) {
  return map.IsLive(replica.node, replica.incarnation) &&
         replica.condition != CopyCondition::kUnreadable;
}

// Deliberately independent of the directory's own assessment.
bool IsProtected(const ShardState& state, const std::string& name, const VersionRow& row) {
  const ClusterMap& map = state.map();
  Protection protection = map.GetProtection(name);
  const OutputRow* output = state.lineage().FindOutput(row.object);
  if (output != nullptr && output->state == OutputState::kDependent) protection.replica_count = 1;
  std::set<DomainId> domains;
  for (const Replica& replica : row.replicas) {
    if (IsReadable(replica, map) && replica.durability >= protection.durability) {
      domains.insert(map.FindNode(replica.node)->domain);
    }
  }
  return domains.size() >= protection.replica_count;
}

std::string_view DescribeMembershipProblem(const SimulatedHost& host, const ClusterMap& shard_map) {
  if (!host.process) return "is not running";
  const ClusterView& view = host.process->node->view();
  if (!view.IsReady()) return "has not rejoined";
  if (view.map().epoch < shard_map.epoch) return "has an old map";
  if (view.map().phase != SpacePhase::kRunning) return "sees the space stopping or restarting";
  if (!shard_map.IsLive(host.id, view.local_incarnation())) return "is not live in a shard's map";
  // A drain that has timed out can still commit, and then excludes the node from placement.
  if (shard_map.FindNode(host.id)->state == NodeState::kDraining) return "is draining";
  return view.snapshot().suspects.empty() ? "" : "suspects a node";
}

}  // namespace

template <typename Function>
void InvariantChecker::ForEachVersion(const ShardState& state, Function visit) {
  const Catalog& catalog = state.catalog();
  for (const char* name : kNames) {
    const std::optional<NameId> name_id = catalog.FindName(name);
    if (!name_id) continue;
    for (const VersionId id : catalog.GetVersions(*name_id)) {
      visit(name, catalog.GetVersion(id));
    }
  }
}

void InvariantChecker::ObserveCommand(const AppliedCommand& applied) {
  Group& group = groups_[applied.group];
  const uint64_t digest = ComputeChecksum(applied.result, ComputeChecksum(applied.command));
  const auto [position, is_new] = group.digests.try_emplace(applied.index, digest);
  ASSERT_TRUE(is_new ? std::next(position) == group.digests.end() : position->second == digest)
      << "the replicas of group " << ToInteger(applied.group) << " have diverged";
  if (!is_new || applied.group == kControllerGroup) return;

  const ShardLogEntry entry = *Decode<ShardLogEntry>(applied.command);
  ASSERT_TRUE(std::ranges::equal(group.state.ApplyEntry(entry), applied.result))
      << "a shard's state differs from the replay of its log";
  const bool reports_bad_replica = std::holds_alternative<ReportBadReplicaRequest>(entry.command);
  ForEachVersion(group.state, [&](const std::string& name, const VersionRow& row) {
    CheckRestoredOriginal(group, row);
    CheckReplicaChange(group, name, row, reports_bad_replica);
  });
}

void InvariantChecker::CheckNodes() {
  for (const SimulatedHost& host : space_.hosts()) RecordIncarnation(host);
  for (const auto& entry : groups_) {
    const ShardState& state = entry.second.state;
    ForEachVersion(state, [&](const std::string& /*name*/, const VersionRow& row) {
      CheckCopies(row);
      CheckPins(state, row);
    });
  }
}

void InvariantChecker::VisitVersions(const VersionVisitor& visit) const {
  for (const auto& [id, group] : groups_) {
    ForEachVersion(group.state, std::bind_front(visit, std::cref(group.state)));
  }
}

void InvariantChecker::CheckPins(const ShardState& state, const VersionRow& row) {
  const OutputRow* output = state.lineage().FindRegenerableOutput(row.object);
  for (size_t index = 0; output != nullptr && index < output->lineage.inputs.size(); ++index) {
    const ShardState& input_state =
        groups_.at(state.map().GetShard(output->lineage.inputs[index].name)).state;
    ASSERT_GT(input_state.lineage().GetPinnedReplicaCount(output->pins.inputs.at(index)), 0)
        << "I11: a version relies on an input that is not pinned";
  }
}

std::string InvariantChecker::DescribePendingRepair() {
  for (const auto& [id, group] : groups_) {
    if (id == kControllerGroup) continue;
    for (const SimulatedHost& host : space_.hosts()) {
      const std::string_view problem = DescribeMembershipProblem(host, group.state.map());
      if (!problem.empty()) return fmt::format("{} {}", host.contact.name, problem);
    }
  }
  // A holder's rejoin or a cold start makes a lost version unavailable until the next probe.
  std::string description;
  VisitVersions([&](const ShardState& state, const std::string& name, const VersionRow& row) {
    if (!row.is_lost || row.IsLossCurrent(state.map())) return;
    description = fmt::format("the expired loss verdict for version {} of {} is not renewed",
                              row.version, name);
  });
  return description.empty() ? DescribeUnprotectedVersion() : description;
}

std::string InvariantChecker::DescribeUnprotectedVersion() {
  std::string description;
  for (const auto& entry : groups_) {
    const ShardState& state = entry.second.state;
    ForEachVersion(state, [&](const std::string& name, VersionRow row) {
      std::string holders;
      const size_t listed_count = row.replicas.size();
      for (const Replica& replica : std::exchange(row.replicas, {})) {
        const SimulatedHost& host = space_.GetHost(replica.node);
        if (host.process && !space_.network().IsPaused(host.id)) row.replicas.push_back(replica);
        holders += fmt::format(" {}.{}", host.contact.name, ToInteger(replica.incarnation));
      }
      if (row.is_lost) lost_objects_.insert(row.object);
      if (row.is_lost || IsProtected(state, name, row)) return;
      // An old disk can restore a lost version with one replica, and stop again before the repair.
      // After a cold start, the version then waits minutes for that holder.
      const auto is_live = [&](const Replica& replica) { return replica.IsLive(state.map()); };
      if (lost_objects_.contains(row.object) && row.replicas.size() < listed_count &&
          std::ranges::none_of(row.replicas, is_live)) {
        return;
      }
      description = fmt::format("version {} of {} is neither protected nor lost; its holders are{}",
                                row.version, name, holders);
    });
  }
  return description;
}

// A regenerated version takes an earlier object back only if it gains its only readable replica.
void InvariantChecker::CheckRestoredOriginal(Group& group, const VersionRow& row) {
  const ObjectId original = group.state.lineage().GetOriginalId(row.object);
  const auto entry = group.current_objects.try_emplace(original, row.object).first;
  const ObjectId previous = std::exchange(entry->second, row.object);
  const bool is_earlier_object = row.object == original || group.replicas.contains(row.object);
  if (row.object == previous || !is_earlier_object) return;
  const auto is_readable = [&](const Replica& replica) {
    return IsReadable(replica, group.state.map());
  };
  ASSERT_TRUE(std::ranges::none_of(group.replicas.at(previous), is_readable))
      << "I11: an original object replaced a regenerated one that has a readable replica";
  ASSERT_TRUE(std::ranges::any_of(row.replicas, is_readable))
      << "I11: an original object was restored without a readable replica";
  group.replicas[row.object] = {};  // The regeneration unlisted them, not this command.
}

void InvariantChecker::CheckReplicaChange(Group& group, const std::string& name,
                                          const VersionRow& row, bool reports_bad_replica) {
  const auto [entry, is_commit] = group.replicas.try_emplace(row.object);
  const ReplicaList previous = std::exchange(entry->second, row.replicas);
  if (std::ranges::equal(previous, row.replicas, {}, &Replica::GetId, &Replica::GetId) &&
      !is_commit)
    return;
  const ClusterMap& map = group.state.map();
  for (const Replica& replica : row.replicas) {
    RecordIncarnation(space_.GetHost(replica.node));
    ASSERT_TRUE(ContainsReplica(previous, replica) || map.IsLive(replica.node, replica.incarnation))
        << "I4: a shard accepted a replica on an incarnation that is not live";
  }
  // A node's newer claim replaces its listed one, which drops no copy.
  const bool has_drop = std::ranges::any_of(previous, [&](const Replica& replica) {
    return std::ranges::count(row.replicas, replica.node, &Replica::node) == 0;
  });
  // A regeneration gives a version without a replica its first one, and the inputs stay pinned.
  const OutputRow* output = group.state.lineage().FindRegenerableOutput(row.object);
  if (is_commit && output != nullptr && output->object != output->original_object) {
    ASSERT_FALSE(row.replicas.empty()) << "I11: a regeneration committed without a replica";
  } else if (is_commit || (has_drop && !reports_bad_replica)) {
    ASSERT_TRUE(IsProtected(group.state, name, row))
        << "I11: a " << (is_commit ? "commit" : "drop") << " left a version under-protected";
  }
  CheckCopies(row);
}

// The process that claimed a listed replica has the copy, even if it has been declared dead (I9).
void InvariantChecker::CheckCopies(const VersionRow& row) {
  for (const Replica& replica : row.replicas) {
    const SimulatedHost& host = space_.GetHost(replica.node);
    if (!host.process || start_counts_[{replica.node, replica.incarnation}] != host.start_count)
      continue;
    // An unreadable copy is outside the store while its own node fetches the replacement.
    if (replica.condition == CopyCondition::kUnreadable) continue;
    const std::shared_ptr<Copy> copy = host.process->store->FindCopy(row.object);
    ASSERT_TRUE(copy && copy->GetChecksum() == row.checksum)
        << "I1, I3 or I9: " << host.contact.name << " lacks its listed replica of put " << row.step;
  }
}

void InvariantChecker::RecordIncarnation(const SimulatedHost& host) {
  const Incarnation incarnation =
      host.process ? host.process->node->view().local_incarnation() : Incarnation{};
  if (incarnation == Incarnation{}) return;
  const uint32_t previous = std::exchange(start_counts_[{host.id, incarnation}], host.start_count);
  ASSERT_TRUE(previous == 0 || previous == host.start_count)
      << "I8: two processes of " << host.contact.name << " have one incarnation";
}

}  // namespace rostrum::simulation
