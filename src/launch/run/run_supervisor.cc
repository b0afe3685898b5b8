#include "launch/run/run_supervisor.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>
#include <thread>

#include "console/command.h"
#include "console/text.h"
#include "launch/run/attempt_counter.h"
#include "launch/run/death_filter.h"
#include "launch/run/exit_record.h"
#include "launch/run/heartbeat_sender.h"
#include "launch/run/host_probe.h"
#include "launch/run/stage_process.h"
#include "launch/run/standby.h"

namespace rostrum {
namespace {

// The exit code is repeated, so that a standby reads it before the job stops the space.
constexpr int kFinalHeartbeatCount = 3;
// Linux repeats a lost SYN after 1 s and after 3 s, or sooner.
constexpr Duration kHostProbeTimeout = std::chrono::seconds(4);
// In failure timeouts: the longest outage that uses no attempt, and the longest wait until a
// suspect node has answered or is dead.
constexpr int kOutageTimeoutFactor = 11;
constexpr int kSuspectTimeoutFactor = 3;

bool IsUndecided(const NodeStatus& node) {
  return !node.is_ready && node.entry.state != NodeState::kDead;
}

// An empty name stands for a space that does not answer.
std::set<std::string> ListAbsentNodes(const Result<SpaceStatus>& status) {
  if (!status.ok()) return {""};
  std::set<std::string> names;
  for (const NodeStatus& node : status->nodes) {
    if (!node.is_ready && !HasLeftByDrain(node.entry)) names.insert(node.entry.contact.name);
  }
  return names;
}

struct RunOutcome {
  int exit_code = 0;
  std::string description;
};

struct PlacedRun {
  Run run;
  std::vector<NodeStatus> nodes;
  StageHosts hosts;
};

class RunSupervisor {
 public:
  RunSupervisor(const SpaceDirectory& space, Client& client, const StageOptions& options,
                const CallOptions& call)
      : space_(space), client_(client), options_(options), call_(call) {}

  Result<int> SuperviseStage() {
    for (bool was_superseded = false;; was_superseded = true) {
      const Result<std::optional<int>> other_exit_code = WaitAsStandby(was_superseded);
      ROSTRUM_RETURN_IF_ERROR(other_exit_code);
      if (*other_exit_code) return **other_exit_code;
      Result<int> exit_code = ExecuteRuns();
      if (!exit_code.ok() && exit_code.code() != ErrorCode::kFenced)
        heartbeats_.SetHeartbeat(RunHeartbeat{.run = announced_run_, .is_released = true});
      heartbeats_.SetHeartbeat(std::nullopt);
      if (exit_code.code() != ErrorCode::kFenced) return exit_code;
    }
  }

 private:
  Status CheckInterruption() const {
    return call_.is_interrupted() ? Status(ErrorCode::kCancelled, "interrupted") : Status();
  }

  Result<RunStatus> ReadCurrentRun(Duration timeout) {
    return client_.GetRun(options_.stream, {timeout, call_.is_interrupted});
  }

  Result<RunObservation> Observe() {
    return admin_.Call(MakeObserveRequest(space_, options_.stream));
  }

  // Returns the exit code of a stage that has finished, or no value to begin the run after `run_`.
  Result<std::optional<int>> WaitAsStandby(bool was_superseded) {
    Standby standby(settings_.failure_timeout, was_superseded);
    TimePoint deadline = AddTimeout(Clock::now(), call_.timeout);
    for (;; std::this_thread::sleep_for(GetHeartbeatInterval(settings_))) {
      ROSTRUM_RETURN_IF_ERROR(CheckInterruption());
      const Result<RunStatus> run = ReadCurrentRun(settings_.failure_timeout / 2);
      const Result<RunObservation> observation = run.ok() ? Observe() : run.status();
      if (!observation.ok()) {
        if (Clock::now() >= deadline) return observation.status();
        standby.ResetTimer();
        continue;
      }
      deadline = AddTimeout(Clock::now(), call_.timeout);
      if (run->id == 0 && run_ != 0) {
        return MakeError(ErrorCode::kFenced, "stream {:?} was deleted during run {}",
                         options_.stream, run_);
      }
      const bool is_new_run = std::exchange(run_, run->id) != run->id;
      next_run_ = run->next_id;
      const Standby::Action action = standby.Observe(run_, *observation, Clock::now());
      if (action == Standby::Action::kBeginRun) return exit_record_.ReadExitCode(run_);
      if (action == Standby::Action::kExit) return observation->heartbeat->exit_code;
      if (is_new_run) Report("is owned by another process; this one is the standby");
    }
  }

