// Compares the simulated time of a rack's repair with what the busiest source's link needs. It
// prints both, and the tail. See journal/repair-tail.md.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>

#include "directory/state/shard_state.h"
#include "simulation/system/simulated_client.h"
#include "support/seeds.h"
#include "support/simulated_space.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

struct RepairScenario {
  const char* name = "";
  // Of the time to its limit. Random slow parts have a wide distribution, and so a high bound.
  double max_ratio = 5;
  uint64_t slow_path_percent = 0;     // These paths have a tenth of the links' rate.
  bool has_slow_source = false;       // All paths from the busiest source have a sixth.
  bool has_slow_targets = false;      // A quarter of the nodes' links have a tenth.
  bool has_slow_source_link = false;  // The link of the busiest source has a quarter.
  bool has_load = false;              // Each surviving producer uses 40% of its link.
};

class RepairTimeSimulator {
 public:
  RepairTimeSimulator(uint64_t seed, const RepairScenario& scenario)
      : scenario_(scenario), loop_(seed), space_(loop_, MakeOptions()) {}

  void Run() {
    ASSERT_TRUE(space_.Initialize().ok());
    PutBacklog();
    const std::map<NodeId, size_t> source_counts = CountVersionsBySource();
    ASSERT_FALSE(source_counts.empty());
    const auto busiest =
        std::ranges::max_element(source_counts, {}, [](const auto& entry) { return entry.second; });
    LimitRates(busiest->first, source_counts);
    for (size_t index = 0; index < kNodeCount; ++index) {
      SimulatedHost& host = space_.hosts()[index];
      if (host.contact.rack == kFailedRack) {
        space_.CrashNode(host, SimulatedNetwork::FailureMode::kSilent);
      } else if (scenario_.has_load && index >= kConsumerCount) {
        tasks_.Spawn(PutPeriodically(index));
      }
    }
    const ClusterView& view = space_.hosts()[1].process->node->view();
    ASSERT_TRUE(loop_.RunUntil([&] { return view.map().IsDead(space_.hosts()[0].id); }, 30s));
    const double limit_seconds = static_cast<double>(busiest->second * kObjectBytes) /
                                 (kLinkRate * (scenario_.has_load ? 0.6 : 1)) *
                                 (scenario_.has_slow_source_link ? 4 : 1);
    const std::vector<double> seconds = TimeRepairs();
    fmt::print("{:12} {} versions: half {:.1f} s, 90% {:.1f} s, last {:.1f} s; ratio {:.2f}\n",
               scenario_.name, seconds.size(), seconds[seconds.size() / 2],
               seconds[seconds.size() * 9 / 10], seconds.back(), seconds.back() / limit_seconds);
    EXPECT_LT(seconds.back(), scenario_.max_ratio * limit_seconds);
  }

 private:
  static constexpr size_t kNodeCount = 24;
  static constexpr size_t kConsumerCount = 6;  // One in each rack. The other nodes are producers.
  static constexpr uint64_t kObjectBytes = 4 * kMiB;
  static constexpr uint64_t kLinkRate = 4 * kMiB;
  static constexpr size_t kBacklogLength = 8;
  static constexpr const char* kFailedRack = "r0";

  SimulatedSpaceOptions MakeOptions() {
    return {.node_count = kNodeCount,
            .rack_count = kConsumerCount,
            .settings = {.shard_count = 4},
            .store = {.ram_bytes = 512 * kMiB, .disk_bytes = kGiB},
            .on_apply = std::bind_front(&RepairTimeSimulator::ReplayCommand, this)};
  }

  void ReplayCommand(const AppliedCommand& applied) {
    if (applied.group == kControllerGroup || applied.index <= applied_indexes_[applied.group])
      return;
    applied_indexes_[applied.group] = applied.index;
    shards_[applied.group].ApplyEntry(*Decode<ShardLogEntry>(applied.command));
  }

  // A name's replicas are on its producer and its consumer, so few nodes are the sources.
  void PutBacklog() {
    for (size_t index = kConsumerCount; index < kNodeCount; ++index) {
      SimulatedClient& consumer = clients_.emplace_back(space_, promises_);
      consumer.PinToHost(space_.hosts()[(index + 1 + index / kConsumerCount) % kConsumerCount]);
      tasks_.Spawn(consumer.ConsumeEvents({fmt::format("memory/{}", index)}, ""));
    }
    loop_.RunFor(2s);
    SimulatedClient producer(space_, promises_);
    for (size_t count = 0; count < kBacklogLength; ++count) {
      for (size_t index = kConsumerCount; index < kNodeCount; ++index) {
        producer.MoveToHost(space_.hosts()[index]);
        const std::string name = fmt::format("memory/{}", index);
        ASSERT_TRUE(loop_.RunTask(producer.PutObject(name, kObjectBytes)).ok());
      }
    }
    loop_.RunFor(2s);
    tasks_.CancelAll();
    clients_.clear();
    loop_.RunFor(15s);
  }

