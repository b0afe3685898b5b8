#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "support/simulated_session.h"

namespace rostrum {

// An initialized space of whole simulated nodes, with queries over their views.
class TestSpace {
 public:
  TestSpace(uint64_t seed, uint32_t node_count, uint32_t rack_count)
      : TestSpace(seed, {.node_count = node_count, .rack_count = rack_count}) {}
  TestSpace(uint64_t seed, const SimulatedSpaceOptions& options)
      : loop_(seed), space_(loop_, options) {
    const Result<SpaceStatus> status = space_.Initialize();
    EXPECT_TRUE(status.ok()) << status.status().message();
    loop_.RunFor(std::chrono::milliseconds(1000 + loop_.GenerateRandom() % 1000));
  }

  SimulatedLoop& loop() { return loop_; }
  SimulatedSpace& space() { return space_; }
  SimulatedNetwork& network() { return space_.network(); }
  const ClusterView& GetView(NodeId node) { return space_.GetHost(node).process->node->view(); }

  // Returns the nodes that are not in `excluded`.
  std::vector<NodeId> ListNodes(const std::vector<NodeId>& excluded = {}) {
    std::vector<NodeId> nodes;
    for (const SimulatedHost& host : space_.hosts()) {
      if (std::ranges::count(excluded, host.id) == 0) nodes.push_back(host.id);
    }
    return nodes;
  }

  std::vector<NodeId> ListRack(std::string_view rack) {
    std::vector<NodeId> nodes = ListNodes();
    std::erase_if(nodes, [&](NodeId node) { return space_.GetHost(node).contact.rack != rack; });
    return nodes;
  }

  // Returns whether `condition` holds for the views of all `nodes` within `timeout`.
  bool RunUntilAll(const std::vector<NodeId>& nodes,
                   const std::function<bool(const ClusterView&)>& condition, Duration timeout) {
    return loop_.RunUntil(
        [&] {
          return std::ranges::all_of(nodes, [&](NodeId node) { return condition(GetView(node)); });
        },
        timeout);
  }

  // Returns whether every node is a member, and suspects nobody, within `timeout`.
  bool RunUntilHealthy(Duration timeout) {
    const auto is_healthy = [&](const ClusterView& view) {
      return view.IsReady() && view.snapshot().suspects.empty() && !view.snapshot().is_isolated &&
             view.map().phase == SpacePhase::kRunning &&
             view.map().ListLiveNodes().size() == space_.hosts().size();
    };
    return RunUntilAll(ListNodes(), is_healthy, timeout);
  }

  // Runs for `duration`, and returns every node that `observer` suspected meanwhile.
  std::set<NodeId> RecordSuspects(NodeId observer, Duration duration) {
    std::set<NodeId> suspects;
    const auto record_suspects = [&](const ClusterView& view) {
      suspects.insert(view.snapshot().suspects.begin(), view.snapshot().suspects.end());
      return false;
    };
    RunUntilAll({observer}, record_suspects, duration);
    return suspects;
  }

  template <RequestMessage Request>
  Result<typename Request::Reply> CallNode(NodeId node, const Request& request) {
    return loop_.RunTask(
        SimulatedSession(loop_, space_.GetHost(node)).Call(request, request.timeout));
  }

 private:
  SimulatedLoop loop_;
  SimulatedSpace space_;
};

}  // namespace rostrum
