// The messages between the members of a group.
#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "protocol/fragment.h"
#include "protocol/message.h"
#include "raft/types.h"

namespace rostrum::raft {

// A pre-vote asks about the term after the sender's, and changes no state of the recipient.
struct VoteRequest {
  bool is_pre_vote = false;
  LogPosition last;
};

struct VoteReply {
  bool is_pre_vote = false;
  bool is_granted = false;
  bool has_empty_disk = false;  // The voter has neither a log nor a vote floor, or they are stale.
  LogIndex commit_index{};
  Duration idle_time{};  // For how long the voter had a leader after the candidate's last entry.
};

// Without entries, it is a heartbeat or a probe for the end of the common prefix.
struct AppendRequest {
  LogPosition previous;
  std::vector<Entry> entries;
  LogIndex commit_index{};
  uint64_t read_round = 0;
};

struct AppendReply {
  LogIndex match_index{};  // Entries up to this one are synced and equal to the leader's.
  uint64_t read_round = 0;
  bool can_lead = false;  // The sender's state machine is open and has caught up.
  bool is_stale = false;  // See HardState. It never becomes true again for one member id.
};

struct AppendRejection {
  LogIndex rejected_index{};  // The request's `previous.index`.
  LogPosition hint;           // The sender's last entry that can be in the common prefix.
};

// Transfers leadership: the recipient starts an election without a pre-vote.
struct TimeoutNow {};

// The configuration at `committed` is stable and excludes the recipient, which may erase its log.
struct RemovalNotice {
  LogPosition committed;
};

// The recipient has acknowledged every entry that its predecessors can have committed, so its log
// is no longer stale.
struct CatchUpNotice {};

struct Message {
  using Body = std::variant<VoteRequest, VoteReply, AppendRequest, AppendReply, AppendRejection,
                            TimeoutNow, RemovalNotice, CatchUpNotice>;

  MemberId sender;
  MemberId recipient;
  Term term{};  // The sender's, except that a granted pre-vote repeats the request's.
  Body body;
};

// The connection's handshake has established the space, so the group identifies the cluster too.
struct GroupMessage {
  static constexpr MessageType kType{Plane::kConsensus, "raft.Message"};

  RaftGroupId group{};
  Message message;
};

// Part 0 starts a transfer. A request with `part_index == metadata.part_count` has no data, and
// installs the snapshot. A snapshot holds only committed state, so it is valid in any term.
struct SnapshotPartRequest {
  static constexpr MessageType kType{Plane::kConsensus, "raft.SnapshotPart"};
  using Reply = EmptyReply;

  RaftGroupId group{};
  MemberId recipient;
  uint64_t transfer_id = 0;
  SnapshotMetadata metadata;
  uint32_t part_index = 0;
  Fragment fragment;
  uint64_t checksum = 0;     // Of the fragment.
  bool is_paced = false;     // The recipient may delay its reply.
  uint64_t part_offset = 0;  // Of the fragment.
};

}  // namespace rostrum::raft