  void LimitRates(NodeId busiest_source, const std::map<NodeId, size_t>& source_counts) {
    SimulatedNetwork& network = space_.network();
    for (const SimulatedHost& host : space_.hosts()) {
      const bool is_slow = scenario_.has_slow_targets && !source_counts.contains(host.id) &&
                           loop_.GenerateRandom() % 3 == 0;
      network.SetLinkRate(host.id, is_slow ? kLinkRate / 10 : kLinkRate);
      if (scenario_.has_slow_source_link && host.id == busiest_source)
        network.SetLinkRate(host.id, kLinkRate / 4);
      for (const SimulatedHost& peer : space_.hosts()) {
        if (scenario_.has_slow_source && host.id == busiest_source) {
          network.SetPathRate(host.id, peer.id, kLinkRate / 6);
        } else if (loop_.GenerateRandom() % 100 < scenario_.slow_path_percent) {
          network.SetPathRate(host.id, peer.id, kLinkRate / 10);
        }
      }
    }
  }

  Task<> PutPeriodically(size_t index) {
    SimulatedClient producer(space_, promises_);
    producer.PinToHost(space_.hosts()[index]);
    co_await Sleep(loop_, loop_.GenerateRandom() % 2500 * 1ms + 1500ms);
    while (true) {
      const TimePoint start_time = loop_.GetTime();
      std::ignore = co_await producer.PutObject(fmt::format("load/{}", index), kObjectBytes / 2);
      co_await Sleep(loop_, loop_.GetTimeUntil(start_time + 1250ms));
    }
  }

  // Counts the versions of the backlog that have only one replica outside the failed rack.
  std::map<NodeId, size_t> CountVersionsBySource() {
    std::map<NodeId, size_t> counts;
    for (const auto& [group, state] : shards_) {
      for (size_t index = kConsumerCount; index < kNodeCount; ++index) {
        const std::optional<NameId> name =
            state.catalog().FindName(fmt::format("memory/{}", index));
        if (!name) continue;
        for (const VersionId id : state.catalog().GetVersions(*name)) {
          std::vector<NodeId> holders;
          for (const Replica& replica : state.catalog().GetVersion(id).replicas) {
            if (space_.GetHost(replica.node).contact.rack != kFailedRack)
              holders.push_back(replica.node);
          }
          if (holders.size() == 1) ++counts[holders.front()];
        }
      }
    }
    return counts;
  }

  size_t CountUnprotectedVersions() {
    size_t total = 0;
    for (const auto& [source, count] : CountVersionsBySource()) total += count;
    return total;
  }

  // Returns when each version was protected again, in order.
  std::vector<double> TimeRepairs() {
    const TimePoint start_time = loop_.GetTime();
    const size_t version_count = CountUnprotectedVersions();
    std::vector<double> seconds;
    while (seconds.size() < version_count) {
      loop_.RunFor(100ms);
      const Duration elapsed = loop_.GetTime() - start_time;
      seconds.resize(version_count - (elapsed < 5min ? CountUnprotectedVersions() : 0),
                     ToSeconds(elapsed));
    }
    return seconds;
  }

  const RepairScenario scenario_;
  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  std::map<RaftGroupId, raft::LogIndex> applied_indexes_;
  std::map<RaftGroupId, ShardState> shards_;
  SimulatedSpace space_;
  PromiseChecker promises_{/*tolerated_failures=*/1};
  std::deque<SimulatedClient> clients_;
  TaskGroup tasks_;
};

class RepairTimeTest : public testing::TestWithParam<RepairScenario> {};

TEST_P(RepairTimeTest, RackIsRepairedWithoutALongTail) {
  ForEachSeed(1, [](uint64_t seed) { RepairTimeSimulator(seed, GetParam()).Run(); });
}

INSTANTIATE_TEST_SUITE_P(
    Networks, RepairTimeTest,
    testing::Values(RepairScenario{.name = "Even", .max_ratio = 1.25},
                    RepairScenario{.name = "SlowPaths", .slow_path_percent = 25},
                    RepairScenario{.name = "SlowSource", .max_ratio = 2, .has_slow_source = true},
                    RepairScenario{.name = "SlowTargets", .has_slow_targets = true},
                    RepairScenario{
                        .name = "SlowLink", .max_ratio = 1.25, .has_slow_source_link = true},
                    RepairScenario{.name = "Load", .max_ratio = 2, .has_load = true},
                    RepairScenario{.name = "SlowAndLoad",
                                   .slow_path_percent = 25,
                                   .has_slow_source = true,
                                   .has_load = true}),
    [](const auto& parameter) { return std::string(parameter.param.name); });

}  // namespace
}  // namespace rostrum::simulation