  // Fails with kFenced once another process has begun a run.
  Result<int> ExecuteRuns() {
    while (true) {
      const Result<PlacedRun> run = BeginPlacedRun();
      ROSTRUM_RETURN_IF_ERROR(run);
      const Result<RunOutcome> outcome = ExecuteRun(*run);
      ROSTRUM_RETURN_IF_ERROR(outcome);
      ROSTRUM_RETURN_IF_ERROR(CheckRunIsCurrent(settings_.failure_timeout));
      if (outcome->exit_code != 0) {
        Report("has failed: " + outcome->description);
        ROSTRUM_RETURN_IF_ERROR(CheckInterruption());
        const Result<bool> has_attempt = WaitForNextAttempt(run->run);
        ROSTRUM_RETURN_IF_ERROR(has_attempt);
        if (*has_attempt) continue;
      }
      PublishExitCode(outcome->exit_code);
      return outcome->exit_code;
    }
  }

  // Returns false once the attempts are used.
  Result<bool> WaitForNextAttempt(const Run& failed_run) {
    ObserveAbsentNodes(admin_.Call(session::StatusRequest{settings_.failure_timeout}));
    attempts_.RecordFailure(failed_run.step, Clock::now());
    if (attempts_.ChooseAction(Clock::now()) == AttemptCounter::Action::kWait)
      Report("has no successor yet: waiting for absent nodes to return");
    while (true) {
      const AttemptCounter::Action action = attempts_.ChooseAction(Clock::now());
      if (action != AttemptCounter::Action::kWait)
        return action == AttemptCounter::Action::kBeginRun;
      PollUntil(call_.is_interrupted, settings_.failure_timeout / 4);
      ROSTRUM_RETURN_IF_ERROR(CheckInterruption());
      ROSTRUM_RETURN_IF_ERROR(CheckRunIsCurrent(settings_.failure_timeout / 4));
      ObserveAbsentNodes(admin_.Call(session::StatusRequest{settings_.failure_timeout}));
    }
  }

  // Without an answer, no node counts as returned.
  void ObserveAbsentNodes(const Result<SpaceStatus>& status) {
    if (status.ok()) absent_names_.clear();
    absent_names_.merge(ListAbsentNodes(status));
    attempts_.ObserveAbsentNodes(absent_names_, Clock::now());
  }

  // begin_run can wait for minutes, so the hosts are selected after it. If that changes the
  // name_count, a further run begins.
  Result<PlacedRun> BeginPlacedRun() {
    for (std::optional<Run> run;;) {
      PlacedRun placed;
      if (run || !options_.name_count) {
        Result<SpaceStatus> status = FetchStatus();
        ROSTRUM_RETURN_IF_ERROR(status);
        ObserveAbsentNodes(status);
        const Result<NodeNamesByHost> node_names = ReadNodeNames(space_);
        ROSTRUM_RETURN_IF_ERROR(node_names);
        placed.nodes = std::move(status->nodes);
        Result<StageHosts> hosts =
            SelectStageHosts(placed.nodes, *node_names, silent_hosts_, call_);
        ROSTRUM_RETURN_IF_ERROR(hosts);
        placed.hosts = *std::move(hosts);
      }
      // srun would apply the count to each component that it selects.
      const auto is_in_later_component = [](const Host& host) { return host.job_component > 0U; };
      if (!options_.name_count &&
          std::ranges::any_of(placed.hosts.job_hosts, is_in_later_component)) {
        return Status(
            ErrorCode::kInvalidArgument,
            "--name-count auto cannot count the ranks of a heterogeneous job; pass a number");
      }
      const uint64_t name_count =
          options_.name_count.value_or(placed.hosts.CountUsableHosts() * options_.ranks_per_host);
      if (name_count == 0 && !options_.name_count)
        return Status(ErrorCode::kUnavailable, "--name-count auto has found no usable host");
      if (std::exchange(name_count_, name_count) == name_count && run) {
        silent_hosts_.clear();
        placed.run = *std::move(run);
        return placed;
      }
      Result<Run> next_run = BeginRun();
      ROSTRUM_RETURN_IF_ERROR(next_run);
      run = *std::move(next_run);
    }
  }

