// Times and rates in these tests are simulated.
#include "node/link/link_monitor.h"

#include <gtest/gtest.h>

#include <list>
#include <map>

#include "support/seeds.h"
#include "unit/cluster/test_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kHealthyLinkRate = 12'500'000;

// Passes the replies of a node's data plane through the rate-limited links.
class RateLimitedRpc : public Rpc {
 public:
  RateLimitedRpc(Rpc& rpc, SimulatedNetwork& network)
      : Rpc(rpc.loop(), rpc.local_node()), rpc_(rpc), network_(network) {}

  void DropLargeReplies() { max_reply_bytes_ = 1500; }

 private:
  void SendEncoded(NodeId node, MessageType type, Bytes payload) override {
    rpc_.SendEncoded(node, type, std::move(payload));
  }
  void SetEndpoint(NodeId node, const Endpoint& endpoint) override {
    rpc_.SetEndpoint(node, endpoint);
  }
  Task<Result<NodeId>> IdentifyNode(Endpoint endpoint, TimePoint deadline) override {
    return rpc_.IdentifyNode(std::move(endpoint), deadline);
  }
  CallId StartCall(NodeId node, MessageType type, Bytes payload, ReplyCallback on_reply) override {
    const CallId call{++call_count_};
    callbacks_.emplace(call, std::move(on_reply));
    tasks_.Spawn(ForwardCall(call, node, type, std::move(payload)));
    return call;
  }
  bool CancelCall(CallId call) override {
    callbacks_.erase(call);
    return true;
  }

  Task<> ForwardCall(CallId call, NodeId node, MessageType type, Bytes payload) {
    auto forwarded = rpc_.CallEncoded(node, type, std::move(payload), loop().MakeDeadline(10s));
    Result<Bytes> reply = co_await forwarded;
    // As on a TCP connection, later replies wait behind a dropped one.
    if (reply.ok() && reply->size() > max_reply_bytes_) blocked_nodes_.insert(node);
    if (blocked_nodes_.contains(node)) co_return;
    const size_t size = reply.ok() ? reply->size() : 0;
    co_await Sleep(loop(),
                   loop().GetTimeUntil(network_.ReserveTransmission(node, local_node(), size)));
    if (const auto entry = callbacks_.extract(call)) entry.mapped()(std::move(reply));
  }

  Rpc& rpc_;
  SimulatedNetwork& network_;
  size_t max_reply_bytes_ = SIZE_MAX;
  std::set<NodeId> blocked_nodes_;
  uint64_t call_count_ = 0;
  std::map<CallId, ReplyCallback> callbacks_;
  TaskGroup tasks_;
};

struct MonitoredNode {
  MonitoredNode(TestSpace& test, NodeId node, const LinkTunables& tunables)
      : rpc(test.network().GetRpc(node, Plane::kData)),
        probe_rpc(rpc, test.network()),
        transfers{.copies = ServedCopies(*test.space().GetHost(node).process->store),
                  .uplink = std::make_shared<LinkScheduler>(rpc.loop(), TransferTunables()),
                  .downlink = std::make_shared<LinkScheduler>(rpc.loop(), TransferTunables())},
        monitor(
            rpc, probe_rpc, test.GetView(node), transfers, [this] { has_packet_size_fault = true; },
            tunables) {}

  Rpc& rpc;
  RateLimitedRpc probe_rpc;
  TransferResources transfers;
  bool has_packet_size_fault = false;
  LinkMonitor monitor;
};

// Twelve nodes with equal links. The consumer receives from four producers all the time.
class MonitoredSpace : public TestSpace {
 public:
  explicit MonitoredSpace(uint64_t seed, const LinkTunables& tunables = {})
      : TestSpace(seed, 12, 4) {
    for (const NodeId node : ListNodes()) {
      network().SetLinkRate(node, kHealthyLinkRate);
      nodes_.try_emplace(node, *this, node, tunables);
    }
    for (const NodeId producer : producers) StartTransfers(producer, consumer);
    loop().RunFor(5s);
  }

