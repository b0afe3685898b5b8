// Single-step tests of one Core. Most are named after a fault that a Raft library has shipped.
#include "raft/core.h"

#include <gtest/gtest.h>

namespace rostrum::raft {
namespace {

constexpr MemberId kSelf{NodeId{1}, 1};
constexpr MemberId kSecond{NodeId{2}, 1};
constexpr MemberId kThird{NodeId{3}, 1};

constexpr LogPosition MakePosition(uint64_t term, uint64_t index) {
  return {Term{term}, LogIndex{index}};
}

Entry MakeEntry(uint64_t term) { return {Term{term}, Bytes(1)}; }

// One of three voters, in term 2. It has a snapshot at 1/1 and the uncommitted entries 2/2 and 2/3.
class CoreTest : public testing::Test {
 protected:
  CoreTest() { core_.SetCanLead(true, now_); }

  void Receive(MemberId sender, uint64_t term, Message::Body body) {
    core_.Receive({sender, kSelf, Term{term}, std::move(body)}, now_);
  }

  void SyncLog() {
    while (core_.BeginWrite()) core_.FinishWrite(now_);
  }

  // Takes all messages, and returns the last body of type Body.
  template <typename Body>
  std::optional<Body> TakeMessage() {
    std::optional<Body> last;
    for (const Message& message : core_.TakeMessages()) {
      if (const Body* body = std::get_if<Body>(&message.body)) last = *body;
    }
    return last;
  }

  void WinTerm3() {
    Receive(kSecond, 2, TimeoutNow{});
    SyncLog();
    Receive(kSecond, 3, VoteReply{.is_granted = true});
    SyncLog();
    ASSERT_NE(core_.leader(), nullptr);
    core_.TakeMessages();
  }

  LogIndex AcknowledgeAndGetCommitIndex(MemberId sender, uint64_t index) {
    Receive(sender, 3, AppendReply{LogIndex{index}});
    core_.TakeMessages();
    return core_.log().commit_index();
  }

  // Takes all messages, and returns their recipients.
  std::vector<NodeId> TakeRecipients() {
    std::vector<NodeId> nodes;
    for (const Message& message : core_.TakeMessages()) nodes.push_back(message.recipient.node);
    return nodes;
  }

