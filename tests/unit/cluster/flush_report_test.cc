#include "cluster/flush_report.h"

#include <gtest/gtest.h>

#include "cluster/controller_messages.h"
#include "support/simulated_network.h"
#include "unit/cluster/test_maps.h"

namespace rostrum {
namespace {

// The controller has its quorum, and the only shard has not.
class FlushReportTest : public ::testing::Test {
 protected:
  FlushReportTest() {
    auto map = std::make_shared<ClusterMap>(CreateTestMap(7, 7));
    map->is_ready = true;
    map->shards.resize(1);
    map->controller.active_voters = MakeVoters({"n0", "n1", "n2"});
    map->shards[0].active_voters = MakeVoters({"n3", "n4", "n5"});
    snapshot_ = {.map = map,
                 .local_incarnation = Incarnation{1},
                 .suspects = {MakeNodeId("n3"), MakeNodeId("n4")},
                 .leaders = {{kControllerGroup, kLeader}}};
    handlers_.Register<ReportFlushRequest>([this](const ReportFlushRequest& /*request*/) {
      has_report_ = true;
      return MapChangeReply{};
    });
  }

  static decltype(GroupPlacement::active_voters) MakeVoters(
      std::initializer_list<std::string_view> names) {
    decltype(GroupPlacement::active_voters) voters;
    for (const std::string_view name : names) voters[MakeNodeId(name)] = Incarnation{1};
    return voters;
  }

  // Runs until halfway through the report's timeout.
  void StartReport() {
    view_.Update(snapshot_);
    tasks_.Spawn(ReportFlush(loop_, view_, leaders_));
    loop_.RunFor(view_.settings().failure_timeout / 2);
  }

  static constexpr NodeId kLeader = MakeNodeId("n0");

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  Rpc& rpc_ = network_.GetRpc(MakeNodeId("n6"), Plane::kData);
  ClusterView view_{loop_, rpc_.local_node(), {}};
  LeaderClient leaders_{rpc_, view_};
  ClusterSnapshot snapshot_;
  bool has_report_ = false;
  RpcHandlers handlers_{network_.GetRpc(kLeader, Plane::kConsensus).dispatcher()};
  TaskGroup tasks_;
};

TEST_F(FlushReportTest, ReportsAfterARejoinWhileAShardLacksAQuorum) {
  snapshot_.local_incarnation = {};
  StartReport();
  ASSERT_FALSE(has_report_);
  snapshot_.local_incarnation = Incarnation{1};
  view_.Update(snapshot_);
  loop_.RunFor(view_.settings().failure_timeout);
  EXPECT_TRUE(has_report_);
}

TEST_F(FlushReportTest, RepeatsALostReportWhileAShardLacksAQuorum) {
  network_.BlockLink(rpc_.local_node(), kLeader);
  StartReport();
  ASSERT_FALSE(has_report_);
  network_.HealPartitions();
  loop_.RunFor(view_.settings().failure_timeout);
  EXPECT_TRUE(has_report_);
}

}  // namespace
}  // namespace rostrum
