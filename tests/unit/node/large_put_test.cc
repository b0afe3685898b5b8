// Large puts on slow or broken links, with whole nodes in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "support/simulated_session.h"
#include "support/test_objects.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr uint64_t kLargeObjectBytes = 2 * kMiB;
constexpr Duration kLargePutTimeout = 60s;

class LargePutTest : public testing::Test {
 protected:
  explicit LargePutTest(const SpaceSettings& settings = {.shard_count = 2},
                        const StoreOptions& store = SimulatedSpaceOptions().store)
      : space_(loop_, {.node_count = 24, .rack_count = 24, .settings = settings, .store = store}) {}

  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    for (const SimulatedHost& host : space_.hosts())
      host.process->transfer->SetLinkRate(kLargeObjectBytes / 4);
    producer_ = &OpenSession(0);
  }

  SimulatedSession& OpenSession(size_t host_index) {
    SimulatedSession& session = sessions_.emplace_back(loop_, space_.hosts()[host_index]);
    EXPECT_TRUE(loop_.RunTask(session.SendHello()).ok());
    return session;
  }

  void JoinGroup(size_t host_index) {
    const session::SubscribeRequest request{.subscription = SubscriptionId{host_index},
                                            .patterns = {"snapshot/*"},
                                            .group = "analysis",
                                            .timeout = kLargePutTimeout};
    ASSERT_TRUE(loop_.RunTask(OpenSession(host_index).Call(request, kLargePutTimeout)).ok());
  }

  void WriteObject(uint64_t size = kLargeObjectBytes) {
    const session::BeginPutRequest request{{put_, "snapshot/0", size}, kLargePutTimeout};
    checksum_ = loop_.RunTask(producer_->WriteObject(request)).checksum;
  }

  // Uploads the object to another node, because the producer's node has no capacity. Returns that
  // node when it has claimed its copy, and the second copy is incomplete.
  SimulatedHost& UploadObject(Duration upload_time = {}) {
    Store& local_store = *producer_->host().process->store;
    local_store.SetUsableShares({.bytes = 0});
    const session::BeginPutRequest request{{put_, "snapshot/0", kLargeObjectBytes},
                                           kLargePutTimeout};
    const auto reply = loop_.RunTask(producer_->Call(request, kLargePutTimeout));
    SimulatedHost& host =
        space_.GetHost(std::get<session::RemoteLocation>(reply->location).nodes.front().GetId());
    const std::shared_ptr<Copy> copy = host.process->store->FindCopy(reply->object.id);
    loop_.RunFor(upload_time);
    for (uint32_t index = 0; index < reply->object.GetChunkCount(); ++index) {
      copy->MarkChunkReady(index, ComputeChecksum(copy->PinMemory()->GetChunk(index)));
    }
    checksum_ = copy->GetChecksum().value_or(0);  // The node may have removed the copy.
    loop_.RunFor(200ms);
    return host;
  }

  // Begins an attempt of a put that has no local copy, and uploads one chunk of 32. Returns the
  // node that took the upload, and whether it still has its copy a second later.
  std::pair<std::string, bool> UploadSlowly() {
    producer_->host().process->store->SetUsableShares({.bytes = 0});
    const session::BeginPutRequest request{{put_, "snapshot/0", 8 * kMiB}, kLargePutTimeout};
    const auto reply = loop_.RunTask(producer_->Call(request, kLargePutTimeout));
    const NodeContact& node = std::get<session::RemoteLocation>(reply->location).nodes.front();
    Store& store = *space_.GetHost(node.GetId()).process->store;
    const std::shared_ptr<Copy> copy = store.FindCopy(reply->object.id);
    copy->MarkChunkReady(0, ComputeChecksum(copy->PinMemory()->GetChunk(0)));
    loop_.RunFor(1s);
    const bool has_copy = store.FindCopy(reply->object.id) != nullptr;
    producer_->Send(session::AbortPutNotice{put_});
    loop_.RunFor(1s);
    return {node.name, has_copy};
  }

  void CreateStream(const StreamOptions& options) {
    const session::ChangeStreamRequest request{.id = {ClientId{2}, 1},
                                               .stream = "snapshot",
                                               .change = options,
                                               .timeout = kLargePutTimeout};
    ASSERT_TRUE(loop_.RunTask(producer_->Call(request, kLargePutTimeout)).ok());
  }

  Result<session::PutReply> CommitPut() {
    const session::CommitPutRequest request{
        .put = put_, .checksum = checksum_, .timeout = kLargePutTimeout, .final_id = put_};
    return loop_.RunTask(producer_->Call(request, kLargePutTimeout));
  }

  // The client needs the rest of its timeout to upload the object again.
  void ExpectPromptRetryableFailure() {
    const TimePoint start_time = loop_.GetTime();
    EXPECT_EQ(CommitPut().code(), ErrorCode::kUnavailable);
    EXPECT_LT(loop_.GetTime() - start_time, 1s);
  }

  std::vector<std::string> CommitAndListHolders() {
    const Result<session::PutReply> reply = CommitPut();
    if (!reply.ok()) return {};
    std::vector<std::string> holders;
    for (const ReplicaInfo& replica : reply->info.value().replicas) holders.push_back(replica.node);
    return holders;
  }

  SimulatedLoop loop_;
  SimulatedSpace space_;
  std::deque<SimulatedSession> sessions_;
  SimulatedSession* producer_ = nullptr;
  PutId put_{ClientId{1}, 1};
  uint64_t checksum_ = 0;
};

