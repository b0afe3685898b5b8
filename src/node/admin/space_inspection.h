#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/recovery_messages.h"
#include "node/admin/admin_context.h"
#include "protocol/recovery_plan.h"

namespace rostrum {

// The consensus members of every running process. It needs neither a map nor a controller.
class SpaceInspection {
 public:
  // Fails with kUnavailable if a process that was found does not answer.
  static Task<Result<SpaceInspection>> Collect(AdminContext context);

  std::set<NodeId> ListNodes() const;
  // Returns the groups of `map`, and those of which a process has a member.
  std::set<RaftGroupId> ListRaftGroups(const ClusterMap& map) const;
  // Returns no value if the running members of `group` can elect a leader.
  std::optional<LostRaftGroup> AssessRaftGroup(RaftGroupId group, const ClusterView& view) const;
  // Returns the node with the most up-to-date log of `group`, among those that can write.
  NodeId ChooseBootstrapVoter(RaftGroupId group) const;
  NodeId FindNodeWithNewestMap() const;
  RecoveryGeneration GetLastGeneration() const;
  // Fails unless every running process, and every live node of `map`, is a member with `epoch`.
  Status CheckAdoption(const ClusterMap& map, Epoch epoch) const;

 private:
  struct Process {
    std::string name;
    NodeInspection state;
  };

  std::map<NodeId, Process> processes_;  // Includes the local one.
};

}  // namespace rostrum
