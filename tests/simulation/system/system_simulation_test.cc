// Runs whole nodes and their clients under random faults; see docs/simulation.md.
#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "base/log.h"
#include "protocol/names.h"
#include "simulation/system/fault_injector.h"
#include "simulation/system/invariant_checker.h"
#include "simulation/system/simulated_client.h"
#include "support/seeds.h"

namespace rostrum::simulation {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kPhaseCount = 2;
constexpr int kClientCount = 3;
constexpr Duration kInvariantCheckInterval = milliseconds(250);
// It exceeds the grace period before a version is declared lost after a cold start.
constexpr Duration kRepairTimeout = std::chrono::minutes(6);

class SystemSimulator {
 public:
  explicit SystemSimulator(uint64_t seed) : loop_(seed), space_(loop_, DrawOptions()) {}

  // Returns a value that depends on every random decision of the run.
  uint64_t Run() {
    FormSpace();
    StartClients();
    for (int phase = 0; phase < kPhaseCount && !HasFailed(); ++phase) RunPhase();
    client_tasks_.CancelAll();
    clients_.clear();
    readers_.clear();
    if (!HasFailed()) CheckDelivery();
    consumer_tasks_.CancelAll();
    consumers_.clear();
    if (!HasFailed()) CheckReclamation();
    return loop_.GenerateRandom();
  }

 private:
  static bool HasFailed() { return testing::Test::HasFailure(); }
  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }

  SimulatedSpaceOptions DrawOptions() {
    SimulatedSpaceOptions options;
    options.settings.tolerated_failures = std::array{0, 1, 1, 1, 1, 1, 1, 2}[DrawBelow(8)];
    options.settings.shard_count = 1 + DrawBelow(2);
    options.rack_count = 2 * options.settings.tolerated_failures + 1 + DrawBelow(2);
    options.node_count = options.rack_count + DrawBelow(DrawBelow(8) == 0 ? 16 : 5);
    options.changes_ports = DrawBelow(4) != 0;
    options.store.ram_bytes = std::array{kMiB, 16 * kMiB}[DrawBelow(2)];
    options.store.disk_bytes = 32 * kMiB;
    if (DrawBelow(3) == 0) {
      options.secondary_store = {.ram_bytes = 256 * kKiB, .disk_bytes = DrawBelow(2) * 256 * kKiB};
    }
    options.min_compaction_bytes = std::array{2 * kKiB, 16 * kKiB, kMiB}[DrawBelow(3)];
    // With the smaller times, the workload's short transfers are hedged too.
    const Duration hedge_time =
        std::array<Duration, 3>{microseconds(50), milliseconds(5), milliseconds(200)}[DrawBelow(3)];
    options.put_tunables = {.min_measurement_time = hedge_time,
                            .min_gain = hedge_time,
                            .min_queue_time = 5 * hedge_time,
                            .max_unconfirmed_time = 2 * hedge_time};
    options.transfer_tunables = DrawTransferTunables(loop_);
    options.on_apply = [this](const AppliedCommand& applied) {
      if (applied.group == kControllerGroup)
        controller_index_ = std::max(controller_index_, applied.index);
      if (!HasFailed()) invariants_.ObserveCommand(applied);
    };
    Log(LogLevel::kInfo, "{} nodes in {} racks tolerate {} failures", options.node_count,
        options.rack_count, options.settings.tolerated_failures);
    return options;
  }

