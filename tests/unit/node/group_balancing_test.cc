// Hand-offs in simulated time, beside the best assignment's, while members compute, fail or have
// uneven links. Each test records its figures as properties.
#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "subscription_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct BurstFigures {
  double worst_seconds = 0;   // From a burst's start until the processing of a version begins.
  double moved_fraction = 0;  // Of the versions, those with another member than their predecessor.
  double byte_ratio = 0;      // Bytes through the members' links for each byte put.
};

// A burst begins every `period_`, and its puts start within 20 ms.
class GroupBalancingTest : public SubscriptionFixture {
 protected:
  void StartGroup(size_t member_count, Duration processing_time, double noise = 0) {
    StartCluster(member_count + 4, /*shard_count=*/4, /*domain_count=*/member_count + 4);
    for (size_t index = 0; index < member_count; ++index) {
      TestConsumer& consumer = Subscribe(index + 4, {"a/*"}, "g");
      consumer.processing_time = processing_time;
      consumer.processing_noise = noise;
      link_rates_[GetNodeId(index + 4)] = 1e9;
      StartPolling(consumer);
    }
  }

  // The shape of benchmarks/uneven_campaigns.py: each name has a producer's node of its own, whose
  // puts wait for one another, and the nodes are in 4 racks.
  void StartCampaign(size_t member_count, size_t producer_count, double link_rate, int seed,
                     size_t domain_count = 4) {
    for (int count = 0; count < 100 * seed; ++count) loop_.GenerateRandom();
    StartCluster(member_count + producer_count + 4, /*shard_count=*/4, domain_count);
    for (size_t index = 4; index < member_count + 4; ++index) {
      StartPolling(Subscribe(index, {"a/*"}, "g"));
      link_rates_[GetNodeId(index)] = link_rate;
    }
    first_producer_index_ = member_count + 4;
    producer_count_ = producer_count;
    for (size_t index = 0; index < producer_count; ++index) {
      send_rates_[GetNodeId(first_producer_index_ + index)] = link_rate;
    }
    puts_wait_for_predecessor_ = true;
    flow_unfairness_ = 0.3;
  }

  // Large puts ask for their consumer.
  void RunBursts(size_t burst_count, size_t name_count, uint64_t size) {
    for (size_t burst = 0; burst < burst_count; ++burst) {
      burst_times_.push_back(loop_.GetTime());
      std::vector<std::pair<uint64_t, size_t>> order;
      for (size_t index = 0; index < name_count; ++index) {
        order.emplace_back(loop_.GenerateRandom(), index);
      }
      std::ranges::sort(order);
      for (const auto& [key, index] : order) {
        const std::string name = fmt::format("a/{}", index);
        size > kMaxInlineBytes
            ? StartPut(name, size, first_producer_index_ + index % producer_count_)
            : CommitVersion(name, size);
        loop_.RunFor(Duration(20ms) / name_count);
      }
      put_count_ += name_count;
      put_bytes_ += name_count * size;
      loop_.RunFor(loop_.GetTimeUntil(burst_times_.back() + period_));
    }
  }

  // Lets the members finish, checks that none has repeated a version, and measures the bursts from
  // `first_burst`.
  BurstFigures Measure(size_t first_burst, size_t max_repeat_count = 0) {
    loop_.RunFor(100s);
    std::map<std::pair<std::string, Version>, const TestConsumer*> receivers;
    BurstFigures figures{.byte_ratio = CountTransferredBytes() / static_cast<double>(put_bytes_)};
    size_t event_count = 0;
    for (const TestConsumer& consumer : consumers_) {
      event_count += consumer.events.size();
      for (size_t index = 0; index < consumer.start_times.size(); ++index) {
        const ReceivedEvent& event = consumer.events[index];
        receivers[{event.name, event.version}] = &consumer;
        if (event.version <= first_burst) continue;
        const Duration delay = consumer.start_times[index] - burst_times_[event.version - 1];
        figures.worst_seconds = std::max(figures.worst_seconds, ToSeconds(delay));
      }
    }
    EXPECT_EQ(receivers.size(), put_count_);
    EXPECT_LE(event_count, put_count_ + max_repeat_count);
    double measured_count = 0;
    for (const auto& [key, receiver] : receivers) {
      if (key.second <= std::max<size_t>(first_burst, 1)) continue;
      ++measured_count;
      if (receivers.at({key.first, key.second - 1}) != receiver) ++figures.moved_fraction;
    }
    figures.moved_fraction /= std::max(measured_count, 1.0);
    RecordProperty("figures",
                   fmt::format("worst {:.2f} s, moved {:.3f}, bytes {:.3f}", figures.worst_seconds,
                               figures.moved_fraction, figures.byte_ratio));
    return figures;
  }

