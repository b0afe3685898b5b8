#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "net/rpc.h"
#include "raft/group.h"
#include "raft/host_options.h"
#include "raft/storage.h"

namespace rostrum::raft {

// Runs this node's members of all groups over one Rpc. It must outlive them. A member replicates
// and answers vote requests even while its group is not open, but is not promoted and never leads.
class Host {
 public:
  static std::unique_ptr<Host> Create(Rpc& rpc, Storage& storage, const HostOptions& options);
  virtual ~Host() = default;

  // The groups for which this node has a log. Their services must open them, so that a group that
  // lost its majority to restarts can recover.
  virtual std::vector<RaftGroupId> ListStoredGroups() const = 0;

  // The member is passive until Bootstrap, a recovery or the group's leader gives it a role.
  // `state_machine` must be empty.
  virtual std::unique_ptr<Group> OpenGroup(RaftGroupId group, StateMachine& state_machine) = 0;

  // Returns why this node should not vote: its disk is full, fails or hangs, or a member has
  // stopped. The members retry meanwhile, and acknowledge nothing that they have not synced.
  virtual Status GetStorageFault() const = 0;

  // Omits the members that have stopped.
  virtual std::map<RaftGroupId, MemberSummary> SummarizeMembers() const = 0;
  // Visits the commands that follow the state of the group's StateMachine, committed or not. Fails
  // with kUnavailable while that state is being restored.
  virtual Status VisitUnappliedCommands(RaftGroupId group,
                                        const std::function<void(ByteView)>& visit) const = 0;

  // Stops every member, syncs its log, and returns the next process's HostOptions::shutdown_record.
  // A member whose disk matches that record keeps its id, so a plain majority resumes the group.
  virtual Task<Bytes> Stop() = 0;
};

}  // namespace rostrum::raft