  void FormSpace() {
    for (const SimulatedHost& host : space_.hosts()) {
      initial_ram_bytes_[host.id] = host.process->store->GetLoad().available_ram_bytes;
    }
    TaskGroup restart;
    if (space_.hosts().size() > 1 && DrawBelow(4) == 0) restart.Spawn(RestartNodeDuringInit());
    const Result<SpaceStatus> status = space_.Initialize();
    restart.CancelAll();
    ASSERT_TRUE(status.ok()) << status.status().message();
    SimulatedSession session(loop_, space_.hosts().front());
    ASSERT_TRUE(loop_.RunTask(session.SendHello()).ok());
    const std::map<std::string, StreamOptions> streams{
        {"memory", {}},
        {"disk", {.keep_last = kKeepLast, .durability = Durability::kDisk}},
        {"queue", {.until_consumed = {kGroup}}}};
    for (const auto& [stream, options] : streams) {
      const PutId id{ClientId{loop_.GenerateRandom()},
                     static_cast<uint64_t>(loop_.GetWallTime().count())};
      const session::ChangeStreamRequest request{id, stream, options, seconds(5)};
      ASSERT_TRUE(loop_.RunTask(session.Call(request, request.timeout)).ok());
    }
  }

  Task<> RestartNodeDuringInit() {
    co_await Sleep(loop_, microseconds(DrawBelow(12000)));
    SimulatedHost& host = space_.hosts()[1 + DrawBelow(space_.hosts().size() - 1)];
    Log(LogLevel::kWarning, "fault: restart {}", host.contact.name);
    space_.CrashNode(host);
    space_.StartNode(host);
  }

  void StartClients() {
    for (uint32_t rack = 0; uses_lineage_ && rack < space_.options().rack_count; ++rack) {
      client_tasks_.Spawn(
          clients_.emplace_back(space_, promises_).ServeRecipe(space_.hosts()[rack]));
    }
    for (int index = 0; index < kClientCount; ++index) {
      client_tasks_.Spawn(RunOperations(clients_.emplace_back(space_, promises_)));
    }
    consumer_tasks_.Spawn(
        consumers_.emplace_back(space_, promises_).ConsumeEvents({"memory/*", "disk/*"}, ""));
    for (int index = 0; index < 2; ++index) {
      consumer_tasks_.Spawn(
          consumers_.emplace_back(space_, promises_).ConsumeEvents({"queue/*"}, kGroup));
    }
  }

  Task<> RunOperations(SimulatedClient& client) {
    while (true) {
      const TimePoint next_time =
          has_faults_ ? loop_.MakeDeadline(milliseconds(DrawBelow(1500))) : kNoDeadline;
      co_await fault_imminent_.Wait(next_time);
      Task<Status> operation = DrawOperation(client);
      std::ignore = co_await operation;
    }
  }

  Task<Status> DrawOperation(SimulatedClient& client) {
    const std::string name = kNames[DrawBelow(kNames.size())];
    const Version known_version = promises_.GetKnownVersion(name);
    if (DrawBelow(30) == 0) {
      return client.SetDurability("memory",
                                  DrawBelow(2) == 0 ? Durability::kDisk : Durability::kMemory);
    }
    if (DrawBelow(30) == 0) return client.ListVersions(std::string(GetStreamName(name)) + "/*");
    if (DrawBelow(30) == 0) return client.GetSpaceStatus();
    const uint64_t kind = DrawBelow(12);
    if (kind < 5) return client.PutObject(name, DrawBelow(300), DrawInput());
    if (kind < 7) return client.PutObject(name, kMaxInlineBytes + 1 + DrawBelow(kKiB), DrawInput());
    if (kind < 9 || known_version == 0) return client.GetObject(name, std::nullopt);
    if (kind < 11) return client.GetObject(name, 1 + DrawBelow(known_version + 1));
    return client.RetireVersion(name, 1 + DrawBelow(known_version));
  }

  std::optional<VersionReference> DrawInput() {
    const std::string name = kNames[DrawBelow(kNames.size())];
    if (!uses_lineage_ || promises_.GetKnownVersion(name) == 0) return std::nullopt;
    return VersionReference{name, promises_.GetKnownVersion(name)};
  }

