#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "directory/state/shard_state.h"
#include "support/simulated_space.h"

namespace rostrum::simulation {

// Replays each shard's committed log into a reference state, and compares that with the nodes'
// stores and replicas. It checks I1, I3, I4, I8, I9 and I11, and fails the current test otherwise.
class InvariantChecker {
 public:
  explicit InvariantChecker(SimulatedSpace& space) : space_(space) {}

  void ObserveCommand(const AppliedCommand& applied);
  // Call it regularly.
  void CheckNodes();
  // These return why the space is not fully repaired, or an empty string. Only the second requires
  // every node to be a member, and every loss verdict to be current.
  std::string DescribeUnprotectedVersion();
  std::string DescribePendingRepair();

  using VersionVisitor =
      std::function<void(const ShardState&, const std::string& name, const VersionRow&)>;
  // Visits the live versions of the reference states.
  void VisitVersions(const VersionVisitor& visit) const;

 private:
  struct Group {
    std::map<raft::LogIndex, uint64_t> digests;  // Of each command and its result.
    ShardState state;
    std::map<ObjectId, ReplicaList> replicas;      // Before the latest command.
    std::map<ObjectId, ObjectId> current_objects;  // By original object.
  };

  template <typename Function>
  static void ForEachVersion(const ShardState& state, Function visit);

  void CheckReplicaChange(Group& group, const std::string& name, const VersionRow& row,
                          bool reports_bad_replica);
  static void CheckRestoredOriginal(Group& group, const VersionRow& row);
  void CheckCopies(const VersionRow& row);
  void CheckPins(const ShardState& state, const VersionRow& row);
  void RecordIncarnation(const SimulatedHost& host);

  SimulatedSpace& space_;
  std::map<RaftGroupId, Group> groups_;
  std::map<std::pair<NodeId, Incarnation>, uint32_t> start_counts_;
  std::set<ObjectId> lost_objects_;  // Including those that were restored.
};

}  // namespace rostrum::simulation