  MonitoredNode& GetNode(NodeId node) { return nodes_.at(node); }
  void StartTransfers(NodeId source, NodeId reader) {
    transfers_.Spawn(TransferSegments(source, reader));
  }
  void StopTransfers() { transfers_.CancelAll(); }
  // The transfers keep their connections, and move nothing.
  void StallTransfers() { are_transfers_stalled_ = true; }

  // Returns whether all nodes come to agree on `is_degraded` for `node` within `timeout`.
  bool RunUntilState(NodeId node, bool is_degraded, Duration timeout) {
    return RunUntilAll(
        ListNodes(), [&](const ClusterView& view) { return view.IsDegraded(node) == is_degraded; },
        timeout);
  }
  // Runs for `duration`, and returns every node that was degraded meanwhile.
  std::set<NodeId> RecordDegradedNodes(Duration duration) {
    std::set<NodeId> nodes;
    const auto record_nodes = [&](const ClusterView& view) {
      for (const auto& [node, condition] : view.snapshot().conditions) {
        if (condition.IsDegraded()) nodes.insert(node);
      }
      return false;
    };
    RunUntilAll({observer}, record_nodes, duration);
    return nodes;
  }

  const NodeId consumer = MakeNodeId("n0");
  const std::vector<NodeId> producers = {MakeNodeId("n1"), MakeNodeId("n2"), MakeNodeId("n3"),
                                         MakeNodeId("n5")};
  const NodeId observer = MakeNodeId("n11");

 private:
  Task<> TransferSegments(NodeId source, NodeId reader) {
    constexpr uint64_t kSegmentBytes = 32 * kKiB;
    const auto uplink_grant = GetNode(source).transfers.uplink->RequestGrant({});
    const auto downlink_grant = GetNode(reader).transfers.downlink->RequestGrant({});
    while (!are_transfers_stalled_) {
      const TimePoint arrival_time = network().ReserveTransmission(source, reader, kSegmentBytes);
      co_await Sleep(loop(), loop().GetTimeUntil(arrival_time));
      uplink_grant->RecordProgress(kSegmentBytes);
      downlink_grant->RecordProgress(kSegmentBytes);
    }
    co_await Sleep(loop(), 1h);
  }

  const SimulationLog log_{loop()};
  std::map<NodeId, MonitoredNode> nodes_;
  bool are_transfers_stalled_ = false;
  TaskGroup transfers_;
};

TEST(LinkMonitorTest, ASlowLinkIsDegradedUntilItRecovers) {
  ForEachSeed(6, [](uint64_t seed) {
    MonitoredSpace test(seed);
    test.network().SetLinkRate(test.consumer, kHealthyLinkRate / 10);
    ASSERT_TRUE(test.RunUntilState(test.consumer, true, 1s));
    const NodeCondition condition =
        test.GetView(test.observer).snapshot().GetCondition(test.consumer);
    EXPECT_NEAR(condition.link_bytes_per_second, 0.1 * kHealthyLinkRate, 0.05 * kHealthyLinkRate);
    EXPECT_GT(condition.peer_link_bytes_per_second, kHealthyLinkRate / 3);
    EXPECT_EQ(test.RecordDegradedNodes(10s), std::set{test.consumer});

    // An idle link is tested too, and for longer than `evidence_lifetime`.
    test.StopTransfers();
    EXPECT_FALSE(test.RunUntilState(test.consumer, false, 70s));
    test.network().SetLinkRate(test.consumer, kHealthyLinkRate);
    EXPECT_TRUE(test.RunUntilState(test.consumer, false, 10s));
    EXPECT_FALSE(test.GetNode(test.consumer).has_packet_size_fault);
  });
}

TEST(LinkMonitorTest, ALinkRecoversOnceTheOthersAreNoFaster) {
  ForEachSeed(6, [](uint64_t seed) {
    MonitoredSpace test(seed);
    test.network().SetLinkRate(test.consumer, kHealthyLinkRate / 6);
    ASSERT_TRUE(test.RunUntilState(test.consumer, true, 2s));
    test.StopTransfers();
    for (const NodeId node : test.ListNodes())
      test.network().SetLinkRate(node, kHealthyLinkRate / 6);
    EXPECT_TRUE(test.RunUntilState(test.consumer, false, 20s));
  });
}