  void RunPhase() {
    const bool stays_within_tolerance = DrawBelow(2) == 0;
    faults_.BeginPhase(stays_within_tolerance);
    has_faults_ = true;
    for (uint64_t count = 2 + DrawBelow(8); count > 0; --count) {
      if (DrawBelow(40) == 0) StartFanIn();
      // An operation takes about 2 ms, so the fault interrupts it at a random stage.
      fault_imminent_.NotifyAll();
      loop_.RunFor(microseconds(DrawBelow(2500)));
      faults_.InjectFault();
      RunUntilNextFault();
    }
    has_faults_ = false;
    if (stays_within_tolerance && DrawBelow(2) == 0) CheckAvailability();
    faults_.RepairEverything();
    WaitUntilResolved(kRepairTimeout, [this] { return DescribePendingRepair(); });
    if (HasFailed()) return;
    promises_.RecordRepair();
    CheckEveryVersion();
  }

  // Every node reads one object that is large enough to be relayed among them.
  void StartFanIn() {
    const std::string name = kNames[DrawBelow(kNames.size())];
    if (!readers_.empty() || !loop_.RunTask(auditor_.PutObject(name, 2 * kMiB)).ok()) return;
    for (SimulatedHost& host : space_.hosts()) {
      SimulatedClient& reader = readers_.emplace_back(space_, promises_);
      reader.MoveToHost(host);
      client_tasks_.Spawn(
          ResolveFuture(reader.GetObject(name, std::nullopt), Future<Status>(loop_)));
    }
  }

  void RunUntilNextFault() {
    if (DrawBelow(4) != 0) {
      RunChecked(milliseconds(DrawBelow(std::array{5, 600, 600, 10000}[DrawBelow(4)])));
      return;
    }
    // A change of the map starts repairs, offers and the replacement of voters.
    const raft::LogIndex index = controller_index_;
    loop_.RunUntil([&] { return controller_index_ > index; }, seconds(5));
    RunChecked(microseconds(DrawBelow(4000)));
  }

  void RunChecked(Duration duration) {
    const TimePoint end = loop_.MakeDeadline(duration);
    while (!loop_.HasPassed(end) && !HasFailed()) {
      loop_.RunFor(std::min(kInvariantCheckInterval, loop_.GetTimeUntil(end)));
      invariants_.CheckNodes();
    }
  }

  // Runs until `describe_problem` returns an empty string.
  void WaitUntilResolved(Duration timeout, const std::function<std::string()>& describe_problem) {
    const TimePoint deadline = loop_.MakeDeadline(timeout);
    while (!HasFailed()) {
      const std::string problem = describe_problem();
      if (problem.empty()) return;
      ASSERT_FALSE(loop_.HasPassed(deadline))
          << "no progress after the faults stopped: " << problem;
      RunChecked(kInvariantCheckInterval);
    }
  }

  std::string DescribePendingRepair() {
    // A process that was terminated, or whose sync failed, may exit only now.
    faults_.RestartStoppedNodes();
    if (faults_.HasAdminRequests()) return "an administrative request is running";
    std::string problem = invariants_.DescribePendingRepair();
    if (!problem.empty()) return problem;
    // Rejoined nodes are still offering their copies, which can restore lost versions. Each level
    // of a lineage then retries its regeneration within one timeout.
    RunChecked((uses_lineage_ ? 1 + kMaxLineageDepth : 1) *
               space_.options().settings.failure_timeout);
    return invariants_.DescribePendingRepair();
  }

  // With the tolerated racks still stopped, the others serve every name and restore protection.
  void CheckAvailability() {
    faults_.RepairNetwork();
    RunChecked(2 * space_.options().settings.failure_timeout);
    for (SimulatedHost& host : space_.hosts()) {
      if (faults_.MayFail(host) || HasFailed()) continue;
      const std::string name = kNames[DrawBelow(kNames.size())];
      auditor_.MoveToHost(host);
      ExpectDefiniteAnswer(name, std::nullopt);
      const Status status = loop_.RunTask(auditor_.PutObject(name, 10));
      ASSERT_TRUE(status.ok()) << "a put failed within the tolerance: " << status.message();
    }
    // The total stays below the 32 s for which a supposed cold start suspends repair.
    WaitUntilResolved(seconds(12), [this] { return invariants_.DescribeUnprotectedVersion(); });
  }