TEST_F(LargePutTest, ReplicaGoesToTheConsumer) {
  JoinGroup(1);
  WriteObject();
  EXPECT_THAT(CommitAndListHolders(), ElementsAre("n0", "n1"));
}

TEST_F(LargePutTest, SlowUploadRestartsOnceOnAnotherNode) {
  JoinGroup(1);
  EXPECT_THAT(UploadSlowly(), testing::Pair("n1", false));
  EXPECT_THAT(UploadSlowly(), testing::Pair(testing::Ne("n1"), true));
  loop_.RunFor(PutTunables().confirmation_lifetime);
  EXPECT_THAT(UploadSlowly(), testing::Pair("n1", false));
}

TEST_F(LargePutTest, UploadsAvoidEveryNodeThatTheClientCouldNotReach) {
  JoinGroup(1);
  producer_->host().process->store->SetUsableShares({.bytes = 0});
  const auto fail_upload = [&] {
    const session::BeginPutRequest request{{put_, "snapshot/0", kLargeObjectBytes},
                                           kLargePutTimeout};
    const auto reply = loop_.RunTask(producer_->Call(request, kLargePutTimeout));
    producer_->Send(session::AbortPutNotice{put_, /*has_upload_failed=*/true});
    loop_.RunFor(100ms);
    return std::get<session::RemoteLocation>(reply->location).nodes.front().name;
  };
  std::set<std::string> entry_nodes;
  while (entry_nodes.size() + 1 < space_.hosts().size())
    ASSERT_TRUE(entry_nodes.insert(fail_upload()).second);
  EXPECT_TRUE(entry_nodes.contains(fail_upload()));
  loop_.RunFor(PutTunables().confirmation_lifetime);
  EXPECT_EQ(fail_upload(), "n1");
}

class LaggingConsumerTest : public LargePutTest {
 protected:
  LaggingConsumerTest()
      : LargePutTest({.shard_count = 2}, {.ram_bytes = 128 * kMiB, .disk_bytes = 256 * kMiB}) {}
};

TEST_F(LaggingConsumerTest, FullNodeKeepsItsVersions) {
  CreateStream({.until_consumed = {"analysis"}});
  JoinGroup(1);
  SimulatedProcess& consumer = *space_.hosts()[1].process;
  consumer.store->SetUsableShares({.bytes = 0.05});
  std::vector<std::string> holders;
  for (; put_.timestamp <= 10; ++put_.timestamp) {
    WriteObject();
    holders = CommitAndListHolders();
  }
  ASSERT_THAT(holders, ElementsAre("n0", testing::Ne("n1")));
  const TransferCounters counters = consumer.transfer->GetCounters();
  EXPECT_GT(counters.received_bytes, 2 * kLargeObjectBytes);
  EXPECT_EQ(counters.sent_bytes, counters.relayed_bytes);
}