  Duration period_ = 1s;

 private:
  std::vector<TimePoint> burst_times_;
  size_t first_producer_index_ = 0;
  size_t producer_count_ = 4;
  size_t put_count_ = 0;
  uint64_t put_bytes_ = 0;
};

enum class MemberFault : uint8_t { kNone, kLeaves, kSlows };

struct ComputeCase {
  MemberFault fault = MemberFault::kNone;
  uint64_t size = 0;
  double noise = 0;
};

class ComputingGroupTest : public GroupBalancingTest,
                           public testing::WithParamInterface<ComputeCase> {};

// 60 names on 20 members that are 84% busy. A shared queue starts the last version after 0.84 s, or
// with 30% noise after about 1.1 s.
TEST_P(ComputingGroupTest, HandOffsStayLevel) {
  const auto [fault, size, noise] = GetParam();
  StartGroup(20, 280ms, noise);
  RunBursts(5, 60, size);
  if (fault == MemberFault::kLeaves) Unsubscribe(consumers_[0]);
  if (fault == MemberFault::kSlows) consumers_[0].processing_time = 400ms;
  RunBursts(55, 60, size);
  if (fault == MemberFault::kNone) {
    EXPECT_THAT(ListProblems(), IsEmpty());
  }
  const BurstFigures figures = Measure(5, /*max_repeat_count=*/fault == MemberFault::kLeaves);
  EXPECT_LE(figures.worst_seconds, 1.5 * (noise > 0.1 ? 1.1 : 0.84));
  if (fault == MemberFault::kNone && size > kMaxInlineBytes) {
    EXPECT_LE(figures.byte_ratio, 1.05);
  }
  if (fault == MemberFault::kNone && noise < 0.1) {
    EXPECT_EQ(figures.moved_fraction, 0);
  }
}

std::vector<ComputeCase> ListComputeCases() {
  std::vector<ComputeCase> cases;
  for (const MemberFault fault : {MemberFault::kNone, MemberFault::kLeaves, MemberFault::kSlows}) {
    for (const uint64_t size : {1000, 30'000'000}) {
      for (const double noise : {0.02, 0.3}) cases.push_back({fault, size, noise});
    }
  }
  return cases;
}

INSTANTIATE_TEST_SUITE_P(Cases, ComputingGroupTest, testing::ValuesIn(ListComputeCases()),
                         [](const auto& info) {
                           return fmt::format(
                               "{}{}{}",
                               std::array{"Steady", "Leaves", "Slows"}[ToInteger(info.param.fault)],
                               info.param.size > kMaxInlineBytes ? "Large" : "Small",
                               info.param.noise > 0.1 ? "Noisy" : "");
                         });

// The best assignment has 2, 3, 4, 4, 5 and 6 names, and takes 0.89 s. The links need 0.8 s.
TEST_F(GroupBalancingTest, NamesFollowUnevenLinks) {
  StartGroup(6, 0s);
  for (size_t index = 0; index < 6; ++index) {
    link_rates_[GetNodeId(index + 4)] = 6.25e6 + 2.5e6 * static_cast<double>(index);
  }
  RunBursts(60, 24, 2'500'000);
  const BurstFigures figures = Measure(5);
  EXPECT_LE(figures.worst_seconds, 1.5 * 0.8);
  EXPECT_LE(figures.byte_ratio, 1.05);
}