  Result<Run> BeginRun() {
    AnnounceRun(next_run_);
    BeginRunOptions options{options_.accepts_loss ? LossPolicy::kAccept : LossPolicy::kFail, run_};
    Result<Run> run = client_.BeginRun(options_.stream, name_count_, options, call_);
    if (run.code() == ErrorCode::kLost) {
      Report("has no successor yet: " + run.status().message());
      if (!options_.accepts_loss) options.loss_policy = LossPolicy::kWait;
      // A final loss fails at once again. So does a shard without a majority, which may return.
      const TimePoint deadline = AddTimeout(Clock::now(), call_.timeout);
      for (;; std::this_thread::sleep_for(GetHeartbeatInterval(settings_))) {
        ROSTRUM_RETURN_IF_ERROR(CheckInterruption());
        const bool had_every_shard = HasEveryShard();
        run = client_.BeginRun(options_.stream, name_count_, options, call_);
        if (run.code() != ErrorCode::kLost || Clock::now() >= deadline) break;
        if (had_every_shard && HasEveryShard()) break;
      }
    }
    ROSTRUM_RETURN_IF_ERROR(run);
    run_ = run->id;
    if (run_ != next_run_) AnnounceRun(run_);  // A recovery skips run ids.
    next_run_ = run_ + 1;
    return run;
  }

  bool HasEveryShard() {
    const auto status = admin_.Call(session::StatusRequest{settings_.failure_timeout});
    return status.ok() && std::ranges::none_of(status->shards, [](const RaftGroupSummary& shard) {
             return shard.leader.empty();
           });
  }

  void AnnounceRun(RunId run) {
    announced_run_ = run;
    heartbeats_.SetHeartbeat(RunHeartbeat{run});
  }

  // A standby that missed the code would run the stage again. One with its own copy of the space
  // directory sees only the heartbeats.
  void PublishExitCode(int exit_code) {
    const Result<std::vector<std::string>> contact_names = space_.ListNodeNames();
    const bool is_shared = contact_names.ok() && contact_names->size() > 1;
    const bool is_recorded = exit_record_.WriteExitCode(run_, exit_code).ok() && is_shared;
    const RunHeartbeat heartbeat{run_, exit_code};
    PollUntil([&] { return heartbeats_.SetHeartbeat(heartbeat) || call_.is_interrupted(); },
              is_recorded ? settings_.failure_timeout : call_.timeout);
    std::this_thread::sleep_for(kFinalHeartbeatCount * GetHeartbeatInterval(settings_));
  }

  Result<RunOutcome> ExecuteRun(const PlacedRun& placed) {
    const Run& run = placed.run;
    DeathFilter deaths(placed.nodes);
    Report(run.step ? fmt::format("resumes from step {}", *run.step) : "starts");
    StageProcess process(space_, options_, run, name_count_);
    ROSTRUM_RETURN_IF_ERROR(process.Start(placed.hosts, call_));
    while (true) {
      if (const std::optional<int> exit_code = process.WaitForExit(GetHeartbeatInterval(settings_)))
        return RunOutcome{*exit_code, fmt::format("the command exited with code {}", *exit_code)};
      ROSTRUM_RETURN_IF_ERROR(CheckInterruption());
      ROSTRUM_RETURN_IF_ERROR(CheckRunIsCurrent(settings_.failure_timeout / 4));
      if (const Status health = CheckWriters(process, deaths); !health.ok())
        return RunOutcome{GetExitCode(health.code()), health.message()};
    }
  }

  // A node that is only suspect must not cost the whole run its host.
  Result<SpaceStatus> FetchStatus() {
    Result<SpaceStatus> status = SpaceStatus();
    std::optional<TimePoint> deadline;
    PollUntil(
        [&] {
          status = admin_.Call(session::StatusRequest{settings_.failure_timeout});
          if (!status.ok()) return call_.is_interrupted();
          if (!deadline)
            deadline = Clock::now() + kSuspectTimeoutFactor * settings_.failure_timeout;
          return std::ranges::none_of(status->nodes, IsUndecided) || Clock::now() >= *deadline ||
                 PollUntil(call_.is_interrupted, settings_.GetSuspicionTimeout());
        },
        call_.timeout);
    return status;
  }

