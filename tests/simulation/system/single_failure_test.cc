// One node fails while the others serve clients. No call may wait until it is declared dead.
#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "base/log.h"
#include "simulation/system/simulated_client.h"
#include "support/seeds.h"

namespace rostrum::simulation {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

// The largest object takes 100 ms on an idle link, so that most failures interrupt a transfer.
constexpr std::array kObjectSizes{uint64_t{100}, 600 * kKiB, 2 * kMiB};
constexpr uint64_t kLinkBytesPerSecond = 20 * kMiB;
// Half of the default `failure_timeout`.
constexpr Duration kMaxDelay = seconds(2);
constexpr std::array kFaults{"kill",      "silence",     "restart",      "pause",      "isolate",
                             "terminate", "block input", "block output", "stall disks"};

class SingleFailureSimulator {
 public:
  explicit SingleFailureSimulator(uint64_t seed) : loop_(seed), space_(loop_, DrawOptions()) {}

  void Run() {
    FormSpace();
    TaskGroup tasks;
    for (const char* name : {"memory/0", "disk/0"}) tasks.Spawn(HandOffObjects(name));
    loop_.RunFor(microseconds(DrawBelow(1'500'000)));
    FailVictim();
    stop_time_ = loop_.MakeDeadline(milliseconds(600));
    loop_.RunUntil([&] { return tasks.GetTaskCount() == 0; }, seconds(60));
    EXPECT_EQ(tasks.GetTaskCount(), 0U);
  }

 private:
  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }

  SimulatedSpaceOptions DrawOptions() {
    SimulatedSpaceOptions options;
    options.settings.tolerated_failures = DrawBelow(4) == 0 ? 2 : 1;
    options.rack_count = 2 * options.settings.tolerated_failures + 1 + DrawBelow(2);
    options.node_count = options.rack_count + DrawBelow(5);
    // Clients of these nodes upload to other nodes, and read from them.
    if (DrawBelow(2) == 0) options.secondary_store = {.ram_bytes = 256 * kKiB};
    return options;
  }

  void FormSpace() {
    ASSERT_TRUE(space_.Initialize().ok());
    for (const SimulatedHost& host : space_.hosts()) {
      host.process->transfer->SetLinkRate(kLinkBytesPerSecond);
    }
    SimulatedSession session(loop_, space_.DrawHost());
    ASSERT_TRUE(loop_.RunTask(session.SendHello()).ok());
    const session::ChangeStreamRequest request{
        {ClientId{1}, 1}, "disk", StreamOptions{.durability = Durability::kDisk}, seconds(5)};
    ASSERT_TRUE(loop_.RunTask(session.Call(request, request.timeout)).ok());
  }

  SimulatedClient& AddClientOnSurvivor() {
    SimulatedHost* host = &victim_;
    while (host == &victim_) host = &space_.DrawHost();
    clients_.emplace_back(space_, promises_).PinToHost(*host);
    return clients_.back();
  }

  void FailVictim() {
    using FailureMode = SimulatedNetwork::FailureMode;
    const std::string_view fault = kFaults[DrawBelow(kFaults.size())];
    Log(LogLevel::kWarning, "fault: {} {}", fault, victim_.contact.name);
    if (fault == "kill" || fault == "restart") space_.CrashNode(victim_, FailureMode::kReset);
    if (fault == "restart") space_.StartNode(victim_);
    if (fault == "silence") space_.CrashNode(victim_, FailureMode::kSilent);
    if (fault == "pause") space_.network().PauseNode(victim_.id);
    if (fault == "isolate") space_.network().IsolateNode(victim_.id);
    if (fault == "terminate") space_.TerminateNode(victim_);
    for (const SimulatedHost& peer : space_.hosts()) {
      if (&peer == &victim_) continue;
      if (fault == "block input") space_.network().BlockLink(peer.id, victim_.id);
      if (fault == "block output") space_.network().BlockLink(victim_.id, peer.id);
    }
    if (fault == "stall disks") {
      constexpr Duration kDelay = seconds(100);
      victim_.object_disk.conditions = {.min_delay = kDelay, .max_delay = kDelay};
      victim_.process->raft_storage->SetConditions({.min_latency = kDelay, .max_latency = kDelay});
    }
  }

  Task<> HandOffObjects(std::string name) {
    SimulatedClient& producer = AddClientOnSurvivor();
    SimulatedClient& reader = AddClientOnSurvivor();
    SimulatedClient& subscriber = AddClientOnSurvivor();
    TaskGroup subscription;
    subscription.Spawn(subscriber.ConsumeEvents({name}, ""));
    while (!loop_.HasPassed(stop_time_) && !testing::Test::HasFailure()) {
      const uint64_t size = kObjectSizes[DrawBelow(kObjectSizes.size())];
      const Status put_status = co_await producer.PutObject(name, size);
      ExpectPromptSuccess(producer, put_status, "a put of " + name);
      const TimePoint delivery_deadline = loop_.MakeDeadline(kMaxDelay);
      const Status get_status = co_await reader.GetObject(name, std::nullopt);
      ExpectPromptSuccess(reader, get_status, "a get of " + name);
      const Version version = promises_.GetKnownVersion(name);
      while (subscriber.GetPosition(name) < version && !loop_.HasPassed(delivery_deadline)) {
        co_await Sleep(loop_, milliseconds(5));
      }
      EXPECT_EQ(subscriber.GetPosition(name), version) << "a delivery of " << name << " is late";
    }
  }

  static void ExpectPromptSuccess(const SimulatedClient& client, const Status& status,
                                  const std::string& operation) {
    EXPECT_TRUE(status.ok()) << operation << " failed: " << status.message();
    EXPECT_LT(client.max_reply_time(), kMaxDelay) << operation << " was slow";
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_;
  SimulatedHost& victim_ = space_.DrawHost();
  PromiseChecker promises_{space_.options().settings.tolerated_failures};
  std::deque<SimulatedClient> clients_;
  TimePoint stop_time_ = kNoDeadline;
};

TEST(SingleFailureTest, NoCallWaitsForTheDeclarationOfADeath) {
  ForEachSeed(30, [](uint64_t seed) { SingleFailureSimulator(seed).Run(); });
}

}  // namespace
}  // namespace rostrum::simulation
