#include "simulation/raft/safety_checker.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace rostrum::raft {

void SafetyChecker::CheckCore(const Core& core) {
  ASSERT_FALSE(core.has_diverged()) << "a leader contradicted a committed entry";
  CheckCommits(core);
  if (core.leader() != nullptr) CheckLeader(core);
}

void SafetyChecker::CheckMessage(const Message& message, const StoredGroup& disk) {
  if (const auto* request = std::get_if<VoteRequest>(&message.body)) {
    if (request->is_pre_vote) return;
    CheckVote(message.sender, message.term, message.sender, disk.hard_state);
    if (disk.hard_state.term != message.term || leaderships_.contains(message.term)) return;
    ASSERT_TRUE(std::max({disk.GetLastPosition(), disk.snapshot.position,
                          disk.hard_state.vote_floor}) >= request->last)
        << "a candidate stands on entries that are not on its disk";
  } else if (const auto* vote = std::get_if<VoteReply>(&message.body)) {
    if (vote->is_pre_vote || !vote->is_granted) return;
    CheckVote(message.sender, message.term, message.recipient, disk.hard_state);
  } else if (const auto* reply = std::get_if<AppendReply>(&message.body)) {
    CheckAcknowledgement(message.term, reply->match_index, disk);
  }
}

void SafetyChecker::CheckCommits(const Core& core) {
  const EntryLog& log = core.log();
  const LogIndex checked_index = std::exchange(commit_indexes_[core.self()], log.commit_index());
  ASSERT_TRUE(log.commit_index() >= checked_index) << "the commit index decreased";
  for (LogIndex index = std::max(checked_index, log.GetBaseIndex()) + 1;
       index <= log.commit_index(); index = index + 1) {
    const Entry& entry = log.GetEntry(index);
    const size_t offset = ToInteger(index) - 1;
    if (offset < commits_.size()) {
      ASSERT_TRUE(commits_[offset].entry == entry) << "two entries committed at one index";
      continue;
    }
    commits_.push_back({entry, core.term()});
    for (auto later = leaderships_.upper_bound(core.term()); later != leaderships_.end(); ++later) {
      const std::vector<Term>& terms = later->second.entry_terms;
      ASSERT_TRUE(offset < terms.size() && terms[offset] == entry.term)
          << "an entry committed although a later leader lacks it";
    }
    if (const auto* configuration = std::get_if<Configuration>(&entry.payload)) {
      if (configuration->IsStable()) stable_configuration_ = *configuration;
      if (configuration->is_recovering) ++recovery_count_;
    }
  }
}

void SafetyChecker::CheckLeader(const Core& core) {
  const EntryLog& log = core.log();
  Leadership& leadership =
      leaderships_.try_emplace(core.term(), Leadership{core.self()}).first->second;
  ASSERT_TRUE(leadership.leader == core.self()) << "two leaders in one term";
  std::vector<Term>& terms = leadership.entry_terms;
  const bool is_new = terms.empty();
  for (LogIndex index{terms.size() + 1}; index <= log.GetLastIndex(); index = index + 1) {
    terms.push_back(index < log.GetBaseIndex() ? commits_.at(terms.size()).entry.term
                                               : log.GetPosition(index).term);
  }
  for (size_t offset = 0; is_new && offset < commits_.size(); ++offset) {
    if (commits_[offset].term > core.term()) break;
    ASSERT_TRUE(offset < terms.size() && terms[offset] == commits_[offset].entry.term)
        << "a new leader lacks a committed entry";
  }
}

void SafetyChecker::CheckVote(MemberId voter, Term term, MemberId candidate,
                              const HardState& synced) {
  ASSERT_TRUE(synced.term > term || (synced.term == term && synced.vote == candidate))
      << "a vote left before its sync";
  ASSERT_TRUE(votes_.try_emplace({voter, term}, candidate).first->second == candidate)
      << "a member voted twice in one term";
}

void SafetyChecker::CheckAcknowledgement(Term term, LogIndex index, const StoredGroup& disk) {
  // A restart raises the term to the snapshot's.
  ASSERT_TRUE(std::max(disk.hard_state.term, disk.snapshot.position.term) >= term)
      << "a reply left before the sync of its term";
  // A reply that waited for a sync can be older than the disk.
  if (disk.hard_state.term > term || index <= disk.hard_state.vote_floor.index) return;
  if (index <= disk.snapshot.position.index) return;
  const std::vector<Term>& terms = leaderships_.at(term).entry_terms;
  ASSERT_TRUE(ToInteger(index) <= terms.size() &&
              disk.Contains({terms[ToInteger(index) - 1], index}))
      << "a follower acknowledged an entry of the leader that is not on its disk";
}

}  // namespace rostrum::raft
