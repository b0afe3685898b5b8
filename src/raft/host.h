#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "net/rpc.h"
#include "raft/group.h"
#include "raft/storage.h"

namespace rostrum::raft {

struct HostOptions {
  uint32_t tolerated_failures = 1;  // The number of stale or empty disks that a recovery tolerates.
  Duration election_timeout{};      // The minimum; the heartbeat interval derives from it.
};

// Runs this node's members of all groups over one Rpc. It must outlive them.
class Host {
 public:
  static std::unique_ptr<Host> Create(Rpc& rpc, Storage& storage, const HostOptions& options);
  virtual ~Host() = default;

  // The groups for which an earlier process left a log. Their services must open them, so that a
  // group that lost its majority to restarts can recover.
  virtual std::vector<GroupId> ListStoredGroups() const = 0;

  // The member is passive until Bootstrap, a recovery or the group's leader gives it a role.
  virtual std::unique_ptr<Group> OpenGroup(GroupId group, StateMachine& state_machine) = 0;
};

}  // namespace rostrum::raft