TEST(LinkMonitorTest, OnlyALinkThatHasRecoveredPassesWhileTheOthersAreBusy) {
  ForEachSeed(6, [](uint64_t seed) {
    MonitoredSpace test(seed);
    test.network().SetLinkRate(test.consumer, kHealthyLinkRate / 10);
    ASSERT_TRUE(test.RunUntilState(test.consumer, true, 1s));
    test.StopTransfers();
    const std::vector<NodeId> others = test.ListNodes({test.consumer});
    for (size_t index = 0; index < 2 * others.size(); ++index) {
      test.StartTransfers(others[index % others.size()],
                          others[(index + 1 + index / others.size()) % others.size()]);
    }
    EXPECT_FALSE(test.RunUntilState(test.consumer, false, 20s));
    test.network().SetLinkRate(test.consumer, kHealthyLinkRate);
    EXPECT_TRUE(test.RunUntilState(test.consumer, false, 20s));
  });
}

TEST(LinkMonitorTest, ALinkThatWasAlwaysSlowIsDegraded) {
  ForEachSeed(6, [](uint64_t seed) {
    MonitoredSpace test(seed);
    const NodeId slow_node = MakeNodeId("n7");
    test.network().SetLinkRate(slow_node, kHealthyLinkRate / 10);
    for (const NodeId node : test.ListNodes({slow_node, test.consumer}))
      test.StartTransfers(node, test.consumer);
    test.loop().RunFor(10s);
    if (seed % 2 == 0) {
      test.StartTransfers(test.observer, slow_node);
    } else {
      test.StartTransfers(slow_node, test.observer);
    }
    EXPECT_EQ(test.RecordDegradedNodes(20s), std::set{slow_node});
  });
}

// The simulator has no retransmission, so a delay of that length stands for a loss.
TEST(LinkMonitorTest, AModeratelySlowLinkIsDegradedOnlyWhileItLosesPackets) {
  MonitoredSpace test(1);
  const auto set_delay = [&](Duration delay) {
    for (const NodeId node : test.ListNodes({test.consumer}))
      test.network().SetLinkDelay(node, test.consumer, delay);
  };
  test.network().SetLinkRate(test.consumer, kHealthyLinkRate / 3);
  EXPECT_FALSE(test.RunUntilState(test.consumer, true, 8s));
  set_delay(200ms);
  ASSERT_TRUE(test.RunUntilState(test.consumer, true, 15s));
  test.network().SetLinkRate(test.consumer, kHealthyLinkRate);
  EXPECT_FALSE(test.RunUntilState(test.consumer, false, 20s));
  set_delay({});
  EXPECT_TRUE(test.RunUntilState(test.consumer, false, 10s));
}

TEST(LinkMonitorTest, ALinkThatPassesOnlySmallMessagesIsReported) {
  MonitoredSpace test(1);
  test.StallTransfers();
  test.GetNode(test.consumer).probe_rpc.DropLargeReplies();
  EXPECT_TRUE(
      test.loop().RunUntil([&] { return test.GetNode(test.consumer).has_packet_size_fault; }, 1s));
}

TEST(LinkMonitorTest, AnIsolatedNodeKeepsItsLocalClientsOnlyInAQuarantine) {
  MonitoredSpace test(1);
  test.space().GetHost(test.consumer).process->node->view().set_quarantined(true);
  for (const NodeId node : {test.consumer, test.observer}) {
    test.network().IsolateNode(node);
    test.loop().RunFor(20s);
    ASSERT_TRUE(test.GetView(node).snapshot().is_isolated);
    SimulatedSession session(test.loop(), test.space().GetHost(node));
    const session::PingRequest ping;
    EXPECT_EQ(test.loop().RunTask(session.Call(ping, 1s)).ok(), node == test.consumer);
  }
}

