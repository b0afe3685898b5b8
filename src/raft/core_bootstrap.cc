// The part of Core that bootstraps a group, for the first time or in a new RecoveryGeneration.
#include <algorithm>
#include <limits>
#include <utility>

#include "base/errors.h"
#include "raft/core.h"
#include "raft/reconfiguration.h"

namespace rostrum::raft {
namespace {

// Only for a log that has not been compacted since it was loaded or received.
LogPosition GetSnapshotPosition(const EntryLog& log) { return log.GetPosition(log.GetBaseIndex()); }

}  // namespace

MemberSummary Core::Summarize() const {
  if (is_snapshot_corrupt_) {
    return {.id = self(),
            .term = term(),
            .voting_position = std::max(hard_state().vote_floor, GetSnapshotPosition(log())),
            .is_stale = hard_state().is_stale};
  }
  return {.id = self(),
          .term = term(),
          .last = log().GetLastPosition(),
          .configuration = log().GetConfiguration(),
          .voting_position = GetVotingPosition(),
          .is_fenced = IsFenced(),
          .is_stale = hard_state().is_stale};
}

void Core::Bootstrap(TimePoint now) {
  now_ = now;
  if (GetVotingPosition() != LogPosition{} || leader_node_) return;
  bootstrap_configuration_ = MakeBootstrapConfiguration();
  StartPreVote();
}

void Core::Rebootstrap(std::optional<Bytes> first_command, TimePoint now) {
  now_ = now;
  const RecoveryGeneration generation = state_.placement.generation;
  if (GetRecoveryGeneration(term()) != generation || GetLogGeneration() == generation ||
      leader_node_ || rebootstrap_payload_) {
    return;
  }
  bootstrap_configuration_ = MakeBootstrapConfiguration();
  rebootstrap_payload_ = first_command ? Entry::Payload(std::move(*first_command)) : NoOperation{};
  deadline_ = now;
}

void Core::InferCommitIndex(const std::function<bool(ByteView)>& is_committed) {
  if (GetKnownCommitIndex() > log().GetBaseIndex()) return;
  for (LogIndex index = log().GetLastIndex(); index > log().GetBaseIndex(); index = index - 1) {
    const auto* command = std::get_if<Bytes>(&log().GetEntry(index).payload);
    if (command == nullptr || !is_committed(*command)) continue;
    state_.stored_commit_index = index;
    return;
  }
}

void Core::SetPlacement(Placement placement) {
  const auto first_term = GetGenerationStart<Term>(placement.generation);
  state_.placement = std::move(placement);
  if (term() < first_term) EnterTerm(first_term);
  DiscardUnusableLog();
  // Another member has won. This one would create the group again if every voter lost its log.
  if (state_.placement.is_bootstrapped && IsBootstrapping() && !rebootstrap_payload_) {
    bootstrap_configuration_.reset();
    BecomeFollower();
  }
}

void Core::SetSnapshotCorrupt(bool is_corrupt) {
  is_snapshot_corrupt_ = is_corrupt;
  DiscardUnusableLog();
}

// A recovery has given up the entries that no other member has.
void Core::DiscardUnusableLog() {
  if (is_snapshot_corrupt_ && IsFenced()) EraseLog(GetSnapshotPosition(log()), now_);
}

bool Core::IsBootstrapping() const {
  return bootstrap_configuration_ && (rebootstrap_payload_ || !HasLog());
}

Configuration Core::MakeBootstrapConfiguration() const {
  ROSTRUM_CHECK(state_.placement.Contains(self().node));
  Configuration configuration;
  for (const NodeId node : state_.placement.voters) configuration.voters.push_back({node});
  return AssignDomains(std::move(configuration), state_.placement);
}

RecoveryGeneration Core::GetLogGeneration() const {
  return GetRecoveryGeneration(std::max(log().GetLastPosition(), hard_state().vote_floor).term);
}

bool Core::IsFenced() const {
  const LogIndex index = std::max(log().GetConfigurationIndex(), log().GetBaseIndex());
  return GetRecoveryGeneration(log().GetPosition(index).term) < GetRecoveryGeneration(term());
}

LogIndex Core::GetKnownCommitIndex() const {
  return std::clamp(state_.stored_commit_index, log().commit_index(), log().GetLastIndex());
}

// Such a log may have committed entries that the new generation has replaced. The floor marks the
// entries that arrive from now on as the new generation's, although the first have earlier terms.
void Core::DiscardEarlierGeneration(Term term) {
  const RecoveryGeneration generation = GetRecoveryGeneration(term);
  if (GetLogGeneration() < generation) EraseLog({GetGenerationStart<Term>(generation)}, now_);
}

// The lost voters may have committed other entries at these indexes, so the state machine must
// learn of the new generation before it applies them.
void Core::RewriteUncommittedEntries(Entry::Payload first_payload) {
  EntryLog& log = state_.log;
  log.CommitThrough(std::clamp(voters_commit_index_, GetKnownCommitIndex(), log.GetLastIndex()));
  std::vector<Entry> tail =
      log.CopyEntries(log.commit_index(), std::numeric_limits<uint64_t>::max());
  log.TruncateAfter(log.commit_index());
  log.Append({term(), std::move(first_payload)});
  for (Entry& entry : tail) {
    if (std::holds_alternative<Bytes>(entry.payload))
      log.Append({term(), std::move(entry.payload)});
  }
}

}  // namespace rostrum::raft