TEST_F(LaggingConsumerTest, FullNodeMovesVersionsOnlyForAPutThatReturns) {
  CreateStream({.until_consumed = {"analysis"}});
  JoinGroup(1);
  SimulatedProcess& consumer = *space_.hosts()[1].process;
  consumer.store->SetUsableShares({.bytes = 0.05});
  for (; put_.timestamp <= 10; ++put_.timestamp) {
    WriteObject();
    CommitAndListHolders();
  }
  StoreReplicaRequest request{.object = MakeTestObject(1, kLargeObjectBytes)};
  request.object.name = "snapshot/1";
  const auto count_moved_bytes = [&](int attempt_count) {
    const NodeId node = MakeNodeId("n1");
    Rpc& rpc = space_.network().GetRpc(node, Plane::kData);
    for (int count = 0; count < attempt_count; ++count) {
      loop_.RunFor(300ms);
      EXPECT_EQ(loop_.RunTask(rpc.Call(node, request, kNoDeadline)).code(),
                ErrorCode::kBackpressure);
    }
    loop_.RunFor(10s);
    const TransferCounters counters = consumer.transfer->GetCounters();
    return counters.sent_bytes - counters.relayed_bytes;
  };
  EXPECT_EQ(count_moved_bytes(2), 0);
  EXPECT_EQ(count_moved_bytes(2), 0);
  EXPECT_GT(count_moved_bytes(3), 0);
}

TEST_F(LargePutTest, TimingsDivideThePutIntoItsPhases) {
  const TimePoint start_time = loop_.GetTime();
  WriteObject();
  loop_.RunFor(1s);
  const PutTimings timings = CommitPut()->info.value().timings.value();
  // The transfer takes 4 s, and begins during the write. A trial may add one chunk's 0.5 s.
  EXPECT_NEAR(ToSeconds(timings.write), 1, 0.01);
  EXPECT_NEAR(ToSeconds(timings.replicate), 3.25, 0.26);
  EXPECT_GT(timings.commit, 0s);
  EXPECT_EQ(timings.reserve + timings.write + timings.order + timings.replicate + timings.commit,
            loop_.GetTime() - start_time);
  const auto status =
      loop_.RunTask(producer_->Call(session::StatusRequest{kLargePutTimeout}, kLargePutTimeout));
  const auto node = std::ranges::find(status->nodes, "n0", [](const NodeStatus& candidate) {
    return candidate.entry.contact.name;
  });
  EXPECT_EQ(node->usage.commit_times.sum, timings.commit);
  EXPECT_GT(node->usage.put_times.sum, 4s);
}

TEST_F(LargePutTest, HandOffTimeBeginsWithTheTransferButNotBeforeTheSubscription) {
  const auto poll_and_sum_times = [this](size_t host_index) {
    session::PollRequest request{SubscriptionId{host_index}};
    request.timeout = 10s;
    EXPECT_EQ(loop_.RunTask(sessions_.back().Call(request, kLargePutTimeout))->events.size(), 1);
    return ToSeconds(space_.hosts()[host_index].process->node->GetUsage().handoff_times.sum);
  };
  JoinGroup(1);
  const TimePoint start_time = loop_.GetTime();
  WriteObject();
  ASSERT_THAT(CommitAndListHolders(), ElementsAre("n0", "n1"));
  const double seconds = poll_and_sum_times(1);
  EXPECT_NEAR(seconds, ToSeconds(loop_.GetTime() - start_time), 0.1);

  const session::SubscribeRequest request{.patterns = {"snapshot/*"}, .timeout = kLargePutTimeout};
  ASSERT_TRUE(loop_.RunTask(OpenSession(0).Call(request, kLargePutTimeout)).ok());
  EXPECT_LT(poll_and_sum_times(0), 0.1);
}

