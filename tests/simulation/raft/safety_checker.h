#pragma once

#include <map>
#include <utility>
#include <vector>

#include "raft/core.h"

namespace rostrum::raft {

// Checks Raft's invariants over all members of one group, and fails the current test otherwise.
class SafetyChecker {
 public:
  // Call it after every step of `core`.
  void CheckCore(const Core& core);
  // Checks a message that leaves a node against what that node's `disk` has synced.
  void CheckMessage(const Message& message, const StoredGroup& disk);

  LogIndex GetCommitIndex() const { return LogIndex{commits_.size()}; }
  // The last committed configuration that is stable.
  const Configuration& stable_configuration() const { return stable_configuration_; }
  size_t recovery_count() const { return recovery_count_; }

 private:
  struct Commit {
    Entry entry;
    Term term{};  // In which it was committed.
  };

  struct Leadership {
    MemberId leader;
    std::vector<Term> entry_terms;  // Of the leader's log, from index 1.
  };

  void CheckCommits(const Core& core);
  void CheckLeader(const Core& core);
  void CheckVote(MemberId voter, Term term, MemberId candidate, const HardState& synced);
  void CheckAcknowledgement(Term term, LogIndex index, const StoredGroup& disk);

  std::vector<Commit> commits_;
  std::map<MemberId, LogIndex> commit_indexes_;
  std::map<Term, Leadership> leaderships_;
  std::map<std::pair<MemberId, Term>, MemberId> votes_;
  Configuration stable_configuration_;
  size_t recovery_count_ = 0;
};

}  // namespace rostrum::raft