// The links need 0.43 s for a burst, and vary by 30% between bursts. Half of the paths need more,
// and those of two producers 1.6 s.
TEST_F(GroupBalancingTest, NamesSettleUnderNoisyPaths) {
  StartGroup(40, 0s);
  for (auto& [node, rate] : link_rates_) rate = 210e6;
  get_path_time_ = [this](const std::string& name) {
    if (name == "a/0" || name == "a/1") return Duration(1600ms);
    const double uniform = static_cast<double>(loop_.GenerateRandom() % 1000 + 1) / 1001;
    return FromSeconds(0.45 * std::pow(uniform / (1 - uniform), 0.25));  // Log-logistic.
  };
  for (int burst_index = 0; burst_index < 30; ++burst_index) {
    for (auto& [node, rate] : link_rates_) {
      std::mt19937_64 random(loop_.GenerateRandom());
      rate = 210e6 * std::lognormal_distribution(0.0, 0.3)(random);
    }
    RunBursts(1, 120, 30'000'000);
  }
  const BurstFigures figures = Measure(5);
  EXPECT_LE(figures.moved_fraction, 0.04);
  EXPECT_LE(figures.byte_ratio, 1.05);
}

TEST_F(GroupBalancingTest, FirstBurstOfLargePutsIsEven) {
  StartGroup(200, 0s);
  for (auto& [node, rate] : link_rates_) rate = 1e9;
  RunBursts(3, 600, 300'000'000);
  const BurstFigures figures = Measure(0);
  EXPECT_LE(figures.worst_seconds, 0.95);
  EXPECT_EQ(figures.moved_fraction, 0);
  EXPECT_EQ(figures.byte_ratio, 1);
}

TEST_F(GroupBalancingTest, SlowLinkIsNamedAndUsedAgainAfterItRecovers) {
  StartGroup(6, 0s);
  for (auto& [node, rate] : link_rates_) rate = 12.5e6;
  RunBursts(5, 18, 2'500'000);
  link_rates_[GetNodeId(4)] /= 10;
  RunBursts(5, 18, 2'500'000);
  EXPECT_THAT(ListProblems(), ElementsAre(HasSubstr("is slow: it receives")));
  link_rates_[GetNodeId(4)] *= 10;
  RunBursts(30, 18, 2'500'000);
  const size_t event_count = consumers_[0].events.size();
  RunBursts(5, 18, 2'500'000);
  EXPECT_GE(consumers_[0].events.size() - event_count, 2 * 5);
  EXPECT_THAT(ListProblems(), IsEmpty());
  EXPECT_LE(Measure(12).worst_seconds, 1.5 * 0.8);
}

// Each burst adds 0.8 s of expected time, so all planned bytes together are hardly ever overdue.
TEST_F(GroupBalancingTest, BusyLinkThatStallsGetsNoFurtherBursts) {
  StartGroup(12, 0s);
  for (auto& [node, rate] : link_rates_) rate = 12.5e6;
  RunBursts(5, 48, 2'500'000);
  const NodeId slow_node = GetNodeId(4);
  link_rates_[slow_node] /= 20;
  RunBursts(10, 48, 2'500'000);
  Measure(5);
  // It has 4 versions of each of the first 5 bursts, and of at most 2 more.
  EXPECT_LE(std::ranges::count(planned_nodes_, slow_node), 4 * 7);
}

// No assigner has planned these versions. A member's two take 25 s on the slow link, and 2 s on
// another.
TEST_F(GroupBalancingTest, UnplannedVersionsLeaveASlowLink) {
  StartGroup(4, 0s);
  for (auto& [node, rate] : link_rates_) rate = 12.5e6;
  RunBursts(3, 8, 2'500'000);
  ClearEvents();
  link_rates_[GetNodeId(4)] = 1e6;
  for (int index = 0; index < 8; ++index) CommitVersion(fmt::format("a/{}", index), 12'500'000);
  loop_.RunFor(4s);
  size_t event_count = 0;
  for (const TestConsumer& consumer : consumers_) event_count += consumer.events.size();
  EXPECT_EQ(event_count, 8);
}

