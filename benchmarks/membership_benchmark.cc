// SIMULATED: the CPU time of the longest loop step that one membership change causes, on the
// control plane of one node and on the controller's leader, and the traffic of a restart of every
// node.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>

#include "cluster/gossip_service.h"
#include "cluster/map_changes.h"
#include "cluster/map_writer.h"
#include "cluster/placement.h"
#include "directory/state/map_update.h"
#include "support/simulated_space.h"
#include "support/step_timing.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kRackSize = 40;
constexpr int kRepeatCount = 9;

class EmptySeedSource final : public SeedSource {
 public:
  Task<std::vector<Endpoint>> LoadEndpoints(size_t /*max_count*/) override {
    co_return std::vector<Endpoint>();
  }
  Task<Status> MarkInitialized() override { co_return Status(); }
  RaftGroupGenerations GetRecordedGenerations() const override { return {}; }
  Task<Status> RecordGenerations(RaftGroupGenerations /*generations*/) override {
    co_return Status();
  }
  Task<Status> SaveStreamTable(StreamTable /*table*/) override { co_return Status(); }
  Task<Result<StreamTable>> LoadStreamTable() override { co_return StreamTable(); }
};

// Commits each proposal in the next step of the loop.
class SingleVoterGroup final : public raft::Group {
 public:
  SingleVoterGroup(EventLoop& loop, ControllerState& state) : loop_(loop), state_(state) {}

  void Bootstrap() override {}
  void Rebootstrap(std::optional<Bytes> /*first_command*/) override {}
  void SetPlacement(raft::Placement /*placement*/) override {}
  Task<Result<Bytes>> Propose(Bytes command) override {
    co_await Sleep(loop_, 1ms);
    ROSTRUM_CHECK(state_.ApplyCommand(*Decode<ControllerCommand>(command)));
    co_return Encode(Result(EmptyReply{}));
  }
  Task<Status> AwaitReadBarrier() override { co_return Status(); }
  bool IsLeader() const override { return true; }
  raft::GroupStatus GetStatus() const override { return {}; }

 private:
  EventLoop& loop_;
  ControllerState& state_;
};

NodeDescription DescribeNode(uint32_t index) {
  NodeContact contact{fmt::format("nid{:06}", index),
                      fmt::format("nid{:06}.cluster.example", index),
                      fmt::format("x{}", 1000 + index / kRackSize)};
  contact.endpoint = {fmt::format("10.0.{}.{}", index / 250, index % 250), 40000};
  contact.socket_name = fmt::format("rostrum-{:032x}", MixBits(index));
  return {contact, ProcessId{index + 1}};
}

// Prints the median and the maximum of the longest steps.
void PrintSteps(std::string_view label, const std::function<Duration()>& measure) {
  std::vector<Duration> times(kRepeatCount);
  std::ranges::generate(times, measure);
  std::ranges::sort(times);
  fmt::print("  {:6.2f} ms, at most {:6.2f}  {}\n", 1e3 * ToSeconds(times[kRepeatCount / 2]),
             1e3 * ToSeconds(times.back()), label);
}