  const HostOptions options_{.min_compaction_bytes = 0};
  const Configuration configuration_{
      .voters = {kSelf, kSecond, kThird},
      .domains = {
          {kSelf.node, DomainId{1}}, {kSecond.node, DomainId{2}}, {kThird.node, DomainId{3}}}};
  TimePoint now_;
  Core core_{options_,
             kSelf,
             {.hard_state = {Term{2}},
              .snapshot = {MakePosition(1, 1), configuration_},
              .base = MakePosition(1, 1),
              .entries = {MakeEntry(2), MakeEntry(2)}},
             now_};
};

TEST_F(CoreTest, DoesNotCommitAnEarlierTermByCountingReplicas) {
  WinTerm3();
  EXPECT_EQ(AcknowledgeAndGetCommitIndex(kSecond, 3), LogIndex{1});
  EXPECT_EQ(AcknowledgeAndGetCommitIndex(kSecond, 4), LogIndex{4});
}

TEST_F(CoreTest, StaleLogCountsAsAnEmptyDiskUntilThePromotion) {
  constexpr MemberId kRestarted{kSelf.node, 3};
  Core core(options_, kRestarted,
            {.hard_state = {.term = Term{1}, .is_stale = true},
             .snapshot = {MakePosition(2, 1), configuration_}},
            now_);
  core.Receive({kSecond, kRestarted, Term{3}, VoteRequest{.last = MakePosition(2, 1)}}, now_);
  EXPECT_TRUE(core.BeginWrite().value().hard_state.is_stale);
  core.FinishWrite(now_);
  EXPECT_TRUE(std::get<VoteReply>(core.TakeMessages().at(0).body).has_empty_disk);

  Configuration promotion = configuration_;
  promotion.voters.front() = kRestarted;
  const AppendRequest request{.previous = MakePosition(2, 1), .entries = {{Term{3}, promotion}}};
  core.Receive({kSecond, kRestarted, Term{3}, request}, now_);
  EXPECT_FALSE(core.BeginWrite().value().hard_state.is_stale);
}

TEST_F(CoreTest, WipedDiskCountsAsEmptyUntilItHasCaughtUp) {
  constexpr MemberId kRestarted{kSelf.node, 3};
  Core core(options_, kRestarted, {}, now_);
  const auto is_reported_empty = [&](uint64_t term) {
    core.Receive({kSecond, kRestarted, Term{term}, VoteRequest{.last = MakePosition(2, 9)}}, now_);
    while (core.BeginWrite()) core.FinishWrite(now_);
    return std::get<VoteReply>(core.TakeMessages().back().body).has_empty_disk;
  };
  core.Receive(
      {kSecond, kRestarted, Term{2}, AppendRequest{.entries = {{Term{1}, configuration_}}}}, now_);
  EXPECT_TRUE(is_reported_empty(3));

  core.Receive({kSecond, kRestarted, Term{3}, CatchUpNotice{}}, now_);
  EXPECT_FALSE(is_reported_empty(4));
}

TEST_F(CoreTest, StaleMemberIsPromotedOnlyAfterItHasCaughtUpWithAConfirmedLeader) {
  constexpr MemberId kRestarted{kThird.node, 3};
  WinTerm3();
  ASSERT_EQ(AcknowledgeAndGetCommitIndex(kSecond, 4), LogIndex{4});
  const auto reply = [&](bool is_stale) {
    Receive(kRestarted, 3,
            AppendReply{.match_index = LogIndex{4}, .can_lead = true, .is_stale = is_stale});
  };
  reply(/*is_stale=*/true);
  EXPECT_FALSE(TakeMessage<CatchUpNotice>());

  Receive(kSecond, 3, AppendReply{.match_index = LogIndex{4}, .read_round = 1});
  EXPECT_TRUE(TakeMessage<CatchUpNotice>());
  EXPECT_TRUE(core_.leader()->IsStale(kRestarted));
  EXPECT_EQ(core_.log().GetConfiguration().voters, configuration_.voters);

  reply(/*is_stale=*/false);
  core_.TakeMessages();
  EXPECT_EQ(core_.log().GetConfiguration().voters.back(), kRestarted);
}

// A restarted leader has no placement at first.
TEST_F(CoreTest, LeaderWithoutAPlacementKeepsTheDomainsInAPromotion) {
  Configuration configuration = configuration_;
  for (const MemberId& voter : configuration.voters)
    configuration.domains[voter.node] = DomainId{7};
  Receive(kSecond, 2, AppendRequest{MakePosition(2, 3), {{Term{2}, configuration}}});
  WinTerm3();
  ASSERT_EQ(AcknowledgeAndGetCommitIndex(kSecond, 5), LogIndex{5});
  Receive({kThird.node, 3}, 3, AppendReply{.match_index = LogIndex{5}, .can_lead = true});
  core_.TakeMessages();
  ASSERT_FALSE(core_.log().GetConfiguration().IsStable());
  EXPECT_EQ(core_.log().GetConfiguration().domains, configuration.domains);
}

TEST_F(CoreTest, PlacementOfABootstrappedGroupCancelsBootstrap) {
  for (const bool is_bootstrapped : {false, true}) {
    Core core(options_, kSelf, {}, now_);
    Placement placement{.voters = {kSelf.node, kSecond.node},
                        .get_domain = [](NodeId node) { return DomainId{ToInteger(node)}; }};
    core.SetCanLead(true, now_);
    core.SetPlacement(placement);
    core.Bootstrap(now_);
    placement.is_bootstrapped = is_bootstrapped;
    core.SetPlacement(placement);
    core.Tick(core.deadline());
    for (const bool is_pre_vote : {true, false}) {
      while (core.BeginWrite()) core.FinishWrite(now_);
      core.Receive({kSecond, kSelf, core.term(), VoteReply{is_pre_vote, true, true}}, now_);
    }
    EXPECT_EQ(core.leader() == nullptr, is_bootstrapped);
  }
}

TEST_F(CoreTest, StaleCandidateCountsAgainstTheToleratedFailures) {
  for (const bool is_second_stale : {false, true}) {
    constexpr MemberId kRestarted{kSelf.node, 3};
    Core core(options_, kRestarted,
              {.hard_state = {.term = Term{2}, .is_stale = true},
               .snapshot = {MakePosition(2, 1), configuration_}},
              now_);
    core.SetCanLead(true, now_);
    core.Tick(core.deadline());
    for (const bool is_pre_vote : {true, false}) {
      while (core.BeginWrite()) core.FinishWrite(now_);
      const VoteReply reply{is_pre_vote, true, is_second_stale};
      core.Receive({{kSecond.node, 3}, kRestarted, core.term(), reply}, now_);
      core.Receive({{kThird.node, 3}, kRestarted, core.term(), VoteReply{is_pre_vote, true}}, now_);
    }
    EXPECT_EQ(core.leader() == nullptr, is_second_stale);
  }
}

TEST_F(CoreTest, OnlyVoterDoesNotResumeFromAStaleLog) {
  std::vector<MemberSummary> members = {{.id = {kSelf.node, 3},
                                         .last = MakePosition(2, 1),
                                         .configuration = {{kSelf}},
                                         .voting_position = MakePosition(2, 1)}};
  EXPECT_TRUE(CanElectLeader(members, 1));
  members.front().is_stale = true;
  EXPECT_FALSE(CanElectLeader(members, 1));
}

TEST_F(CoreTest, DeferredFollowerReplacesASilentOne) {
  WinTerm3();
  ASSERT_EQ(AcknowledgeAndGetCommitIndex(kSecond, 4), LogIndex{4});
  AcknowledgeAndGetCommitIndex(kThird, 4);
  core_.leader()->Propose(Bytes(1));
  EXPECT_EQ(TakeRecipients(), std::vector{kSecond.node});
  SyncLog();

  now_ += options_.deferral_time;
  ASSERT_EQ(core_.deadline(), now_);
  core_.Tick(now_);
  EXPECT_EQ(TakeRecipients(), std::vector{kThird.node});
  EXPECT_EQ(AcknowledgeAndGetCommitIndex(kThird, 5), LogIndex{5});
  core_.leader()->RequestReadRound();
  EXPECT_EQ(TakeRecipients(), std::vector{kThird.node});
}

TEST_F(CoreTest, DoesNotPromoteAMemberThatARemovalNoticeCanStillErase) {
  constexpr MemberId kRemoved{NodeId{4}, 1};
  WinTerm3();
  ASSERT_EQ(AcknowledgeAndGetCommitIndex(kSecond, 4), LogIndex{4});
  core_.leader()->NotifyIfRemoved(kRemoved.node);
  ASSERT_EQ(TakeMessage<RemovalNotice>().value().committed, MakePosition(3, 4));

  core_.SetPlacement({{kSelf.node, kSecond.node, kRemoved.node},
                      [](NodeId node) { return DomainId{ToInteger(node)}; },
                      [](NodeId /*node*/) { return false; }});
  core_.TakeMessages();
  for (const uint64_t match_index : {4, 5}) {
    EXPECT_EQ(core_.log().GetConfiguration().voters.back(), kThird);
    Receive(kRemoved, 3, AppendReply{.match_index = LogIndex{match_index}, .can_lead = true});
    core_.TakeMessages();
  }
  EXPECT_EQ(core_.log().GetConfiguration().voters.back(), kRemoved);
}

TEST_F(CoreTest, AppendsANoOperationOnElection) {
  WinTerm3();
  EXPECT_TRUE(core_.log().GetEntry(LogIndex{4}) == (Entry{Term{3}, NoOperation{}}));
  EXPECT_FALSE(core_.leader()->HasCommittedOwnEntry());
}

TEST_F(CoreTest, VotesOncePerTermDuringALeadershipTransfer) {
  Receive(kSecond, 2, TimeoutNow{});
  Receive(kThird, 3, VoteRequest{.last = MakePosition(2, 9)});
  SyncLog();
  EXPECT_FALSE(TakeMessage<VoteReply>().value().is_granted);
  EXPECT_EQ(core_.hard_state().vote, kSelf);
}

TEST_F(CoreTest, DeclinesLeadershipWithABackoffAfterAFailedTransfer) {
  uint64_t term = 2;
  for (const int timeout_count : {5, 10, 20, 40, 40}) {
    Receive(kSecond, term, TimeoutNow{});
    term += 2;  // This member loses its election, and the previous leader wins the next.
    for (int elapsed_count = 1; elapsed_count <= timeout_count; ++elapsed_count) {
      now_ += HostOptions().election_timeout;
      Receive(kSecond, term, AppendRequest{MakePosition(2, 2)});
      SyncLog();
      EXPECT_EQ(TakeMessage<AppendReply>().value().can_lead, elapsed_count == timeout_count);
    }
  }
}

TEST_F(CoreTest, SendsAVoteOnlyAfterItsSync) {
  Receive(kThird, 3, VoteRequest{.last = MakePosition(2, 3)});
  EXPECT_EQ(core_.BeginWrite().value().hard_state.vote, kThird);
  EXPECT_FALSE(TakeMessage<VoteReply>());
  core_.FinishWrite(now_);
  EXPECT_TRUE(TakeMessage<VoteReply>().value().is_granted);
}

TEST_F(CoreTest, AcknowledgesOnlyEntriesMatchedAgainstTheLeader) {
  Receive(kSecond, 3, AppendRequest{MakePosition(2, 2)});
  SyncLog();
  EXPECT_EQ(TakeMessage<AppendReply>().value().match_index, LogIndex{2});
}

TEST_F(CoreTest, DoesNotCommitBeyondTheMatchedPrefix) {
  Receive(kSecond, 3, AppendRequest{MakePosition(2, 2), {}, LogIndex{3}});
  EXPECT_EQ(core_.log().commit_index(), LogIndex{2});
}

TEST_F(CoreTest, CommitIndexNeverDecreases) {
  Receive(kSecond, 2, AppendRequest{MakePosition(2, 3), {}, LogIndex{3}});
  Receive(kThird, 3, AppendRequest{MakePosition(2, 2), {}, LogIndex{1}});
  EXPECT_EQ(core_.log().commit_index(), LogIndex{3});
}

TEST_F(CoreTest, DoesNotStandForElectionOnUnsyncedEntries) {
  Receive(kSecond, 2, AppendRequest{MakePosition(2, 3), {MakeEntry(2)}});
  Receive(kSecond, 2, TimeoutNow{});
  EXPECT_FALSE(TakeMessage<VoteRequest>());
  SyncLog();
  EXPECT_EQ(TakeMessage<VoteRequest>().value().last.index, core_.log().durable_index());
}

TEST_F(CoreTest, TermChangeDuringAWriteDoesNotAcknowledgeTheReplacementEntry) {
  Receive(kSecond, 2, AppendRequest{MakePosition(2, 3), {MakeEntry(2)}});
  ASSERT_TRUE(core_.BeginWrite());
  Receive(kThird, 3, AppendRequest{MakePosition(2, 3), {MakeEntry(3)}});
  core_.FinishWrite(now_);
  EXPECT_EQ(core_.log().durable_index(), LogIndex{3});
  SyncLog();
  EXPECT_EQ(TakeMessage<AppendReply>().value().match_index, LogIndex{4});
}

TEST_F(CoreTest, SnapshotThatFinishesDuringACandidacyEndsIt) {
  Receive(kSecond, 2, TimeoutNow{});
  SyncLog();
  core_.InstallSnapshot({MakePosition(2, 9), configuration_}, now_);
  Receive(kSecond, 3, VoteReply{.is_granted = true});
  EXPECT_EQ(core_.leader(), nullptr);
  EXPECT_EQ(core_.log().GetLastPosition(), MakePosition(2, 9));
}

TEST_F(CoreTest, RollsBackAConfigurationAfterASnapshot) {
  const Entry joint{Term{2}, Configuration{{kSelf, kSecond}, configuration_.voters}};
  Receive(kSecond, 2, AppendRequest{MakePosition(2, 3), {joint}, LogIndex{3}});
  core_.InstallSnapshot({MakePosition(2, 3), configuration_}, now_);
  ASSERT_EQ(core_.log().GetBaseIndex(), LogIndex{3});
  Receive(kThird, 3, AppendRequest{MakePosition(2, 3), {MakeEntry(3)}});
  EXPECT_EQ(core_.log().GetConfiguration(), configuration_);
}

TEST_F(CoreTest, TransferMessageOutlivesTheLeadership) {
  WinTerm3();
  core_.SetPlacement({{kSecond.node, kSelf.node, kThird.node}});
  Receive(kSecond, 3, AppendReply{.match_index = LogIndex{4}, .can_lead = true});
  core_.leader()->Flush(/*may_defer=*/false);
  EXPECT_FALSE(core_.leader()->CanPropose());
  core_.StepDown(now_);
  EXPECT_TRUE(TakeMessage<TimeoutNow>());
}

TEST_F(CoreTest, LeaderSendsEntriesBeforeItsSyncButDoesNotCountThem) {
  WinTerm3();
  core_.leader()->Propose(Bytes(1));
  EXPECT_EQ(TakeMessage<AppendRequest>().value().entries.size(), 1);
  EXPECT_EQ(AcknowledgeAndGetCommitIndex(kSecond, 5), LogIndex{4});
}

TEST_F(CoreTest, RestartedMemberDoesNotCountAsItsPredecessor) {
  WinTerm3();
  EXPECT_EQ(AcknowledgeAndGetCommitIndex({kSecond.node, 99}, 4), LogIndex{1});
}

TEST_F(CoreTest, BoundsTheBytesInFlightAndTheUncommittedBytes) {
  WinTerm3();
  uint64_t proposed_bytes = 0;
  for (; core_.leader()->CanPropose(); proposed_bytes += kMiB) core_.leader()->Propose(Bytes(kMiB));
  EXPECT_EQ(proposed_bytes, options_.max_pending_bytes);
  EXPECT_EQ(core_.TakeMessages().size() * kMiB, 2 * options_.max_in_flight_bytes);
}

}  // namespace
}  // namespace rostrum::raft