class StaleEpochTest : public LargePutTest {
 protected:
  void SetUp() override {
    LargePutTest::SetUp();
    WriteObject();
    const session::ChangeStreamRequest deletion{
        {ClientId{2}, 1}, "snapshot", session::StreamDeletion{}, kLargePutTimeout};
    ASSERT_TRUE(loop_.RunTask(producer_->Call(deletion, kLargePutTimeout)).ok());
  }

  void ExpectStaleEpoch() {
    const session::CommitPutRequest request{put_, checksum_, kLargePutTimeout, put_, {}, Epoch{1}};
    const Result<session::PutReply> reply =
        loop_.RunTask(producer_->Call(request, kLargePutTimeout));
    EXPECT_TRUE(reply.ok() && reply->is_epoch_stale);
  }
};

TEST_F(StaleEpochTest, PutStaysOpen) {
  ExpectStaleEpoch();
  EXPECT_EQ(CommitAndListHolders().size(), 2U);
}

TEST_F(StaleEpochTest, AbortDuringTheCommitClosesThePut) {
  loop_.Post([&] { producer_->Send(session::AbortPutNotice{put_}); });
  ExpectStaleEpoch();
  EXPECT_EQ(CommitPut().code(), ErrorCode::kInvalidArgument);
}

TEST_F(LargePutTest, CommitsIfEveryDiskNeedsSecondsToSync) {
  CreateStream({.durability = Durability::kDisk});
  for (SimulatedHost& host : space_.hosts()) {
    host.process->transfer->SetLinkRate(10 * kLargeObjectBytes);
    host.object_disk.conditions = {.min_delay = 2s, .max_delay = 3s};
  }
  WriteObject();
  EXPECT_EQ(CommitAndListHolders().size(), 2U);
}

TEST_F(LargePutTest, CommitsWithoutALinkToTheLeader) {
  loop_.RunFor(1s);
  const ClusterView& view = producer_->host().process->node->view();
  const NodeId leader = view.FindLeader(view.map().GetShard("snapshot/0")).value();
  const auto host = std::ranges::find_if(space_.hosts(), [&](const SimulatedHost& candidate) {
    return std::ranges::count(view.map().GetPlacement(view.map().GetShard("snapshot/0")).voters,
                              candidate.id) == 0;
  });
  producer_ = &OpenSession(host - space_.hosts().begin());
  space_.network().PartitionNodes({host->id}, {leader});
  WriteObject();
  EXPECT_EQ(CommitAndListHolders().size(), 2U);
}

TEST_F(LargePutTest, TransferFollowsTheNameOfAFailedConsumer) {
  JoinGroup(1);
  WriteObject();
  JoinGroup(2);
  space_.CrashNode(space_.hosts()[1], SimulatedNetwork::FailureMode::kSilent);
  EXPECT_THAT(CommitAndListHolders(), ElementsAre("n0", "n2"));
}

TEST_F(LargePutTest, AttemptEndsIfTheOnlyCompleteCopyBecomesSilent) {
  space_.CrashNode(UploadObject(), SimulatedNetwork::FailureMode::kSilent);
  ExpectPromptRetryableFailure();
}

TEST_F(LargePutTest, AttemptEndsIfTheOnlyCompleteCopyIsLostInARestart) {
  SimulatedHost& host = UploadObject();
  space_.CrashNode(host);
  space_.StartNode(host);
  ExpectPromptRetryableFailure();
}

TEST_F(LargePutTest, AttemptEndsIfTheLeaseExpiresDuringTheUpload) {
  // The put begins under an incarnation that has been declared dead.
  space_.network().IsolateNode(producer_->host().id);
  loop_.RunFor(6s);
  space_.network().ReconnectNode(producer_->host().id);
  UploadObject(/*upload_time=*/2s);
  ExpectPromptRetryableFailure();
}