void MeasureSteps(uint32_t node_count, std::optional<uint32_t> shard_count) {
  std::vector<NodeDescription> nodes;
  for (uint32_t index = 0; index < node_count; ++index) nodes.push_back(DescribeNode(index));
  const NodeId local_node = nodes.front().contact.GetId();
  const SpaceSettings settings{.shard_count = shard_count};
  ControllerState state{*CreateInitialMap(settings, nodes, local_node)};
  for (const RaftGroupId group : state.map.ListRaftGroups()) {
    RaftGroupPlacement& placement = state.map.GetPlacement(group);
    for (const NodeId voter : placement.voters) placement.active_voters[voter] = Incarnation{1};
  }
  fmt::print("SIMULATED: {} nodes, {} shards\n", node_count, state.map.shards.size());

  SimulatedLoop loop(1);
  SimulatedNetwork network(loop);
  Rpc& rpc = network.GetRpc(local_node, Plane::kControl);
  EmptySeedSource seeds;
  ClusterView view(rpc.loop(), local_node, settings);
  Discovery discovery(rpc, seeds, view, nodes.front());
  const GossipService gossip(rpc, view, discovery, Epoch{}, [](const ClusterSnapshot&) {});
  SingleVoterGroup group(loop, state);
  MapWriter writer(network.GetRpc(local_node, Plane::kConsensus), view, group, state);
  const auto commit = [&](const MapWriter::Edit& edit) {
    const Duration time =
        MeasureLongestStep(loop, 2s, [&] { std::ignore = writer.CommitChange(edit); });
    ROSTRUM_CHECK(view.map() == state.map);
    return time;
  };
  commit([](ClusterMap& /*map*/) { return Status(); });

  uint32_t next_index = 0;
  const auto restart_nodes = [&](ClusterMap& map, uint32_t count) {
    while (count-- > 0) {
      const NodeDescription& node = nodes[1 + next_index++ % (node_count - 1)];
      const Incarnation incarnation = map.nodes.at(node.contact.GetId()).incarnation;
      ROSTRUM_RETURN_IF_ERROR(JoinNode(map, {node.contact, node.process, incarnation}));
    }
    return Status();
  };
  PrintSteps("controller's node: a voter dies", [&] {
    return commit([&](ClusterMap& map) {
      map.nodes.at(map.shards[next_index++ % map.shards.size()].voters.back()).state =
          NodeState::kDead;
      return Status();
    });
  });
  for (const uint32_t count : {1U, node_count / 10}) {
    PrintSteps(fmt::format("controller's node: {} nodes rejoin", count),
               [&] { return commit([&](ClusterMap& map) { return restart_nodes(map, count); }); });
  }
  uint32_t new_index = node_count;
  PrintSteps("controller's node: 100 new nodes join", [&] {
    const auto join = [&](ClusterMap& map) {
      return JoinNode(map, {DescribeNode(new_index++).contact, ProcessId{1}});
    };
    for (int count = 1; count < 100; ++count) std::ignore = writer.CommitChange(join);
    return commit(join);
  });
  for (const uint32_t count : {1U, node_count / 10}) {
    PrintSteps(fmt::format("any node: {} nodes rejoin", count), [&] {
      ClusterMap next = view.map();
      next.epoch = GetSuccessor(next.epoch);
      ROSTRUM_CHECK(restart_nodes(next, count).ok());
      const GossipNotice notice{local_node, next.epoch, {ComputeMapDelta(view.map(), next)}};
      return MeasureLongestStep(loop, 10ms, [&] { rpc.Send(local_node, notice); });
    });
  }
  PrintSteps("any node: the next put's peer set",
             [&] { return MeasureCpuTime([&] { ChoosePeerSet(view.map(), local_node); }); });
  PrintSteps("shard's leader: the map update",
             [&] { return MeasureCpuTime([&] { MakeMapUpdate(state.map, view.map(), kGiB); }); });
}

void MeasureRestart(uint32_t node_count) {
  SimulatedLoop loop(1);
  SimulatedSpace space(loop, {.node_count = node_count,
                              .rack_count = std::max(node_count / kRackSize, 5U),
                              .settings = {},
                              .changes_ports = false});
  ROSTRUM_CHECK(space.Initialize().ok());
  const size_t map_bytes = Encode(space.hosts().front().process->node->view().map()).size();
  for (SimulatedHost& host : space.hosts()) space.CrashNode(host);
  const uint64_t start_bytes = space.network().GetByteCount();
  const uint64_t start_count = space.network().GetMessageCount();
  const TimePoint start_time = loop.GetTime();
  for (SimulatedHost& host : space.hosts()) {
    space.StartNode(host);
    loop.RunFor(Duration(1s) / node_count);
  }
  const auto is_running = [](const SimulatedHost& host) {
    const ClusterView& view = host.process->node->view();
    return view.IsReady() && view.map().phase == SpacePhase::kRunning;
  };
  while (!std::ranges::all_of(space.hosts(), is_running)) {
    ROSTRUM_CHECK(loop.GetTime() - start_time < 120s);
    loop.RunFor(50ms);
  }
  const uint64_t node_bytes = (space.network().GetByteCount() - start_bytes) / node_count;
  fmt::print(
      "SIMULATED: {} nodes restart in {:.2f} s, with {} messages and {} bytes per node, {:.1f} "
      "times the map\n",
      node_count, ToSeconds(loop.GetTime() - start_time),
      (space.network().GetMessageCount() - start_count) / node_count, node_bytes,
      static_cast<double>(node_bytes) / static_cast<double>(map_bytes));
}

}  // namespace
}  // namespace rostrum

int main(int argc, char** argv) {
  std::vector<uint32_t> node_counts{2000, 10'000};
  std::vector<uint32_t> restart_counts{250, 500, 1000};
  std::optional<uint32_t> shard_count;
  CLI::App app("Measures the cost of membership changes in a large, simulated space");
  app.add_option("--nodes", node_counts, "Sizes at which to time the steps")
      ->check(CLI::Range(200, 32'768));
  app.add_option("--shards", shard_count);
  app.add_option("--restart-nodes", restart_counts, "Sizes at which to restart every node")
      ->check(CLI::Range(10, 10'000));
  CLI11_PARSE(app, argc, argv);
  for (const uint32_t count : node_counts) rostrum::MeasureSteps(count, shard_count);
  for (const uint32_t count : restart_counts) rostrum::MeasureRestart(count);
}
