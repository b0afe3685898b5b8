// A node loses its disk while another runs for only a fifth of the time, and most replicas are
// spilled.
#include <gtest/gtest.h>

#include <array>
#include <string>

#include "simulation/system/simulated_client.h"
#include "support/seeds.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::array kWipedObjectSizes{uint64_t{100}, kMaxInlineBytes + 1, kMaxInlineBytes + 1,
                                       600 * kKiB};
constexpr std::array kPutNames{"memory/0", "memory/1"};

class WipeBesideStallSimulator {
 public:
  explicit WipeBesideStallSimulator(uint64_t seed) : loop_(seed) {}

  void Run() {
    ASSERT_TRUE(space_.Initialize().ok());
    TaskGroup tasks;
    for (const char* name : kPutNames) tasks.Spawn(PutAndGetObjects(name));
    loop_.RunFor(4s);
    InjectFaults();
    is_stopping_ = true;
    ASSERT_TRUE(loop_.RunUntil([&] { return tasks.GetTaskCount() == 0; }, 120s));
    ASSERT_NO_FATAL_FAILURE(AwaitProtection());
    SimulatedClient reader(space_, promises_);
    for (const char* name : kPutNames) {
      for (Version version = 1; version <= promises_.GetKnownVersion(name); ++version)
        ASSERT_EQ(loop_.RunTask(reader.GetObject(name, version)).message(), "");
    }
  }

 private:
  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }

  Task<> PutAndGetObjects(std::string name) {
    SimulatedClient client(space_, promises_);
    while (!is_stopping_) {
      client.MoveToHost(space_.DrawHost());
      const uint64_t size = kWipedObjectSizes[DrawBelow(kWipedObjectSizes.size())];
      const Status status = co_await client.PutObject(name, size);
      if (status.ok()) {
        const Version version = 1 + DrawBelow(promises_.GetKnownVersion(name));
        std::ignore = co_await client.GetObject(name, version);
      }
      co_await Sleep(loop_, 100ms);
    }
  }

  void InjectFaults() {
    SimulatedHost& stalled_host = space_.DrawHost();
    SimulatedHost* wiped_host = &stalled_host;
    while (wiped_host == &stalled_host) wiped_host = &space_.DrawHost();
    const Duration period = 25ms * (1 << DrawBelow(6));
    const int64_t period_count = 8s / period;
    const auto wipe_index = static_cast<int64_t>(DrawBelow(period_count / 2));
    for (int64_t index = 0; index < period_count; ++index) {
      space_.network().PauseNode(stalled_host.id);
      if (index == wipe_index) {
        promises_.RecordFault(wiped_host->contact.rack, Damage::kDiskLost);
        space_.CrashNode(*wiped_host);
        wiped_host->raft_disk = {};
        wiped_host->object_disk.files = {};
        space_.StartNode(*wiped_host);
      }
      loop_.RunFor(period * 4 / 5);
      space_.network().ResumeNode(stalled_host.id);
      loop_.RunFor(period / 5);
    }
  }

  void AwaitProtection() {
    SimulatedSession session(loop_, space_.DrawHost());
    const session::StatusRequest request{5s};
    for (const TimePoint deadline = loop_.MakeDeadline(60s); !loop_.HasPassed(deadline);) {
      const Result<SpaceStatus> status = loop_.RunTask(session.Call(request, request.timeout));
      if (status.ok() && status->survivable_failures == 1) return;
      loop_.RunFor(1s);
    }
    FAIL() << "survivable_failures is not 1 within 60 s of the faults";
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_{loop_,
                        {.node_count = 8,
                         .rack_count = 4,
                         .settings = {.failure_timeout = 2s},
                         .store = {.ram_bytes = 2 * kMiB, .disk_bytes = 256 * kMiB}}};
  PromiseChecker promises_{/*tolerated_failures=*/1};
  bool is_stopping_ = false;
};

TEST(WipeBesideStallTest, RestoresProtectionAndEveryVersion) {
  ForEachSeed(4, [](uint64_t seed) { WipeBesideStallSimulator(seed).Run(); });
}

}  // namespace
}  // namespace rostrum::simulation