  // These two checks succeed while the space does not answer: that is no reason to end the stage.
  Status CheckRunIsCurrent(Duration timeout) {
    const Result<RunStatus> run = ReadCurrentRun(timeout);
    if (!run.ok()) return {};
    if (run->id == run_) {
      next_run_ = run->next_id;
      return {};
    }
    if (run->id != 0) Report(fmt::format("is superseded by run {}", run->id));
    return {ErrorCode::kFenced, "the run is superseded"};
  }

  // Fails if the host of a TCP writer is silent, or if a client was on the host of a node that has
  // died. A name that has not been put yet can be on any host.
  Status CheckWriters(const StageProcess& process, DeathFilter& deaths) {
    if (deaths.HasSilentNodes()) {
      const auto status = admin_.Call(session::StatusRequest{settings_.GetSuspicionTimeout()});
      if (status.ok()) deaths.ObserveStatus(status->nodes);
    }
    const Result<RunObservation> observation = Observe();
    if (!observation.ok()) return {};
    // A node that returns during the run may have another outage later.
    const auto may_have_returned = [&](const std::string& name) {
      return std::ranges::count(observation->dead_node_names, name) == 0;
    };
    if (std::ranges::any_of(absent_names_, may_have_returned))
      ObserveAbsentNodes(admin_.Call(session::StatusRequest{settings_.GetSuspicionTimeout()}));
    std::vector<SilentWriter> writers = observation->silent_writers;
    std::erase_if(writers, [this](const SilentWriter& writer) { return writer.run != run_; });
    silent_hosts_ = FindUnreachableHosts(writers, kHostProbeTimeout);
    if (!silent_hosts_.empty()) {
      return MakeError(ErrorCode::kUnavailable, "the writers on {} no longer answer their nodes",
                       SummarizeList(silent_hosts_));
    }
    const std::vector<std::string> dead_names =
        deaths.SelectNewDeaths(observation->dead_node_names);
    if (dead_names.empty()) return {};
    for (const std::string& name : dead_names) {
      if (process.HasClientOnNode(name))
        return MakeError(ErrorCode::kUnavailable, "{} died, and its host had a client of the run",
                         name);
    }
    const Result<uint64_t> writer_count = admin_.Call(
        session::CountLiveWritersRequest{options_.stream, run_, settings_.failure_timeout});
    if (!writer_count.ok()) return {};
    if (*writer_count < name_count_) {
      return MakeError(ErrorCode::kUnavailable,
                       "{} died, and the other hosts write only {} of the {} names",
                       SummarizeList(dead_names), *writer_count, name_count_);
    }
    deaths.IgnoreDeaths(dead_names);
    return {};
  }

  void Report(std::string_view event) const {
    PrintError(fmt::format("run {} of stream {:?} {}", run_, options_.stream, event));
  }

  const SpaceDirectory& space_;
  const SpaceSettings& settings_ = space_.settings();
  Client& client_;
  const StageOptions& options_;
  const CallOptions& call_;
  AdminSession admin_ = MakeSupervisionSession(space_);
  HeartbeatSender heartbeats_{space_, options_.stream};
  const ExitRecord exit_record_{space_, options_.stream};
  RunId run_ = 0;  // The newest that this process knows.
  RunId next_run_ = 1;
  RunId announced_run_ = 0;  // Of the heartbeats.
  uint64_t name_count_ = 0;  // Of `run_`, if this process has begun it.
  AttemptCounter attempts_{options_.attempt_limit, kOutageTimeoutFactor* settings_.failure_timeout};
  std::set<std::string> absent_names_;
  std::vector<std::string> silent_hosts_;  // They have ended the run, and the next one avoids them.
};

}  // namespace

Result<int> SuperviseStage(const SpaceDirectory& space, Client& client, const StageOptions& options,
                           const CallOptions& call) {
  return RunSupervisor(space, client, options, call).SuperviseStage();
}

}  // namespace rostrum
