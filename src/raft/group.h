// The interface between a replicated service and its Raft group. Everything here runs on the
// consensus plane's loop, unless it says otherwise.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/ids.h"
#include "base/task.h"
#include "protocol/recovery_generation.h"
#include "raft/types.h"
#include "rostrum/status.h"

namespace rostrum::raft {

// The state of a StateMachine at the time of BeginSnapshot. Commands continue to apply between
// calls. It is destroyed before a restore begins.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;

  // Does a fraction of the work of ReadNextPart. Returns true once nothing is left to prepare.
  virtual bool PrepareNextPart() { return true; }
  // Returns the next part, or no value after the last. It may have any size, but one of much more
  // than 64 KiB stalls the loop.
  virtual std::optional<Bytes> ReadNextPart() = 0;
};

// Builds a state from the parts of a snapshot, apart from its StateMachine.
class SnapshotSink {
 public:
  // These three run on a background thread, one at a time, and must not use the StateMachine.
  virtual ~SnapshotSink() = default;
  virtual Status AddPart(ByteView part) = 0;
  // Changes the complete state as StateMachine::Apply would. Requires CanApplyCommands.
  virtual void ApplyCommand(ByteView /*command*/) {}

  virtual bool CanApplyCommands() const { return false; }
  // Exchanges the StateMachine's state for this one.
  virtual void InstallState() = 0;
};

// The sink of a StateMachine whose state is one swappable value.
template <typename State>
class SwappingSnapshotSink final : public SnapshotSink {
 public:
  using PartDecoder = Status (*)(ByteView part, State& state);
  using CommandApplier = void (*)(ByteView command, State& state);

  SwappingSnapshotSink(State& target, PartDecoder decode_part, State empty_state = {},
                       CommandApplier apply_command = nullptr)
      : target_(target),
        decode_part_(decode_part),
        apply_command_(apply_command),
        state_(std::move(empty_state)) {}

  Status AddPart(ByteView part) override { return decode_part_(part, state_); }
  void ApplyCommand(ByteView command) override { apply_command_(command, state_); }
  bool CanApplyCommands() const override { return apply_command_ != nullptr; }
  void InstallState() override { std::swap(target_, state_); }

 private:
  State& target_;
  PartDecoder decode_part_;
  CommandApplier apply_command_;
  State state_;
};

// A frame has room for such a command, and for the entries that precede it in a message.
inline constexpr uint64_t kMaxCommandBytes = 60 * kMiB;

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed command deterministically. The proposer receives the returned bytes.
  virtual Bytes Apply(ByteView command) = 0;

  // At most one snapshot is in progress at a time.
  virtual std::unique_ptr<SnapshotSource> BeginSnapshot() = 0;
  // A restore never happens on a leader. One without parts resets the state.
  virtual std::unique_ptr<SnapshotSink> BeginRestore() = 0;

  // This member leads `term`, and has applied every entry of the earlier terms.
  virtual void OnLeadershipStarted(Term term) = 0;
  virtual void OnLeadershipEnded() = 0;

  // True if `command` begins an orderly shutdown, which waits for the command's commit. Logs of
  // release 0.1 have no other record of what was committed.
  virtual bool IsShutdownCommand(ByteView /*command*/) const { return false; }
};

struct Placement {
  std::vector<NodeId> voters;  // The first is the preferred leader.
  // These also answer for current members that are not in `voters`.
  std::function<DomainId(NodeId)> get_domain;
  std::function<bool(NodeId)> is_dead;
  RecoveryGeneration generation{};  // The member leaves every earlier one for good.
  // The followers of one of these start an election without waiting for the election timeout.
  std::vector<NodeId> suspects;
  // Multiplies the timeouts that end a leadership. Above 1, a placed leader does not yield either.
  uint32_t timeout_factor = 1;
  bool is_bootstrapped = false;  // The group has had a leader, which cancels Group::Bootstrap.

  bool Contains(NodeId node) const { return std::ranges::find(voters, node) != voters.end(); }
};

struct GroupStatus {
  bool is_member =
      false;  // False while this node has neither a role nor a log that is still needed.
  std::optional<NodeId> leader;
  Term term{};
  LogIndex applied_index{};
  // The committed configuration, without members that are known to have restarted or to be stale.
  std::vector<NodeId> voters;
  uint32_t voter_count = 0;  // Includes those members.
  // On the leader: the voters and learners that have stored nothing of what they lack, or have been
  // silent, for 25 election timeouts.
  std::vector<NodeId> stalled_nodes;
  // On the leader: a lower bound of the time for which its predecessor led after its last entry.
  Duration inherited_idle_time{};
};

// This node's member of one group. StateMachine methods never run inside a call to this class.
// Destroy it before its StateMachine, and not from one of that StateMachine's methods.
class Group {
 public:
  virtual ~Group() = default;

  // Creates the group on the nodes of the current placement, which must include this one, once all
  // of them have confirmed that they have no log of it. It is therefore safe to repeat unless all
  // of them can have lost their logs.
  virtual void Bootstrap() = 0;
  // Bootstraps the placement's generation from this member's log, once all nodes of the placement
  // have confirmed that theirs are not more up to date. `first_command` is inserted before the
  // entries that are not known to be committed. It is safe to repeat, but only on one node per
  // generation.
  virtual void Rebootstrap(std::optional<Bytes> first_command) = 0;

  // While it leads, this member adds, promotes and removes members one at a time until the voters
  // are the running processes of `placement.voters`, then transfers leadership if necessary.
  virtual void SetPlacement(Placement placement) = 0;

  // Appends commands in the order in which their tasks start, and returns the result of
  // StateMachine::Apply. Fails with kNotLeader, kUnavailable if the queue is full, or
  // kInvalidArgument above kMaxCommandBytes, when nothing was appended, and with kOutcomeUnknown if
  // leadership ended later.
  virtual Task<Result<Bytes>> Propose(Bytes command) = 0;

  // Read-index. On success, the state machine reflects every command that committed before the task
  // started. Fails with kNotLeader.
  virtual Task<Status> AwaitReadBarrier() = 0;

  // True between OnLeadershipStarted and OnLeadershipEnded.
  virtual bool IsLeader() const = 0;
  virtual GroupStatus GetStatus() const = 0;
};

}  // namespace rostrum::raft