  void CheckEveryVersion() {
    for (const char* name : kNames) {
      auditor_.MoveToHost(space_.DrawHost());
      const Status status = loop_.RunTask(auditor_.PutObject(name, 10));
      ASSERT_TRUE(status.ok()) << "a put failed after the repair: " << status.message();
      for (Version version = promises_.GetKnownVersion(name); version > 0 && !HasFailed();
           --version) {
        ExpectDefiniteAnswer(name, version);
      }
    }
  }

  // The PromiseChecker decides whether the answer is right.
  void ExpectDefiniteAnswer(const std::string& name, std::optional<Version> version) {
    const Status status = loop_.RunTask(auditor_.GetObject(name, version));
    EXPECT_TRUE(status.code() != ErrorCode::kUnavailable &&
                status.code() != ErrorCode::kOutcomeUnknown)
        << "a get of " << name << " had no answer: " << status.message();
  }

  void CheckDelivery() {
    WaitUntilResolved(seconds(30), [this]() -> std::string {
      for (const std::string name : kNames) {
        for (Version version = 1; version <= promises_.GetKnownVersion(name); ++version) {
          const bool is_delivered = name.starts_with("queue/")
                                        ? promises_.IsRetirable(name, version)
                                        : consumers_.front().GetPosition(name) >= version;
          if (!is_delivered) return fmt::format("version {} of {} is not delivered", version, name);
        }
      }
      return "";
    });
  }

  // Once every version has retired, no node keeps a replica, not even of a put that was aborted.
  void CheckReclamation() {
    for (const char* name : kNames) {
      ASSERT_TRUE(loop_.RunTask(auditor_.PutObject(name, 0)).ok());
      for (Version version = promises_.GetKnownVersion(name); version > 0; --version) {
        ASSERT_TRUE(loop_.RunTask(auditor_.RetireVersion(name, version)).ok());
      }
    }
    WaitUntilResolved(kRepairTimeout, [this]() -> std::string {
      for (const SimulatedHost& host : space_.hosts()) {
        if (!host.process) return host.contact.name + " has exited";
        const NodeUsage usage = host.process->store->GetUsage();
        const uint64_t ram_bytes =
            initial_ram_bytes_[host.id] - host.process->store->GetLoad().available_ram_bytes;
        if (ram_bytes + usage.disk_used_bytes == 0) continue;
        return fmt::format("{} retains {} bytes of RAM and {} of disk", host.contact.name,
                           ram_bytes, usage.disk_used_bytes);
      }
      return "";
    });
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  raft::LogIndex controller_index_{};
  SimulatedSpace space_;
  InvariantChecker invariants_{space_};
  PromiseChecker promises_{space_.options().settings.tolerated_failures};
  FaultInjector faults_{space_, promises_};
  std::map<NodeId, uint64_t> initial_ram_bytes_;  // What an empty store reports as available.
  const bool uses_lineage_ = DrawBelow(3) == 0;
  bool has_faults_ = false;
  Notifier fault_imminent_{loop_};
  SimulatedClient auditor_{space_, promises_};
  std::deque<SimulatedClient> clients_;
  std::deque<SimulatedClient> readers_;
  std::deque<SimulatedClient> consumers_;
  TaskGroup client_tasks_;
  TaskGroup consumer_tasks_;
};

TEST(SystemSimulationTest, KeepsPromisesAndInvariantsUnderRandomFaults) {
  ForEachSeed(16, [](uint64_t seed) { SystemSimulator(seed).Run(); });
}

TEST(SystemDeterminismTest, SeedReproducesItsRun) {
  ForEachSeed(3, [](uint64_t seed) {
    const uint64_t first_result = SystemSimulator(seed).Run();
    EXPECT_EQ(SystemSimulator(seed).Run(), first_result);
  });
}

}  // namespace
}  // namespace rostrum::simulation
