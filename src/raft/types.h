// The values that Raft stores and exchanges. Their fields are part of the stored and wire formats.
#pragma once

#include <boost/container/flat_map.hpp>
#include <compare>
#include <cstdint>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "rostrum/status.h"

namespace rostrum::raft {

// Increases with every new leader of a group, also across a recovery. Its high bits are the
// group's RecoveryGeneration, so every message and entry carries that.
enum class Term : uint64_t {};
// Numbers a log's entries from 1.
enum class LogIndex : uint64_t {};

constexpr LogIndex operator+(LogIndex index, uint64_t count) {
  return LogIndex{ToInteger(index) + count};
}
constexpr LogIndex operator-(LogIndex index, uint64_t count) {
  return LogIndex{ToInteger(index) - count};
}
constexpr uint64_t operator-(LogIndex last, LogIndex first) {
  return ToInteger(last) - ToInteger(first);
}

// Identifies an entry. Of two logs, the one with the greater last position is more up to date.
struct LogPosition {
  Term term{};
  LogIndex index{};

  auto operator<=>(const LogPosition&) const = default;
};

// A node cannot detect that its disk was rolled back, so it draws a new `nonce` whenever it may
// have lost state. A MemberId therefore never forgets a vote or an acknowledged entry (I8).
struct MemberId {
  NodeId node{};
  uint64_t nonce = 0;  // In a message's recipient, 0 means any member on `node`.

  auto operator<=>(const MemberId&) const = default;
};

// Takes effect when it is appended. Each set of voters has at most one member per node.
struct Configuration {
  std::vector<MemberId> voters;
  // Not empty during a membership change, when a quorum of each set is required.
  std::vector<MemberId> previous_voters;
  // The first configuration after a recovery election. It requires recovery quorums.
  bool is_recovering = false;
  // The voters' failure domains, which a cold start needs before there is a cluster map.
  boost::container::flat_map<NodeId, DomainId> domains;

  // A node that `domains` lacks is a domain of its own.
  DomainId GetDomain(NodeId node) const;
  bool IsStable() const { return previous_voters.empty() && !is_recovering; }
  bool operator==(const Configuration&) const = default;
};

struct NoOperation {
  bool operator==(const NoOperation&) const = default;
};

struct Entry {
  using Payload = std::variant<NoOperation, Bytes, Configuration>;

  Term term{};
  Payload payload;

  bool operator==(const Entry&) const = default;
};

struct HardState {
  Term term{};
  MemberId vote;  // `nonce` is 0 if there was no vote in `term`.
  // A committed position that stands in for an erased log in elections, so that replaced members
  // cannot revive an old configuration.
  LogPosition vote_floor;
  // The log is an old copy or has started on an empty disk, so it may lack entries and votes that
  // this node has acknowledged. Until it has caught up, elections count it as an empty disk (I21).
  bool is_stale = false;

  bool operator==(const HardState&) const = default;
};

struct SnapshotMetadata {
  LogPosition position;  // The last entry that the snapshot includes. Index 0 means no snapshot.
  Configuration configuration;
  uint32_t part_count = 0;
  uint64_t byte_count = 0;
};

// Replaces the hard state, and the entries after `previous`. A log that does not contain `previous`
// is discarded and continues from that position.
struct LogWrite {
  HardState hard_state;
  LogPosition previous;
  std::vector<Entry> entries;
  LogIndex commit_index{};  // A lower bound. Only a new bootstrap of the group reads it.
};

// What `rostrum recover` needs to know about a running member.
struct MemberSummary {
  MemberId id;
  Term term{};
  LogPosition last;
  Configuration configuration;
  LogPosition voting_position;  // The member refuses a candidate whose log ends before it.
  bool is_fenced = false;       // `configuration` is of an earlier generation, and elects nobody.
  bool is_stale = false;        // See HardState.
};

// The durable state of one member.
struct StoredGroup {
  HardState hard_state;
  SnapshotMetadata snapshot;
  LogPosition base;  // Precedes `entries`.
  std::vector<Entry> entries;
  LogIndex commit_index{};
  Status load_error;  // If the files are unreadable, the member neither votes nor writes to them.

  void ApplyWrite(LogWrite write);
  // Sets `base` to the snapshot's position, and retains the entries that follow from it.
  void TrimToSnapshot();
  bool Contains(LogPosition position) const;
  LogPosition GetLastPosition() const;
};

}  // namespace rostrum::raft