// The first versions are too small to measure a link. Half of the burst takes 16 s on the slow one.
TEST_F(GroupBalancingTest, BurstLeavesAMemberWhoseSlowLinkIsUnmeasured) {
  StartGroup(2, 0s);
  link_rates_[GetNodeId(4)] = 8e6;
  RunBursts(5, 8, 200'000);
  ClearEvents();
  for (int index = 0; index < 32; ++index) StartPut(fmt::format("a/{}", index % 8), 8'000'000, 0);
  const auto has_delivered_all = [&] {
    return consumers_[0].events.size() + consumers_[1].events.size() >= 32;
  };
  const TimePoint start_time = loop_.GetTime();
  EXPECT_TRUE(loop_.RunUntil(has_delivered_all, 10s));
  RecordProperty("seconds", fmt::format("{:.2f}", ToSeconds(loop_.GetTime() - start_time)));
}

// Its acknowledgement is late, and the next version is on the other member's node by then.
TEST_F(GroupBalancingTest, DegradedMemberThatPollsKeepsNoNameForAShortDelay) {
  StartGroup(2, 5ms);
  consumers_[0].thread_count = 1;
  RunBursts(5, 2, 2'500'000);
  consumers_[0].processing_time = 1500ms;
  RunBursts(1, 2, 2'500'000);
  MarkDegraded(consumers_[0].node_index);
  const size_t event_count = consumers_[0].events.size();
  ASSERT_GT(event_count, 0);
  RunBursts(3, 2, 2'500'000);
  Measure(0);
  EXPECT_EQ(consumers_[0].events.size(), event_count);
}

// A burst arrives after 0.8 s, and waits at a member that has become slower. The others are idle
// until the next burst, beside which a second transfer would take a second.
TEST_F(GroupBalancingTest, ShortQueueDoesNotMoveToAMemberWhoseBurstIsDue) {
  StartGroup(4, 0s);
  for (auto& [node, rate] : link_rates_) rate = 12.5e6;
  RunBursts(5, 16, 2'500'000);
  consumers_[0].processing_time = 300ms;
  RunBursts(10, 16, 2'500'000);
  EXPECT_LE(Measure(5).worst_seconds, 0.8 + 3 * 0.3 + 0.05);
}

// The put never reaches the idle member, whose node is in the producer's domain, before it commits.
TEST_F(GroupBalancingTest, PlanThatHasNotStartedDoesNotKeepAMemberFromTakingABacklog) {
  StartCluster(6, /*shard_count=*/4, /*domain_count=*/4);
  StartPolling(Subscribe(4, {"a/*", "b/*"}, "g"));
  StartPolling(Subscribe(5, {"a/*", "b/*"}, "g"));
  link_rates_ = {{GetNodeId(4), 1e9}, {GetNodeId(5), 1e9}};
  for (const char* name : {"a/0", "a/1"}) StartPut(name, 2'000'000, /*producer_index=*/2);
  loop_.RunFor(1s);
  ClearEvents();
  planned_nodes_.clear();
  link_rates_[GetNodeId(5)] = 1e3;
  send_rates_[GetNodeId(0)] = 1e3;
  while (planned_nodes_.empty() || planned_nodes_.back() != GetNodeId(4)) {
    StartPut(fmt::format("b/{}", planned_nodes_.size()), 2'000'000, /*producer_index=*/0);
    loop_.RunFor(100ms);
  }
  for (int index = 0; index < 16; ++index) {
    CommitVersion(fmt::format("a/{}", index), 2'000'000, /*producer_index=*/2);
  }
  loop_.RunFor(5s);
  EXPECT_EQ(consumers_[0].events.size(), 16);
}

// The members are half busy. A new one has no plans, so it would get every put.
TEST_F(GroupBalancingTest, AbandonedPutsDoNotCountAsWork) {
  constexpr size_t kNameCount = 10;
  constexpr uint64_t kSize = 64 * kMiB;
  StartGroup(5, 250ms);
  RunBursts(5, kNameCount, kSize);
  for (int attempt = 0; attempt < 100; ++attempt) {
    for (size_t index = 0; index < kNameCount; ++index)
      StartAbandonedPut(fmt::format("a/{}", index), kSize);
    loop_.RunFor(200ms);
  }
  Unsubscribe(consumers_[0]);
  TestConsumer& new_member = Subscribe(4, {"a/*"}, "g");
  new_member.processing_time = 250ms;
  StartPolling(new_member);
  RunBursts(20, kNameCount, kSize);
  EXPECT_LE(Measure(10).worst_seconds, 1);
}

// The members are half busy, and four of five hold one version for 10 s while the producers wait.
TEST_F(GroupBalancingTest, MembersThatHaveStalledOnceTakeTheirShareAgain) {
  constexpr size_t kNameCount = 10;
  StartGroup(5, 250ms);
  RunBursts(5, kNameCount, 64 * kMiB);
  for (TestConsumer& consumer : consumers_ | std::views::drop(1)) consumer.processing_time = 10s;
  RunBursts(1, kNameCount, 64 * kMiB);
  for (TestConsumer& consumer : consumers_) consumer.processing_time = 250ms;
  loop_.RunFor(11s);
  RunBursts(20, kNameCount, 64 * kMiB);
  EXPECT_LE(Measure(6).worst_seconds, 1.5);
}

TEST_F(GroupBalancingTest, SlowMemberIsNamedAndUsedAgainAfterItRecovers) {
  StartGroup(6, 200ms);
  RunBursts(5, 18, 1000);
  consumers_[0].processing_time = 2s;
  RunBursts(5, 18, 1000);
  EXPECT_THAT(ListProblems(), ElementsAre(HasSubstr("is slow")));
  consumers_[0].processing_time = 200ms;
  RunBursts(30, 18, 1000);
  const size_t event_count = consumers_[0].events.size();
  RunBursts(5, 18, 1000);
  EXPECT_GE(consumers_[0].events.size() - event_count, 2 * 5);
  EXPECT_THAT(ListProblems(), IsEmpty());
  Measure(12);
}

TEST_F(GroupBalancingTest, SlightlySlowerMemberIsNamedWithinFiveSeconds) {
  StartGroup(20, 280ms, /*noise=*/0.02);
  RunBursts(7, 60, 1000);
  consumers_[0].processing_time = 392ms;
  RunBursts(4, 60, 1000);
  EXPECT_THAT(ListProblems(), ElementsAre(HasSubstr("is slow: it needs")));
}

TEST_F(GroupBalancingTest, MembersThatPollForAThreadPoolLoseNames) {
  StartGroup(20, 280ms);
  for (TestConsumer& consumer : consumers_) consumer.thread_count = 1;
  RunBursts(5, 60, 1000);
  Unsubscribe(consumers_[0]);
  RunBursts(95, 60, 1000);
  EXPECT_LE(Measure(20, /*max_repeat_count=*/3).worst_seconds, 2.5);
}

TEST_F(GroupBalancingTest, MemberThatComputesForMinutesRepeatsNothing) {
  StartGroup(4, 100ms);
  RunBursts(3, 12, 1000);
  consumers_[0].processing_time = 180s;
  RunBursts(2, 12, 1000);
  consumers_[0].processing_time = 100ms;
  const size_t event_count = consumers_[0].events.size();
  RunBursts(60, 12, 1000);
  EXPECT_EQ(consumers_[0].events.size(), event_count);
  // Only the name in progress waits.
  size_t other_count = 0;
  for (const TestConsumer& consumer : consumers_) other_count += consumer.events.size();
  EXPECT_EQ(other_count, 65 * 11 + 4);
  loop_.RunFor(120s);
  Measure(0);
}

// The three fast members and the slow one complete 31 tasks a second.
TEST_F(GroupBalancingTest, IdleMembersTakeTheTasksOfASlowOne) {
  StartGroup(4, 100ms);
  consumers_[0].processing_time = 1s;
  RunBursts(1, 80, 1000);
  EXPECT_LE(Measure(0).worst_seconds, 2.6);
  EXPECT_LE(consumers_[0].events.size(), 3);
}

class CampaignTest : public GroupBalancingTest, public testing::WithParamInterface<int> {
 protected:
  // Every other pair of nodes is in each zone, so the racks span both.
  void AddZones(double rate) {
    zone_rates_ = {rate, rate};
    find_shared_link_ = [this](NodeId producer, NodeId consumer) -> const double* {
      const auto get_zone = [](NodeId node) { return (ToInteger(node) + ToInteger(node) / 4) % 2; };
      return get_zone(producer) == get_zone(consumer) ? nullptr : &zone_rates_[get_zone(producer)];
    };
  }

 private:
  std::array<double, 2> zone_rates_{};
};

// A member in the producer's rack would take a second transfer for good.
TEST_P(CampaignTest, NamesLeaveTheirProducersRack) {
  StartCampaign(6, 24, 12.5e6, GetParam());
  RunBursts(8, 24, 2'500'000);
  standby_count_ = 0;
  RunBursts(8, 24, 2'500'000);
  const BurstFigures figures = Measure(8);
  EXPECT_EQ(standby_count_, 0);
  EXPECT_EQ(figures.moved_fraction, 0);
  EXPECT_LE(figures.worst_seconds, 0.85);
}

// The best assignment takes 0.89 s, also under a new assigner.
TEST_P(CampaignTest, NamesFollowUnevenLinks) {
  StartCampaign(6, 24, 12.5e6, GetParam());
  for (size_t index = 0; index < 6; ++index) {
    link_rates_[GetNodeId(index + 4)] = 6.25e6 + 2.5e6 * static_cast<double>(index);
  }
  RunBursts(10, 24, 2'500'000);
  for (size_t index = 0; index < 4; ++index) ChangeLeader(index, (index + 1) % 4);
  RunBursts(10, 24, 2'500'000);
  const BurstFigures figures = Measure(5);
  EXPECT_LE(figures.worst_seconds, 1.33);
  EXPECT_LE(figures.byte_ratio, 1.05);
}

// Each of its transfers would take 8 s, and the other links are 96% busy without it.
TEST_P(CampaignTest, RunningPutsLeaveALinkThatHasBecomeSlow) {
  StartCampaign(6, 24, 12.5e6, GetParam());
  RunBursts(6, 24, 2'500'000);
  link_rates_[GetNodeId(4)] /= 10;
  RunBursts(2, 24, 2'500'000);
  EXPECT_THAT(ListProblems(), ElementsAre(HasSubstr("is slow: it receives")));
  RunBursts(40, 24, 2'500'000);
  EXPECT_LE(Measure(5).worst_seconds, 1.5);
}

// Four of the five links have 1 s of transfers in each second, so their backlog is in the
// producers.
TEST_P(CampaignTest, PutsThatWaitAtTheirProducerMove) {
  StartCampaign(6, 24, 12.5e6, GetParam());
  RunBursts(6, 24, 2'500'000);
  Unsubscribe(consumers_[0]);
  RunBursts(54, 24, 2'500'000);
  EXPECT_LE(Measure(5).worst_seconds, 1.25);
}

// The link between the zones carries a third of the names that cross it at first.
TEST_P(CampaignTest, NamesFindTheirZone) {
  StartCampaign(40, 120, 200e6, GetParam(), /*domain_count=*/25);
  AddZones(400e6);
  RunBursts(16, 120, 40'000'000);
  const BurstFigures figures = Measure(12);
  EXPECT_LE(figures.worst_seconds, 1.5 * 0.6);
  EXPECT_LE(figures.moved_fraction, 0.02);
  EXPECT_LE(figures.byte_ratio, 1.05);
}

// One machine has a slow member and two producers that need 0.9 s, and all links vary by 20%.
TEST_P(CampaignTest, SlowProducersDoNotUnsettleTheGroup) {
  StartCampaign(40, 120, 200e6, GetParam(), /*domain_count=*/25);
  send_rates_[GetNodeId(50)] = send_rates_[GetNodeId(51)] = 33e6;
  for (int burst_index = 0; burst_index < 20; ++burst_index) {
    for (auto& [node, rate] : link_rates_) {
      std::mt19937_64 random(loop_.GenerateRandom());
      rate = 200e6 * std::lognormal_distribution(0.0, 0.2)(random);
    }
    link_rates_[GetNodeId(4)] /= 4;
    RunBursts(1, 120, 30'000'000);
  }
  const BurstFigures figures = Measure(5);
  EXPECT_LE(figures.worst_seconds, 1.5 * 0.9);
  EXPECT_LE(figures.moved_fraction, 0.04);
  EXPECT_LE(figures.byte_ratio, 1.01);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CampaignTest, testing::Range(0, 4));

struct StallCase {
  size_t previous_burst_count = 0;
  size_t later_burst_count = 0;
  size_t thread_count = 0;
  bool has_late_member = false;  // It joins during the stall, and so has no work at first.
  double max_byte_ratio = 1.02;
  double max_drain_seconds = 0;
};

class StallTest : public GroupBalancingTest, public testing::WithParamInterface<StallCase> {};

// No member polls for 12 bursts, and each node takes 18 of its 36 versions. The other 18 need 27 s
// of its link afterwards, and each version needs 0.5 s of its member.
TEST_P(StallTest, VersionsAreDeliveredWhereTheyWereStored) {
  constexpr size_t kMemberCount = 10;
  constexpr size_t kNameCount = 3 * kMemberCount;
  constexpr uint64_t kSize = 300'000'000;
  const StallCase& stall = GetParam();
  period_ = 5s;
  prefetch_budget_bytes_ = 2 * kSize;
  StartCampaign(kMemberCount, kNameCount, 200e6, /*seed=*/0, /*domain_count=*/25);
  for (TestConsumer& consumer : consumers_) {
    consumer.processing_time = 500ms;
    consumer.processing_noise = 0.1;
    consumer.thread_count = stall.thread_count;
  }
  RunBursts(stall.previous_burst_count, kNameCount, kSize);
  loop_.RunFor(period_);
  for (TestConsumer& consumer : consumers_) consumer.is_stalled = true;
  loop_.RunFor(1s);

  std::map<NodeId, size_t> plan_counts;
  declines_delivery_ = [&](NodeId node) { return ++plan_counts[node] > 18; };
  RunBursts(2, kNameCount, kSize);
  if (stall.has_late_member) {
    TestConsumer& consumer = Subscribe(0, {"a/*"}, "g");
    link_rates_[GetNodeId(0)] = 200e6;
    consumer.processing_time = 500ms;
    consumer.is_stalled = true;
    StartPolling(consumer);
  }
  RunBursts(10, kNameCount, kSize);
  declines_delivery_ = nullptr;
  for (const auto& [node, plan_count] : plan_counts) EXPECT_LE(plan_count, 90);

  const TimePoint end_time = loop_.GetTime();
  for (TestConsumer& consumer : consumers_) consumer.is_stalled = false;
  RunBursts(stall.later_burst_count, kNameCount, kSize);
  const BurstFigures figures = Measure(0);
  EXPECT_LE(figures.byte_ratio, stall.max_byte_ratio);
  for (const TestConsumer& consumer : consumers_) {
    ASSERT_GE(consumer.events.size(), 18);
    EXPECT_LE(ToSeconds(std::ranges::max(consumer.start_times) - end_time),
              stall.max_drain_seconds);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Cases, StallTest,
    testing::Values(
        StallCase{.max_drain_seconds = 40},
        StallCase{.previous_burst_count = 3, .thread_count = 1, .max_drain_seconds = 31},
        StallCase{.has_late_member = true, .max_byte_ratio = 1.1, .max_drain_seconds = 45},
        // The six further bursts need another 27 s of each link.
        StallCase{.previous_burst_count = 3, .later_burst_count = 6, .max_drain_seconds = 70}));

// A shard gets a new leader after every fifth burst, some links are slow, and so are messages.
class RandomTunablesTest : public GroupBalancingTest, public testing::WithParamInterface<int> {};

TEST_P(RandomTunablesTest, BalancingNeitherRepeatsNorOmits) {
  for (int count = 0; count < 100 * GetParam(); ++count) loop_.GenerateRandom();
  const auto draw_time = [&](Duration max_time) {
    return Duration(1ms) + Duration(loop_.GenerateRandom() % max_time.count());
  };
  tunables_ = {.min_report_interval = draw_time(50ms),
               .idle_report_interval = 100ms + draw_time(2s),
               .averaging_time = draw_time(10s),
               .progress_interval = draw_time(200ms),
               .min_measurement_time = draw_time(500ms),
               .min_transfer_speedup = 1 + ToSeconds(draw_time(1s)),
               .lateness_factor = 1 + ToSeconds(draw_time(500ms)),
               .min_gain = draw_time(100ms),
               .plan_timeout = draw_time(200ms),
               .min_queue_time = draw_time(50ms),
               .max_queue_time = 51ms + draw_time(200ms),
               .probation_time = draw_time(5s),
               .overdue_factor = 1 + ToSeconds(draw_time(2s)),
               .max_handover_wait = draw_time(5s)};
  StartGroup(6, 200ms, /*noise=*/1);
  consumers_[1].thread_count = 1;
  consumers_[2].thread_count = 3;
  network_.SetConditions({.min_delay = 10us, .max_delay = draw_time(15ms)});
  for (size_t round = 0; round < 6; ++round) {
    consumers_[round].processing_time = draw_time(800ms);
    for (auto& [node, rate] : link_rates_) rate = loop_.GenerateRandom() % 4 == 0 ? 4e6 : 1e9;
    RunBursts(5, 24, GetParam() % 2 == 0 ? 1000 : 2'000'000);
    ChangeLeader(loop_.GenerateRandom() % 4, loop_.GenerateRandom() % 4);
  }
  Measure(0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTunablesTest, testing::Range(0, 20));

}  // namespace
}  // namespace rostrum
