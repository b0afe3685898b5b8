// Restarts or replaces one rack after another beside producers that keep a space full. The versions
// must never need more than the limits of puts, and the space must still be repaired and drain.
#include <gtest/gtest.h>

#include "base/log.h"
#include "simulation/system/fault_pair.h"
#include "simulation/system/invariant_checker.h"
#include "simulation/system/simulated_client.h"
#include "support/seeds.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

class RollingRestartSimulator {
 public:
  explicit RollingRestartSimulator(uint64_t seed) : loop_(seed), space_(loop_, DrawOptions()) {}

  void Run() {
    Log(LogLevel::kInfo, "replaces_disks={}, uses_new_names={}, is_durable={}", replaces_disks_,
        uses_new_names_, durability_ == Durability::kDisk);
    ASSERT_TRUE(space_.Initialize().ok());
    const StreamOptions options{.until_consumed = {kGroup}, .durability = durability_};
    const PutId id{ClientId{1}, static_cast<uint64_t>(loop_.GetWallTime().count())};
    ASSERT_TRUE(loop_.RunTask(Call(session::ChangeStreamRequest{id, "queue", options})).ok());

    TaskGroup producers;
    for (SimulatedHost& host : space_.hosts()) producers.Spawn(PutContinuously(host));
    loop_.RunFor(DrawBelow(2) == 0 ? 5s : DrawBelow(100) * 1ms);  // It may not be full yet.
    for (uint32_t index = 0; index < 3 * space_.options().rack_count; ++index) {
      FailRack(index % space_.options().rack_count,
               replaces_disks_ ? Failure::kReplace : Failure::kRestart);
      ASSERT_NO_FATAL_FAILURE(AwaitProtection());
      loop_.RunFor(DrawBelow(3) * 1s);
      LogUsage();
    }
    loop_.RunFor(10s);
    // The client reports a refusal only after several attempts, which can take longer.
    EXPECT_TRUE(loop_.RunUntil([this] { return refusal_count_ > 0; }, 1min));
    producers.CancelAll();
    loop_.RunFor(30s);
    CheckLimits();

    FailRack(DrawBelow(space_.options().rack_count), Failure::kKill);
    ASSERT_NO_FATAL_FAILURE(AwaitProtection());
    SimulatedClient consumer(space_, promises_);
    consumer.MoveToHost(FindLiveHost());
    const Status status = loop_.RunTask(consumer.PutObject("memory/0", 2 * kKiB));
    EXPECT_TRUE(status.ok()) << status.message();
  }

 private:
  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }

  SimulatedSpaceOptions DrawOptions() {
    SimulatedSpaceOptions options;
    options.settings.shard_count = 1 + DrawBelow(3);
    options.rack_count = 3 + DrawBelow(3);
    options.node_count = options.rack_count + DrawBelow(3);
    options.store = {.ram_bytes = 640 * kKiB, .disk_bytes = (1 + DrawBelow(2)) * 640 * kKiB};
    if (DrawBelow(4) == 0) options.store.max_copy_count = 112;
    Log(LogLevel::kInfo, "{} nodes in {} racks", options.node_count, options.rack_count);
    return options;
  }

  Task<> PutContinuously(SimulatedHost& host) {
    SimulatedClient client(space_, promises_);
    client.PinToHost(host);
    while (true) {
      // A new name counts as lagging.
      const std::string name = fmt::format("queue/{}", uses_new_names_ ? put_count_++ : 0);
      const Status status = co_await client.PutObject(name, object_size_);
      if (status.code() == ErrorCode::kBackpressure) ++refusal_count_;
      if (!status.ok()) co_await Sleep(loop_, 100ms);
    }
  }

  void FailRack(uint32_t rack, Failure failure) {
    for (size_t index = rack; index < space_.hosts().size(); index += space_.options().rack_count) {
      Log(LogLevel::kWarning, "fault: failure of {}", space_.hosts()[index].contact.name);
      InjectFailure(space_, space_.hosts()[index], failure);
    }
  }

  // Afterwards the next failure is within the protection level.
  void AwaitProtection() {
    loop_.RunFor(1s);
    for (const TimePoint deadline = loop_.MakeDeadline(2min);; loop_.RunFor(200ms)) {
      const Result<SpaceStatus> status = loop_.RunTask(Call(session::StatusRequest{}));
      if (status.ok() && status->streams.contains("queue") && IsProtected(*status)) return;
      ASSERT_FALSE(loop_.HasPassed(deadline))
          << (status.ok() ? testing::PrintToString(status->problems) : status.status().message());
    }
  }

  bool IsProtected(const SpaceStatus& status) {
    const bool has_dead_rack = std::ranges::any_of(
        space_.hosts(), [](const SimulatedHost& host) { return host.process == nullptr; });
    if (!has_dead_rack) return status.survivable_failures == 1;
    const StreamStatus& queue = status.streams.at("queue");
    return queue.under_protected_count + queue.lost_count == 0 &&
           std::ranges::all_of(status.nodes, [](const NodeStatus& node) {
             return node.is_ready || node.entry.state == NodeState::kDead;
           });
  }

  void LogUsage() {
    std::string text;
    for (const SimulatedHost& host : space_.hosts()) {
      const CapacityUsage usage = host.process->store->GetCapacityUsage();
      text += fmt::format(" {}/{} kB in {}/{},", usage.used_bytes / 1000, usage.limit_bytes / 1000,
                          usage.used_copy_count, usage.limit_copy_count);
    }
    Log(LogLevel::kInfo, "usage of the nodes:{}", text);
  }

  void CheckLimits() {
    CapacityUsage total;
    for (const SimulatedHost& host : space_.hosts()) {
      const CapacityUsage usage = host.process->store->GetCapacityUsage();
      total.used_bytes += usage.used_bytes;
      total.limit_bytes += usage.limit_bytes;
      total.used_copy_count += usage.used_copy_count;
      total.limit_copy_count += usage.limit_copy_count;
    }
    const auto divide = [](uint64_t used, uint64_t limit) {
      return static_cast<double>(used) / static_cast<double>(limit);
    };
    const double share = std::max(divide(total.used_bytes, total.limit_bytes),
                                  divide(total.used_copy_count, total.limit_copy_count));
    Log(LogLevel::kInfo, "the replicas take {:.3f} of the limits", share);
    EXPECT_LE(share, 1);
  }

  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> Call(Request request) {
    SimulatedSession session(loop_, FindLiveHost());
    ROSTRUM_CO_RETURN_IF_ERROR(co_await session.SendHello());
    request.timeout = 3s;
    co_return co_await session.Call(request, request.timeout);
  }

  SimulatedHost& FindLiveHost() {
    return *std::ranges::find_if(space_.hosts(),
                                 [](const SimulatedHost& host) { return host.process != nullptr; });
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_;
  PromiseChecker promises_{/*tolerated_failures=*/1};
  const bool replaces_disks_ = DrawBelow(2) == 0;
  const bool uses_new_names_ = DrawBelow(2) == 0;
  const Durability durability_ = DrawBelow(4) == 0 ? Durability::kDisk : Durability::kMemory;
  const uint64_t object_size_ = DrawBelow(2) == 0 ? 6 * kKiB : 16 * kKiB;
  uint64_t put_count_ = 0;
  uint64_t refusal_count_ = 0;
};

TEST(RollingRestartTest, RacksThatRestartBesideProducersLeaveTheCapacityForRepair) {
  ForEachSeed(10, [](uint64_t seed) { RollingRestartSimulator(seed).Run(); });
}

}  // namespace
}  // namespace rostrum::simulation
