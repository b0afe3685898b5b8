// Runs thousands of whole nodes in the simulator, and reports message rates and the stages of a
// rack failure. Times are simulated: they include the network's delays and the protocols' timers,
// but no processing time, and objects are too small to take time to copy.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <functional>
#include <list>

#include "base/checksum.h"
#include "support/simulated_session.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint32_t kRackSize = 40;
constexpr uint64_t kPutsPerNode = 5;

// Tracks each node's highest number of messages, sent and received, in one second.
class RateMeter {
 public:
  explicit RateMeter(SimulatedSpace& space) : space_(space), peaks_(space.hosts().size()) {
    task_.Spawn(SampleCounts());
  }

  void PrintRates(std::string_view label) {
    task_.CancelAll();
    std::ranges::sort(peaks_);
    fmt::print("{:22} busiest node {:6} messages/s, median node {:4}\n", label, peaks_.back(),
               peaks_[peaks_.size() / 2]);
  }

 private:
  Task<> SampleCounts() {
    std::vector<uint64_t> counts(peaks_.size());
    for (bool is_first = true;; is_first = false) {
      for (size_t index = 0; index < counts.size(); ++index) {
        const uint64_t count = space_.network().GetMessageCount(space_.hosts()[index].id);
        if (!is_first) peaks_[index] = std::max(peaks_[index], count - counts[index]);
        counts[index] = count;
      }
      co_await Sleep(space_.loop(), seconds(1));
    }
  }

  SimulatedSpace& space_;
  std::vector<uint64_t> peaks_;
  TaskGroup task_;
};

Task<Status> PutObjects(EventLoop& loop, SimulatedHost& host) {
  SimulatedSession session(loop, host);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await session.SendHello());
  session::PutInlineRequest request{.data = Encode(loop.GenerateRandom()), .timeout = seconds(5)};
  request.header.id = {ClientId{loop.GenerateRandom()},
                       static_cast<uint64_t>(loop.GetWallTime().count())};
  request.header.name = "snapshot/" + host.contact.name;
  request.header.size = request.data.size();
  request.checksum = ComputeChecksum(request.data);
  for (uint64_t count = 0; count < kPutsPerNode; ++count) {
    ++request.header.id.timestamp;
    ROSTRUM_CO_RETURN_IF_ERROR(co_await session.Call(request, request.timeout));
  }
  co_return Status();
}

void PutOnEveryNode(SimulatedSpace& space) {
  std::vector<Task<Status>> puts;
  for (SimulatedHost& host : space.hosts()) {
    if (host.process) puts.push_back(PutObjects(space.loop(), host));
  }
  const std::vector<Status> results = space.loop().RunTask(RunAll(space.loop(), std::move(puts)));
  ROSTRUM_CHECK(std::ranges::all_of(results, &Status::ok));
}

// Asks every shard, as of the map of `observer`.
bool IsProtected(SimulatedSpace& space, const SimulatedHost& observer) {
  const ClusterView& view = observer.process->node->view();
  Rpc& rpc = space.network().GetRpc(observer.id, Plane::kData);
  for (uint32_t index = 0; index < view.map().shards.size(); ++index) {
    const ShardStatusRequest request{RaftGroupId{index}, view.map().epoch};
    Result<ShardStatus> status = space.loop().RunTask(rpc.Call(
        view.FindLeader(request.shard).value(), request, space.loop().MakeDeadline(seconds(1))));
    if (!status.ok() || status->streams["snapshot"].under_protected_count > 0) return false;
    ROSTRUM_CHECK(status->streams["snapshot"].lost_count == 0);
  }
  return true;
}

// Fails the rack of the controller's leader silently.
void MeasureRackFailure(SimulatedSpace& space) {
  const NodeId leader =
      space.hosts().front().process->node->view().FindLeader(kControllerGroup).value();
  std::vector<NodeId> failed_nodes;
  std::vector<const ClusterView*> views;
  for (SimulatedHost& host : space.hosts()) {
    if (host.contact.rack == space.GetHost(leader).contact.rack) {
      space.CrashNode(host, SimulatedNetwork::FailureMode::kSilent);
      failed_nodes.push_back(host.id);
    } else {
      views.push_back(&host.process->node->view());
    }
  }
  const auto make_cluster_predicate = [&](bool (*predicate)(const ClusterView&, NodeId)) {
    return [&, predicate] {
      return std::ranges::all_of(views, [&](const ClusterView* view) {
        return std::ranges::all_of(failed_nodes, std::bind_front(predicate, std::cref(*view)));
      });
    };
  };
  const auto are_dead = make_cluster_predicate(
      [](const ClusterView& view, NodeId node) { return view.map().IsDead(node); });
  std::list<std::pair<const char*, std::function<bool()>>> stages{
      {"every node suspects the whole rack",
       make_cluster_predicate(
           [](const ClusterView& view, NodeId node) { return !view.IsResponsive(node); })},
      {"every node knows the new leaders",
       make_cluster_predicate([](const ClusterView& view, NodeId node) {
         return std::ranges::none_of(view.snapshot().leaders,
                                     [node](const auto& entry) { return entry.second == node; });
       })},
      {"every map lists the rack as dead", are_dead},
      {"every version is protected again", [&] {
         return are_dead() && IsProtected(space, space.GetHost(views.back()->local_node()));
       }}};
  const TimePoint start_time = space.loop().GetTime();
  while (!stages.empty()) {
    space.loop().RunFor(milliseconds(10));
    ROSTRUM_CHECK(space.loop().GetTime() - start_time < seconds(60));
    stages.remove_if([&](const auto& stage) {
      if (!stage.second()) return false;
      fmt::print("{:6.2f} s  {}\n", ToSeconds(space.loop().GetTime() - start_time), stage.first);
      return true;
    });
  }
}

void RunBenchmark(uint32_t node_count, uint64_t seed) {
  SimulatedLoop loop(seed);
  SimulatedSpace space(loop, {.node_count = node_count,
                              .rack_count = node_count / kRackSize,
                              .settings = {},
                              .changes_ports = false});
  const Result<SpaceStatus> status = space.Initialize();
  ROSTRUM_CHECK(status.ok());
  fmt::print("SIMULATED: {} nodes in racks of {}, {} shards\n", node_count, kRackSize,
             status->shards.size());
  loop.RunFor(seconds(1));
  const auto measure = [&](std::string_view label, void (*run_phase)(SimulatedSpace&)) {
    RateMeter meter(space);
    run_phase(space);
    loop.RunFor(seconds(1));
    meter.PrintRates(label);
  };
  measure("idle", [](SimulatedSpace&) {});
  measure("5 puts on every node", PutOnEveryNode);
  measure("rack failure", MeasureRackFailure);
  PutOnEveryNode(space);
}

}  // namespace
}  // namespace rostrum

int main(int argc, char** argv) {
  uint32_t node_count = 2000;
  uint64_t seed = 1;
  CLI::App app("Simulates a large space through a rack failure");
  app.add_option("--nodes", node_count)->check(CLI::Range(160, 10'000));
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);
  rostrum::RunBenchmark(node_count, seed);
}