TEST(LinkMonitorTest, NoLinkIsDegradedByOtherCauses) {
  using Fault = std::function<void(MonitoredSpace&)>;
  const std::map<std::string, Fault> faults = {
      {"stalled sources", [](MonitoredSpace& test) { test.StallTransfers(); }},
      {"slow paths",
       [](MonitoredSpace& test) {
         for (const NodeId producer : test.producers)
           test.network().SetPathRate(producer, test.consumer, kHealthyLinkRate / 40);
       }},
      {"half the rate",
       [](MonitoredSpace& test) {
         test.network().SetLinkRate(test.consumer, kHealthyLinkRate / 2);
       }},
      {"every link slow",
       [](MonitoredSpace& test) {
         for (const NodeId node : test.ListNodes())
           test.network().SetLinkRate(node, kHealthyLinkRate / 10);
       }},
      {"every link saturated",
       [](MonitoredSpace& test) {
         for (const NodeId source : test.ListNodes()) {
           for (const NodeId reader : test.ListNodes({source})) test.StartTransfers(source, reader);
         }
       }},
      {"slow paths from other racks", [](MonitoredSpace& test) {
         for (const NodeId node : test.ListNodes({MakeNodeId("n4"), MakeNodeId("n8")}))
           test.network().SetPathRate(node, test.consumer, kHealthyLinkRate / 100);
       }}};
  for (const auto& [name, inject_fault] : faults) {
    SCOPED_TRACE(name);
    ForEachSeed(2, [&](uint64_t seed) {
      MonitoredSpace test(seed);
      inject_fault(test);
      EXPECT_EQ(test.RecordDegradedNodes(20s), std::set<NodeId>());
      EXPECT_FALSE(test.GetNode(test.consumer).has_packet_size_fault);
    });
  }
}

TEST(LinkMonitorTest, APausedProcessHasNoSlowLink) {
  MonitoredSpace test(1);
  test.StallTransfers();
  for (Duration running_time = 150ms; running_time < 400ms; running_time += 10ms) {
    test.loop().RunFor(running_time);
    test.network().PauseNode(test.consumer);
    test.loop().RunFor(300ms);
    test.network().ResumeNode(test.consumer);
    EXPECT_FALSE(test.GetView(test.consumer).snapshot().GetCondition(test.consumer).HasSlowLink());
  }
}

TEST(LinkMonitorTest, TestsOfAHealthyLinkTakeASmallShareOfIt) {
  MonitoredSpace test(1);
  test.StallTransfers();
  test.loop().RunFor(100s);
  EXPECT_LT(test.GetNode(test.consumer).transfers.received_bytes, kHealthyLinkRate * 100 / 50);
}

TEST(LinkMonitorTest, RecurringSlowPeriodsStartFewTestsAndHideNoFault) {
  ForEachSeed(4, [](uint64_t seed) {
    MonitoredSpace test(seed);
    const auto run_slow_periods = [&](int count) {
      for (int index = 0; index < count; ++index) {
        for (const uint64_t rate : {kHealthyLinkRate / 40, kHealthyLinkRate}) {
          for (const NodeId producer : test.producers)
            test.network().SetPathRate(producer, test.consumer, rate);
          test.loop().RunFor(2500ms);
        }
      }
      return test.GetNode(test.consumer).transfers.received_bytes.load();
    };
    const uint64_t padding_bytes = run_slow_periods(3);
    EXPECT_GT(padding_bytes, 0U);
    EXPECT_EQ(run_slow_periods(16), padding_bytes);

    const bool has_delay_expired = seed % 2 == 0;
    if (has_delay_expired) test.loop().RunFor(60s);
    test.network().SetLinkRate(test.consumer, kHealthyLinkRate / 10);
    EXPECT_TRUE(test.RunUntilState(test.consumer, true, has_delay_expired ? 1s : 4s));
  });
}

TEST(LinkMonitorTest, AtMostAFifthOfTheNodesIsDegraded) {
  MonitoredSpace test(1);
  for (const NodeId node : test.ListNodes({test.consumer}))
    test.StartTransfers(test.consumer, node);
  test.loop().RunFor(5s);
  test.StopTransfers();
  for (const char* name : {"n6", "n7", "n8"}) {
    test.network().SetLinkRate(MakeNodeId(name), kHealthyLinkRate / 20);
    test.StartTransfers(test.consumer, MakeNodeId(name));
    test.loop().RunFor(15s);
  }
  EXPECT_EQ(test.RecordDegradedNodes(10s), (std::set{MakeNodeId("n6"), MakeNodeId("n7")}));
}

}  // namespace
}  // namespace rostrum
