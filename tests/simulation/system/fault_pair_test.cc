// Runs every latent fault, followed by every tolerated failure, in every phase of a space; see
// docs/simulation.md.
#include "simulation/system/fault_pair.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>

#include "base/log.h"
#include "simulation/system/disk_oracle.h"
#include "simulation/system/simulated_client.h"
#include "support/seeds.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

constexpr const char* kInputName = "memory/0";  // Its first version is the input of every lineage.
constexpr const char* kOutputName = "disk/1";   // The consumer puts to it before it acknowledges.
constexpr std::array kQueueNames{"queue/0", "queue/1"};
constexpr Duration kCheckInterval = 500ms;
constexpr Duration kStatusInterval = 5s;
constexpr Duration kProbeTime = 30s;   // In which a node notices a failed disk or a missing file.
constexpr Duration kScrubTime = 150s;  // In which it notices damaged contents.
// It exceeds the grace period before a version is declared lost after a cold start.
constexpr Duration kProgressTimeout = 6min;

class FaultPairSimulator {
 public:
  // With `max_copy_count`, that limit is what fills the space.
  FaultPairSimulator(FaultPair pair, uint64_t seed, std::optional<uint64_t> max_copy_count = {})
      : pair_(pair), max_copy_count_(max_copy_count), loop_(seed), space_(loop_, DrawOptions()) {}

  void Run() {
    using Step = void (FaultPairSimulator::*)();
    for (const Step step :
         {&FaultPairSimulator::FormSpace, &FaultPairSimulator::PutVersions,
          &FaultPairSimulator::InjectLatentFault, &FaultPairSimulator::RunPhaseWithFailure,
          &FaultPairSimulator::CheckAvailability, &FaultPairSimulator::CheckRecovery}) {
      if (!HasFailed()) (this->*step)();
    }
  }