TEST_F(LargePutTest, AttemptEndsIfTheFirstCopyStaysIncomplete) {
  Store& local_store = *producer_->host().process->store;
  local_store.SetUsableShares({.bytes = 0});
  const session::BeginPutRequest request{{put_, "snapshot/0", kLargeObjectBytes}, kLargePutTimeout};
  ASSERT_TRUE(loop_.RunTask(producer_->Call(request, kLargePutTimeout)).ok());
  const TimePoint start_time = loop_.GetTime();
  EXPECT_THAT(CommitPut().status().message(), testing::HasSubstr("received nothing"));
  EXPECT_LT(loop_.GetTime() - start_time, 5s);
}

TEST_F(LargePutTest, AttemptEndsIfOnlyTheLocalNodeCouldReplaceATarget) {
  for (size_t index = 3; index < space_.hosts().size(); ++index) {
    Store& store = *space_.hosts()[index].process->store;
    store.SetUsableShares({.bytes = 0});
  }
  JoinGroup(1);
  ASSERT_EQ(UploadObject().contact.name, "n1");
  space_.CrashNode(space_.hosts()[2]);
  ExpectPromptRetryableFailure();
}

TEST_F(LargePutTest, UploadedCopyIsHedgedIfItsSyncHangs) {
  CreateStream({.durability = Durability::kDisk});
  JoinGroup(1);
  space_.hosts()[1].object_disk.conditions = {.min_delay = 100s, .max_delay = 101s};
  ASSERT_EQ(UploadObject().contact.name, "n1");
  EXPECT_THAT(CommitAndListHolders(), ElementsAre(testing::Ne("n1"), testing::Ne("n1")));
}

// The consumer's node, n1, stops answering before the put of an object that is costly to send
// twice.
class PausedConsumerTest : public LargePutTest {
 protected:
  static constexpr uint64_t kCostlyBytes = 16 * kMiB;

  PausedConsumerTest() : LargePutTest({.shard_count = 2}, {.ram_bytes = 4 * kCostlyBytes}) {}

  void SetUp() override {
    LargePutTest::SetUp();
    for (const SimulatedHost& host : space_.hosts()) host.process->transfer->SetLinkRate(kGiB);
    JoinGroup(1);
    PauseConsumer();
  }

  void PauseConsumer() { space_.network().PauseNode(space_.hosts()[1].id); }

  Task<> ResumeConsumer(Duration delay) {
    co_await Sleep(loop_, delay);
    space_.network().ResumeNode(space_.hosts()[1].id);
  }
};

TEST_F(PausedConsumerTest, ShortPauseCausesNoHedgeAmongNodesThatStall) {
  space_.network().ResumeNode(space_.hosts()[1].id);
  space_.network().PauseNode(space_.hosts()[0].id);
  loop_.RunFor(250ms);
  space_.network().ResumeNode(space_.hosts()[0].id);
  PauseConsumer();
  TaskGroup tasks;
  tasks.Spawn(ResumeConsumer(250ms));
  WriteObject(kCostlyBytes);
  EXPECT_THAT(CommitAndListHolders(), ElementsAre("n0", "n1"));
}

TEST_F(PausedConsumerTest, LongPauseDelaysThePutByTheProbeTimeout) {
  const TimePoint start_time = loop_.GetTime();
  WriteObject(kCostlyBytes);
  EXPECT_THAT(CommitAndListHolders(), ElementsAre("n0", testing::Ne("n1")));
  EXPECT_LT(loop_.GetTime() - start_time, 200ms);
}

class ThreeReplicaPutTest : public LargePutTest {
 protected:
  ThreeReplicaPutTest() : LargePutTest({.tolerated_failures = 2, .shard_count = 2}) {}
};

TEST_F(ThreeReplicaPutTest, CompleteReplicaIsKeptDuringASlowTransferOfAnother) {
  JoinGroup(1);
  // The consumer's replica is complete at once. The third takes 24 s, and a lease lasts 16 s.
  for (const size_t index : {0, 1}) space_.hosts()[index].process->transfer->SetLinkRate(kGiB);
  WriteObject(6 * kLargeObjectBytes);
  EXPECT_THAT(CommitAndListHolders(), ElementsAre("n0", "n1", testing::_));
}

}  // namespace
}  // namespace rostrum