 private:
  static bool HasFailed() { return testing::Test::HasFailure(); }
  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }
  // The scales hit a step of a protocol, a retry and a timeout.
  Duration DrawDelay() { return DrawBelow(std::array{5, 500, 10'000}[DrawBelow(3)] * 1000) * 1us; }

  SimulatedSpaceOptions DrawOptions() {
    SimulatedSpaceOptions options;
    // With fewer racks, the votes of the faulty host could not always be replaced.
    options.rack_count = 4 + DrawBelow(2);
    options.node_count = options.rack_count + 2 + DrawBelow(2);
    options.settings.shard_count = 1 + DrawBelow(2);
    options.store = {.ram_bytes = 640 * kKiB, .disk_bytes = 16 * kMiB};
    if (max_copy_count_) {
      options.store.max_copy_count = *max_copy_count_;
    } else if (pair_.phase == Phase::kFull && DrawBelow(3) == 0) {
      options.store.max_copy_count = 128;
    } else if (pair_.phase == Phase::kFull) {
      options.store.disk_bytes = options.store.ram_bytes;
    }
    options.min_compaction_bytes = 2 * kKiB;
    options.on_apply = [this](const AppliedCommand& applied) {
      if (!HasFailed()) invariants_.ObserveCommand(applied);
    };
    Log(LogLevel::kInfo, "{} nodes in {} racks: {}", options.node_count, options.rack_count,
        pair_.Describe());
    return options;
  }

  void FormSpace() {
    ASSERT_TRUE(space_.Initialize().ok());
    const std::map<std::string, StreamOptions> streams{
        {"disk", {.keep_last = kKeepLast, .durability = Durability::kDisk}},
        {"queue", {.until_consumed = {kGroup}}}};
    for (const auto& [stream, options] : streams) {
      const PutId id{ClientId{loop_.GenerateRandom()},
                     static_cast<uint64_t>(loop_.GetWallTime().count())};
      ASSERT_TRUE(loop_.RunTask(Call(session::ChangeStreamRequest{id, stream, options})).ok());
    }
    // The DiskOracle decides which versions may be lost.
    for (const SimulatedHost& host : space_.hosts())
      promises_.RecordFault(host.contact.rack, Damage::kDiskLost);
    StartWorkers();
    RunChecked(5s);
  }

  void StartWorkers() {
    for (size_t index = 0; uses_lineage_ && index < 2; ++index) {
      SimulatedHost& host = space_.hosts()[index];
      if (worker_tasks_.contains(host.id)) continue;
      worker_tasks_[host.id].Spawn(workers_.emplace_back(space_, promises_).ServeRecipe(host));
    }
  }

  void PutVersions() {
    ASSERT_TRUE(PutObject(kInputName, 100).ok());
    for (int index = 0; index < 3; ++index) {
      ASSERT_TRUE(PutObject("disk/0", 100 + DrawBelow(8 * kKiB)).ok());
      ASSERT_TRUE(PutObject(kQueueNames[0], 100).ok());
      RunChecked(1s);  // The workers verify their recipe.
    }
    if (pair_.phase == Phase::kFull) {
      const uint64_t size = space_.options().store.max_copy_count > 0 ? 6 * kKiB : 40 * kKiB;
      while (!HasFailed() && PutObject(kQueueNames[DrawBelow(2)], size).ok()) {
      }
      return;
    }
    for (int index = 0; index < 40; ++index) {
      const uint64_t size =
          std::array<uint64_t, 4>{100, 40 * kKiB, 70 * kKiB, 260 * kKiB}[DrawBelow(4)];
      ASSERT_TRUE(PutObject(index % 3 == 2 ? "memory/1" : kQueueNames[index % 3], size).ok());
    }
  }

  void InjectLatentFault() {
    using enum LatentFault;
    const LatentFault fault = pair_.latent_fault;
    RunChecked(1s);
    faulty_host_ = fault == kMissingWorker ? &space_.hosts().front() : &space_.DrawHost();
    RunFault("latent fault of " + faulty_host_->contact.name, [&] {
      DamageFiles(*faulty_host_, fault);
      if (fault == kMissingWorker) worker_tasks_.erase(faulty_host_->id);
    });
    const bool damages_group = fault == kDamagedLogs || fault == kDamagedSnapshots;
    const bool needs_scrub = damages_group || fault == kDamagedHeaders || fault == kDamagedData;
    next_status_time_ = loop_.MakeDeadline(needs_scrub ? kScrubTime : kProbeTime);
    // A group is not meant to survive the loss of its files in two racks at once.
    is_detected_ = DrawBelow(3) != 0 || (damages_group && pair_.failure == Failure::kReplace);
    if (!is_detected_) {
      is_protected_ = false;
      return RunChecked(DrawDelay());
    }
    RunChecked(loop_.GetTimeUntil(next_status_time_));
    const Result<SpaceStatus> status = CheckStatus();
    ASSERT_TRUE(status.ok());
    const auto names_host = [&](const std::string& problem) {
      return problem.find('"' + faulty_host_->contact.name + '"') != std::string::npos;
    };
    if (fault == kReadErrors || fault == kHungDisk || fault == kReadOnlyDisk) {
      ASSERT_TRUE(std::ranges::any_of(status->problems, names_host))
          << "I15: the status does not name a failed disk";
    }
    // Only a full space may be unable to replace the replicas, and must then report a problem.
    is_protected_ = pair_.phase != Phase::kFull || status->problems.empty();
  }

  void RunPhaseWithFailure() {
    BeginPhase();
    RunChecked(DrawDelay());
    const SimulatedHost& target = space_.DrawHost();
    const bool hits_rack = DrawBelow(2) == 0;
    RunFault("failure of " + (hits_rack ? target.contact.rack : target.contact.name), [&] {
      for (SimulatedHost& host : space_.hosts()) {
        if (hits_rack ? host.contact.rack != target.contact.rack : &host != &target) continue;
        failed_nodes_.insert(host.id);
        InjectFailure(space_, host, pair_.failure);
      }
      // A node that cannot flush loses its RAM when it exits, which is part of this failure.
      if (pair_.failure == Failure::kTerminate && failed_nodes_.contains(faulty_host_->id)) {
        loop_.RunUntil([&] { return !faulty_host_->process; }, 1s);
        space_.CrashNode(*faulty_host_);
      }
    });
    WaitUntil("the phase ends", [&] { return phase_tasks_.GetTaskCount() == 0; });
    if (pair_.phase == Phase::kStopping) ResumeSpace();
    RunChecked(15s + DrawDelay());
  }

  void BeginPhase() {
    if (pair_.phase == Phase::kDraining) {
      const SimulatedHost& host = space_.DrawHost();
      stopped_nodes_.insert(host.id);
      phase_tasks_.Spawn(SendAdminRequest(session::DrainRequest{host.contact.name}));
    } else if (pair_.phase == Phase::kStopping || pair_.phase == Phase::kResuming) {
      for (const SimulatedHost& host : space_.hosts()) stopped_nodes_.insert(host.id);
      phase_tasks_.Spawn(SendAdminRequest(session::ShutdownRequest{}));
      if (pair_.phase == Phase::kResuming) ResumeSpace();
    } else if (pair_.phase == Phase::kColdStart) {
      BeginColdStart();
    }
  }

  void ResumeSpace() {
    WaitUntil("the shutdown ends", [&] { return phase_tasks_.GetTaskCount() == 0; });
    RunChecked(10s);
    for (SimulatedHost& host : space_.hosts())
      phase_tasks_.Spawn(StartNodeAfter(host, DrawDelay() / 8));
  }

  // One node has stopped earlier, so its disk has copies whose replacements are in RAM.
  void BeginColdStart() {
    SimulatedHost* stopped_host = &space_.DrawHost();
    while (stopped_host == faulty_host_) stopped_host = &space_.DrawHost();
    stopped_nodes_.insert(stopped_host->id);
    RunFault("stop " + stopped_host->contact.name, [&] { space_.TerminateNode(*stopped_host); });
    RunChecked(20s);
    has_lost_memory_ = true;
    RunFault("power loss of every host", [&] {
      for (SimulatedHost& host : space_.hosts()) InjectFailure(space_, host, Failure::kPowerLoss);
    });
    for (SimulatedHost& host : space_.hosts()) {
      stopped_nodes_.insert(host.id);
      phase_tasks_.Spawn(StartNodeAfter(host, DrawDelay() * (DrawBelow(8) == 0 ? 6 : 1)));
    }
  }

  // With both faults still in effect, the other nodes serve every version and drain the space.
  void CheckAvailability() {
    // After a crash of all its voters, a group does not recover by itself while a rack is absent.
    if (pair_.phase == Phase::kColdStart) return;
    const bool can_regenerate =
        !uses_lineage_ ||
        std::ranges::any_of(space_.hosts(), std::bind_front(&FaultPairSimulator::HasWorker, this));
    if (is_detected_ && can_regenerate && DrawBelow(4) != 0) ConsumeAndReadVersions();
  }

  // Whatever still has an intact copy becomes readable and protected once the faults end.
  void CheckRecovery() {
    Log(LogLevel::kWarning, "fault: repair everything");
    faulty_host_->object_disk.conditions = {};
    if (faulty_host_->process) faulty_host_->process->raft_storage->SetConditions({});
    faulty_host_ = nullptr;
    space_.network().HealPartitions();
    for (SimulatedHost& host : space_.hosts()) space_.network().ResumeNode(host.id);
    next_status_time_ = std::max(next_status_time_, loop_.MakeDeadline(kProbeTime));
    RunChecked(10s);  // A node that was paused may act on a shutdown or a drain only now.
    for (SimulatedHost& host : space_.hosts()) space_.StartNode(host);
    failed_nodes_.clear();
    StartWorkers();
    RunChecked(kProbeTime);
    is_protected_ = true;
    ConsumeAndReadVersions();
    WaitUntil("every version is protected or lost",
              [&] { return invariants_.DescribeUnprotectedVersion().empty(); });
  }

  void ConsumeAndReadVersions() {
    std::vector<std::tuple<std::string, Version, uint64_t>> versions;
    invariants_.VisitVersions(
        [&](const ShardState& /*state*/, const std::string& name, const VersionRow& row) {
          if (name != kOutputName) versions.emplace_back(name, row.version, row.checksum);
        });
    for (const auto& [name, version, checksum] : versions) {
      const bool is_readable =
          ReadVersion(name, version, !is_protected_ || oracle_.MayBeLost(checksum));
      if (is_readable && name.starts_with("queue/")) PutOutputAndAcknowledge(name, version);
    }
  }

  bool ReadVersion(const std::string& name, Version version, bool may_be_lost) {
    Status status;
    WaitUntil(fmt::format("a get of version {} of {} has an answer", version, name), [&] {
      client_.MoveToHost(DrawHealthyHost());
      status = loop_.RunTask(client_.GetObject(name, version));
      return status.ok() || status.code() == ErrorCode::kLost;
    });
    EXPECT_TRUE(status.code() != ErrorCode::kLost || may_be_lost) << "P1: " << status.message();
    return status.ok();
  }

  void PutOutputAndAcknowledge(const std::string& name, Version version) {
    WaitUntil("the consumer has put its output (I19)",
              [&] { return PutObject(kOutputName, 2 * kKiB).ok(); });
    promises_.AllowRetirement(name, version);
    const session::AckRequest request{name, kGroup, version, version};
    WaitUntil("the consumer has acknowledged (I19)",
              [&] { return loop_.RunTask(Call(request)).ok(); });
  }

  Status PutObject(const std::string& name, uint64_t size) {
    std::optional<VersionReference> input;
    if (uses_lineage_ && name.starts_with("queue/")) input = {kInputName, 1};
    client_.MoveToHost(DrawHealthyHost());
    return loop_.RunTask(client_.PutObject(name, size, input));
  }

  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> Call(Request request, Duration timeout = 3s) {
    SimulatedSession session(loop_, DrawHealthyHost());
    ROSTRUM_CO_RETURN_IF_ERROR(co_await session.SendHello());
    request.timeout = timeout;
    co_return co_await session.Call(request, timeout);
  }

  template <RequestMessage Request>
  Task<> SendAdminRequest(Request request) {
    const Result<typename Request::Reply> reply = co_await Call(request, 30s);
    Log(LogLevel::kWarning, "{}: {}", Request::kType.name,
        reply.ok() ? "done" : reply.status().message());
  }

  Task<> StartNodeAfter(SimulatedHost& host, Duration delay) {
    co_await Sleep(loop_, delay);
    if (failed_nodes_.contains(host.id)) co_return;
    if (!host.process) stopped_nodes_.erase(host.id);
    space_.StartNode(host);
    if (&host == faulty_host_) RunFault("the latent fault continues", [] {});
  }

  bool IsHealthy(const SimulatedHost& host) const {
    return host.process && !failed_nodes_.contains(host.id);
  }

  bool HasWorker(const SimulatedHost& host) const {
    return IsHealthy(host) && worker_tasks_.contains(host.id);
  }

  // Returns any host if none is healthy.
  SimulatedHost& DrawHealthyHost() {
    std::vector<SimulatedHost*> hosts;
    for (SimulatedHost& host : space_.hosts()) {
      if (IsHealthy(host)) hosts.push_back(&host);
    }
    return hosts.empty() ? space_.DrawHost() : *hosts[DrawBelow(hosts.size())];
  }

  void RunFault(const std::string& description, const std::function<void()>& inject_fault) {
    Log(LogLevel::kWarning, "fault: {}", description);
    oracle_.RunFault(inject_fault);
    SetFaultConditions(space_, *faulty_host_, pair_.latent_fault);
    // A restarted node has to notice its failed disk again.
    next_status_time_ = std::max(next_status_time_, loop_.MakeDeadline(10s));
  }

  Result<SpaceStatus> CheckStatus() {
    Result<SpaceStatus> status = loop_.RunTask(Call(session::StatusRequest{}));
    next_status_time_ = loop_.MakeDeadline(kStatusInterval);
    if (!status.ok()) return status;
    Log(LogLevel::kInfo, "problems: {}", status->problems);
    if (status->problems.empty() || status->survivable_failures > 0) {
      oracle_.CheckProtection(*status, [&](const SimulatedHost& host) {
        return host.process && worker_tasks_.contains(host.id);
      });
    }
    return status;
  }

  void RunChecked(Duration duration) {
    const TimePoint end_time = loop_.MakeDeadline(duration);
    while (!loop_.HasPassed(end_time) && !HasFailed()) {
      loop_.RunFor(std::min(kCheckInterval, loop_.GetTimeUntil(end_time)));
      invariants_.CheckNodes();
      oracle_.CheckLastCopies();
      for (const SimulatedHost& host : space_.hosts()) {
        ASSERT_TRUE(host.process || failed_nodes_.contains(host.id) ||
                    stopped_nodes_.contains(host.id))
            << "I12: " << host.contact.name << " has exited by itself";
      }
      if (loop_.HasPassed(next_status_time_) && phase_tasks_.GetTaskCount() == 0)
        std::ignore = CheckStatus();
    }
  }

  void WaitUntil(const std::string& description, const std::function<bool()>& condition) {
    const TimePoint deadline = loop_.MakeDeadline(kProgressTimeout);
    while (!HasFailed() && !condition()) {
      ASSERT_FALSE(loop_.HasPassed(deadline)) << "timed out waiting until " << description;
      RunChecked(kCheckInterval);
    }
  }

  const FaultPair pair_;
  const std::optional<uint64_t> max_copy_count_;
  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_;
  InvariantChecker invariants_{space_};
  DiskOracle oracle_{space_, invariants_, [this](const std::string& name) {
                       return !is_protected_ || (has_lost_memory_ && !name.starts_with("disk/"));
                     }};
  PromiseChecker promises_{space_.options().settings.tolerated_failures};
  const bool uses_lineage_ = pair_.latent_fault == LatentFault::kMissingWorker || DrawBelow(3) == 0;
  SimulatedHost* faulty_host_ = nullptr;  // Set while the latent fault lasts.
  bool is_detected_ = false;  // The latent fault preceded the failure by its detection time.
  bool is_protected_ = true;  // The latent fault is no reason for a version to be lost.
  bool has_lost_memory_ = false;
  std::set<NodeId> failed_nodes_;
  std::set<NodeId> stopped_nodes_;  // These have been asked to exit.
  TimePoint next_status_time_ = kNoDeadline;
  SimulatedClient client_{space_, promises_};
  std::deque<SimulatedClient> workers_;
  std::map<NodeId, TaskGroup> worker_tasks_;
  TaskGroup phase_tasks_;
};

TEST(FaultPairTest, LatentFaultFollowedByAToleratedFailureLosesNothing) {
  ForEachSeed(22, [](uint64_t seed) {
    SCOPED_TRACE(FaultPair::FromSeed(seed).Describe());
    FaultPairSimulator(FaultPair::FromSeed(seed), seed).Run();
  });
}

TEST(FaultPairTest, FullSpaceDrainsWithFewCopiesPerNode) {
  ForEachSeed(11, [](uint64_t seed) {
    FaultPair pair = FaultPair::FromSeed(seed);
    pair.phase = Phase::kFull;
    SCOPED_TRACE(pair.Describe());
    FaultPairSimulator(pair, seed, /*max_copy_count=*/48).Run();
  });
}

}  // namespace
}  // namespace rostrum::simulation
