#include "bench/campaign/campaign_driver.h"

#include <algorithm>
#include <random>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/host.h"
#include "base/units.h"
#include "bench/campaign/campaign_report.h"
#include "bench/campaign/network_conditions.h"
#include "bench/campaign/plain_tcp_ranks.h"
#include "bench/campaign/slow_part.h"
#include "bench/fault_injector.h"
#include "bench/host_sampler.h"
#include "bench/periodic_thread.h"
#include "bench/run_summary.h"
#include "console/interrupt.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;

// Every rank reads it before it passes.
WallTime ChooseStartTime(uint32_t rank_count) { return GetWallTime() + 250ms + rank_count * 1ms; }

// Starts and supervises the ranks of one host.
class CampaignDriver {
 public:
  CampaignDriver(const CampaignOptions& options, BenchSpace& space, const Client& client,
                 HistoryWriter& history, HistoryReader& reader)
      : options_(options),
        config_(options.config),
        space_(space),
        client_(client),
        history_(history),
        reader_(reader),
        recording_client_(CreateBackend(client, options.shared_directory, 0), history),
        barrier_(client, config_.GetStream("barrier"), call_) {}

  Status Run();

 private:
  Status CreateStreams();
  Status ListLocalNodes();
  Status ShapeNetwork(uint64_t draw_index) const;
  // `process_role` runs beside, or as, each selected rank of `role`.
  Status SpawnRanks(const std::string& role, const std::string& process_role, RankSpec spec);
  RankSpec MakeRankSpec(std::string barrier_stream) const;
  Status MeasureLimit(uint32_t attempt);
  Status WaitForExits();
  bool IsCoordinator() const {
    return options_.role.empty() || (options_.role == kSimulationRole && options_.first_rank == 0);
  }
  std::string ChooseNode(const std::string& role, uint32_t index) const;
  Status CoordinateRun();
  Status RunFault();
  Status InjectSlowPart(const SpaceStatus& status, WallTime due_time);
  Status WaitForTransfers(const RunSummary& summary, WallTime due_time);
  Status WaitForCommit(const RunSummary& summary, const std::string& consumer_node,
                       WallTime due_time);
  const NodeContact& ChooseVictim(const RunSummary& summary,
                                  const std::string& controller_leader) const;
  Status CallAfterRun() const;
  Status DeleteStreams();

  // These fail if a rank fails, the user interrupts, or the run makes no progress.
  Status WaitUntil(const std::function<Result<bool>()>& condition);
  Status WaitUntilTime(WallTime time);
  Status WaitForArrivals(Barrier& barrier, const std::string& phase, const std::string& prefix,
                         uint64_t count);
  Status CheckHealth();
  Status ReportProgress();

  const CampaignOptions& options_;
  const CampaignConfig& config_;
  const CallOptions call_{kDefaultTimeout, IsInterrupted};
  BenchSpace& space_;
  Client client_;
  HistoryWriter& history_;
  HistoryReader& reader_;
  RecordingClient recording_client_;
  Barrier barrier_;
  std::vector<NodeContact> nodes_;  // This host's nodes, in the order of placement.
  RankProcesses ranks_{[this](const RankSpec& rank, std::vector<std::string>& arguments) {
    if (space_.network() != nullptr)
      space_.network()->WrapCommand(GetNodeIndex(rank.node), arguments);
  }};
  SlowPart slow_part_;
  std::unique_ptr<StatusSampler> sampler_;

  WallTime start_time_ = GetWallTime();
  WallTime next_report_time_ = start_time_ + 5s;
  WallTime last_progress_time_ = start_time_;
  uint64_t completed_call_count_ = 0;
};

Status CampaignDriver::Run() {
  if (options_.before_run) ROSTRUM_RETURN_IF_ERROR(options_.before_run(space_));
  if (IsCoordinator()) ROSTRUM_RETURN_IF_ERROR(CreateStreams());
  // A status request reaches every node, so one from each host would cost the square of their
  // number.
  if (options_.node.empty() && (options_.rank_count > 1 || config_.measure_limit))
    ROSTRUM_RETURN_IF_ERROR(ListLocalNodes());
  ROSTRUM_RETURN_IF_ERROR(ShapeNetwork(0));
  if (config_.measure_limit) ROSTRUM_RETURN_IF_ERROR(MeasureLimit(0));
  {
    const std::jthread host_sampler = StartHostSampler(history_);
    for (const char* role : {kAnalysisRole, kTrainingRole, kSimulationRole})
      ROSTRUM_RETURN_IF_ERROR(SpawnRanks(role, role, MakeRankSpec(config_.GetStream("barrier"))));
    if (IsCoordinator()) ROSTRUM_RETURN_IF_ERROR(CoordinateRun());
    ROSTRUM_RETURN_IF_ERROR(WaitForExits());
  }
  sampler_.reset();
  if (config_.measure_limit && !config_.HasFault()) ROSTRUM_RETURN_IF_ERROR(MeasureLimit(1));
  if (options_.after_run) ROSTRUM_RETURN_IF_ERROR(CallAfterRun());
  return IsCoordinator() && space_.local_space() == nullptr ? DeleteStreams() : Status();
}

Status CampaignDriver::CreateStreams() {
  if (client_.Stat(config_.GetStream("barrier") + "/start", {}, call_).ok()) {
    return MakeError(ErrorCode::kAlreadyExists, "--run-id {:?} has been used in this space",
                     config_.run_id);
  }
  const Durability durability =
      config_.durability == "disk" ? Durability::kDisk : Durability::kMemory;
  const std::map<std::string, StreamOptions> streams = {
      {"snapshot", {.until_consumed = {kAnalysisRole}, .durability = durability}},
      {"reduced", {.until_consumed = {kTrainingRole}, .durability = durability}},
      {"model", {.keep_last = 1, .durability = durability}}};
  for (const auto& [kind, options] : streams) {
    ROSTRUM_RETURN_IF_ERROR(
        recording_client_.CreateStream(config_.GetStream(kind), options, call_));
  }
  return {};
}

Status CampaignDriver::ListLocalNodes() {
  const Result<SpaceStatus> status = space_.FetchStatus();
  ROSTRUM_RETURN_IF_ERROR(status);
  nodes_ = ListUpNodes(*status);
  const std::string host = GetHostName();
  std::erase_if(nodes_, [&](const NodeContact& node) { return node.host != host; });
  // Shard leaders get the first analysis ranks, so that one fault can hit both.
  if (!config_.IsPaired()) {
    std::ranges::stable_sort(
        nodes_, {}, [&](const NodeContact& node) { return !LeadsShard(*status, node.name); });
  }
  return {};
}

Status CampaignDriver::ShapeNetwork(uint64_t draw_index) const {
  if (space_.network() == nullptr) return {};
  RankHosts hosts;
  for (uint32_t index = 0; index < config_.simulation_ranks; ++index)
    hosts.producers.push_back(GetNodeIndex(ChooseNode(kSimulationRole, index)));
  for (uint32_t index = 0; index < config_.analysis_ranks; ++index)
    hosts.consumers.push_back(GetNodeIndex(ChooseNode(kAnalysisRole, index)));
  return ApplyNetworkConditions(config_.network, draw_index, hosts, *space_.network());
}

RankSpec CampaignDriver::MakeRankSpec(std::string barrier_stream) const {
  RankSpec spec{space_.path(), space_.history_directory(), std::move(barrier_stream), config_};
  spec.shared_directory = options_.shared_directory;
  return spec;
}

Status CampaignDriver::SpawnRanks(const std::string& role, const std::string& process_role,
                                  RankSpec spec) {
  if (!options_.role.empty() && options_.role != role) return {};
  spec.role = process_role;
  for (spec.index = options_.first_rank; spec.index < config_.GetRankCount(role) &&
                                         spec.index - options_.first_rank < options_.rank_count;
       ++spec.index) {
    spec.node = ChooseNode(role, spec.index);
    ROSTRUM_RETURN_IF_ERROR(ranks_.SpawnRank(spec));
  }
  return {};
}

Status CampaignDriver::MeasureLimit(uint32_t attempt) {
  RankSpec spec = MakeRankSpec(fmt::format("{}/limit{}", config_.GetStream("barrier"), attempt));
  spec.attempt = attempt;
  ROSTRUM_RETURN_IF_ERROR(SpawnRanks(kAnalysisRole, kTcpReceiverRole, spec));
  ROSTRUM_RETURN_IF_ERROR(SpawnRanks(kSimulationRole, kTcpSenderRole, spec));
  if (IsCoordinator()) {
    Barrier barrier(client_, spec.barrier_stream, call_);
    const uint32_t sender_count = config_.simulation_ranks;
    ROSTRUM_RETURN_IF_ERROR(WaitForArrivals(barrier, kReadyPhase, "", sender_count));
    ROSTRUM_RETURN_IF_ERROR(barrier.PublishStartTime(ChooseStartTime(sender_count)));
    ROSTRUM_RETURN_IF_ERROR(WaitForArrivals(barrier, kDonePhase, "", sender_count));
    ROSTRUM_RETURN_IF_ERROR(barrier.PublishValue(kTcpEndKey, true));
    ROSTRUM_RETURN_IF_ERROR(
        WaitForArrivals(barrier, kDonePhase, "", sender_count + config_.analysis_ranks));
  }
  return WaitForExits();
}

Status CampaignDriver::WaitForExits() {
  return WaitUntil([&]() -> Result<bool> {
    const Result<size_t> running_count = ranks_.CountRunningRanks();
    ROSTRUM_RETURN_IF_ERROR(running_count);
    return *running_count == 0;
  });
}

std::string CampaignDriver::ChooseNode(const std::string& role, uint32_t index) const {
  if (!options_.node.empty() || nodes_.empty()) return options_.node;
  size_t position = index;
  if (config_.IsPaired()) {
    position = 2 * position + (role == kAnalysisRole ? 1 : 0);
  } else if (role != kAnalysisRole) {
    position += config_.analysis_ranks + (role == kTrainingRole ? config_.simulation_ranks : 0);
  }
  return nodes_[position % nodes_.size()].name;
}

Status CampaignDriver::CoordinateRun() {
  const uint32_t rank_count = config_.GetTotalRankCount();
  ROSTRUM_RETURN_IF_ERROR(WaitForArrivals(barrier_, kReadyPhase, "", rank_count));
  sampler_ = std::make_unique<StatusSampler>(space_, history_);
  start_time_ = ChooseStartTime(rank_count);
  next_report_time_ = start_time_ + config_.period * 9 / 10;
  ROSTRUM_RETURN_IF_ERROR(barrier_.PublishStartTime(start_time_));
  Status drift_status;
  std::jthread drift;
  if (config_.network.drift > Duration::zero()) {
    drift = StartPeriodicThread(kPollInterval, [&, applied_index = uint64_t{0}]() mutable {
      const uint64_t index =
          config_.network.GetDrawIndex(std::max(GetWallTime() - start_time_, 0ns));
      if (std::exchange(applied_index, index) != index && drift_status.ok())
        drift_status = ShapeNetwork(index);
    });
  }
  if (config_.HasFault()) ROSTRUM_RETURN_IF_ERROR(RunFault());
  ROSTRUM_RETURN_IF_ERROR(WaitUntilTime(start_time_ + config_.GetPeriodOffset(config_.periods)));
  ROSTRUM_RETURN_IF_ERROR(
      WaitForArrivals(barrier_, kDonePhase, kSimulationRole, config_.simulation_ranks));
  ROSTRUM_RETURN_IF_ERROR(recording_client_.CloseStream(config_.GetStream("snapshot"), call_));
  ROSTRUM_RETURN_IF_ERROR(
      WaitForArrivals(barrier_, kDonePhase, "", rank_count - slow_part_.failed_rank_count()));
  drift = {};
  ROSTRUM_RETURN_IF_ERROR(drift_status);
  return WaitUntil([&] { return !sampler_->IsAwaitingRepair(); });
}

Status CampaignDriver::RunFault() {
  const WallTime due_time = start_time_ + config_.GetPeriodOffset(config_.fault_period);
  ROSTRUM_RETURN_IF_ERROR(WaitUntilTime(due_time - config_.period / 4));
  ROSTRUM_RETURN_IF_ERROR(reader_.ReadNewRecords());
  const RunSummary summary = SummarizeRun(reader_.records());
  const Result<SpaceStatus> status = space_.FetchStatus();
  ROSTRUM_RETURN_IF_ERROR(status);
  if (config_.HasSlowPart()) return InjectSlowPart(*status, due_time);
  const NodeContact& victim = ChooseVictim(summary, status->controller.leader);
  FaultInjector injector(config_.fault, nodes_, victim);
  ROSTRUM_RETURN_IF_ERROR(config_.fault_phase == "delivery"
                              ? WaitForCommit(summary, victim.name, due_time)
                              : WaitForTransfers(summary, due_time));
  ROSTRUM_RETURN_IF_ERROR(injector.InjectFault(*space_.local_space(), ranks_, *sampler_, history_));
  ROSTRUM_RETURN_IF_ERROR(WaitUntilTime(GetWallTime() + config_.resume_delay));
  return injector.ResumeRanks(ranks_);
}

Status CampaignDriver::InjectSlowPart(const SpaceStatus& status, WallTime due_time) {
  const std::string victim = ChooseNode(kAnalysisRole, 0);
  const auto other_shard = std::ranges::find_if(status.shards, [&](const RaftGroupSummary& shard) {
    return !shard.leader.empty() && shard.leader != victim;
  });
  if (other_shard == status.shards.end())
    return MakeError(ErrorCode::kInvalidArgument, "--fault {} needs a shard leader besides {:?}",
                     config_.fault, victim);
  sampler_->OnNodesFailed({}, other_shard->leader);
  ROSTRUM_RETURN_IF_ERROR(WaitUntilTime(due_time));
  return slow_part_.Inject(config_, victim, other_shard->leader, space_, ranks_, history_);
}

Status CampaignDriver::WaitForTransfers(const RunSummary& summary, WallTime due_time) {
  // Halfway through the fastest put so far, the transfers of the burst are all in progress.
  Duration put_time = config_.period;
  for (const auto& [key, step] : summary.steps) {
    if (step.is_acknowledged && GetStreamName(key.first) == config_.GetStream("snapshot")) {
      put_time = std::min(put_time, step.blocking_time);
    }
  }
  return WaitUntilTime(due_time + put_time / 2);
}

// Waits for the next version of the name that `consumer_node` received last.
Status CampaignDriver::WaitForCommit(const RunSummary& summary, const std::string& consumer_node,
                                     WallTime due_time) {
  std::pair<WallTime, std::string> last_delivery;
  for (const auto& [key, step] : summary.steps) {
    if (step.delivery_time && GetStreamName(key.first) == config_.GetStream("snapshot") &&
        summary.process_nodes.at(step.consumer) == consumer_node) {
      last_delivery = std::max(last_delivery, {*step.delivery_time, key.first});
    }
  }
  const std::string& name = last_delivery.second;
  if (name.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--fault-phase delivery needs a consumer on node {:?}", consumer_node);
  }
  ROSTRUM_RETURN_IF_ERROR(WaitUntilTime(due_time));
  const uint32_t rank = std::stoul(name.substr(name.find('/') + 1));
  const int64_t step = (config_.fault_period - 1) * config_.GetStepsPerPeriod(rank) + 1;
  while (true) {
    const Result<VersionInfo> next = client_.Stat(name, {.step = step}, call_);
    if (next.code() == ErrorCode::kRetired) return {};
    if (next.code() != ErrorCode::kNotFound) return next.status();
    ROSTRUM_RETURN_IF_ERROR(CheckHealth());
  }
}

// The worst case is a node that consumes snapshots, leads a shard and also produces snapshots.
const NodeContact& CampaignDriver::ChooseVictim(const RunSummary& summary,
                                                const std::string& controller_leader) const {
  std::map<std::string, WallTime> last_consumed_times;
  std::set<std::string> producer_nodes;
  for (const auto& [key, step] : summary.steps) {
    if (!step.delivery_time || GetStreamName(key.first) != config_.GetStream("snapshot")) continue;
    WallTime& time = last_consumed_times[summary.process_nodes.at(step.consumer)];
    time = std::max(time, step.due_time);
    producer_nodes.insert(summary.process_nodes.at(step.producer));
  }
  const WallTime previous_burst = start_time_ + config_.GetPeriodOffset(config_.fault_period - 1);
  const std::vector<std::string> leaders = sampler_->GetLatestSample().shard_leaders;
  return *std::ranges::max_element(nodes_, {}, [&](const NodeContact& node) {
    return std::tuple(config_.fault_leader == "controller" && node.name == controller_leader,
                      last_consumed_times[node.name] >= previous_burst,
                      std::ranges::count(leaders, node.name) > 0,
                      producer_nodes.contains(node.name));
  });
}

Status CampaignDriver::CallAfterRun() const {
  const Result<SpaceStatus> status = space_.FetchStatus();
  ROSTRUM_RETURN_IF_ERROR(status);
  std::vector<NodeContact> nodes = ListUpNodes(*status);
  if (config_.HasSlowPart()) {
    const std::string slow_node = ChooseNode(kAnalysisRole, 0);
    std::erase_if(nodes, [&](const NodeContact& node) { return node.name == slow_node; });
  }
  return options_.after_run(space_, nodes);
}

Status CampaignDriver::DeleteStreams() {
  for (const char* kind : {"snapshot", "reduced", "model", "barrier"}) {
    ROSTRUM_RETURN_IF_ERROR(client_.DeleteStream(config_.GetStream(kind), call_));
  }
  return {};
}

Status CampaignDriver::WaitUntil(const std::function<Result<bool>()>& condition) {
  while (true) {
    ROSTRUM_RETURN_IF_ERROR(CheckHealth());
    const Result<bool> is_met = condition();
    if (!is_met.ok() || *is_met) return is_met.status();
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status CampaignDriver::WaitUntilTime(WallTime time) {
  ROSTRUM_RETURN_IF_ERROR(WaitUntil([&] { return GetWallTime() + 2 * kPollInterval >= time; }));
  SleepUntil(time);
  return {};
}

Status CampaignDriver::WaitForArrivals(Barrier& barrier, const std::string& phase,
                                       const std::string& prefix, uint64_t count) {
  return WaitUntil([&]() -> Result<bool> {
    const Result<uint64_t> arrival_count = barrier.CountArrivals(phase, prefix);
    ROSTRUM_RETURN_IF_ERROR(arrival_count);
    return *arrival_count >= count;
  });
}

Status CampaignDriver::CheckHealth() {
  if (IsInterrupted()) return {ErrorCode::kCancelled, "interrupted"};
  ROSTRUM_RETURN_IF_ERROR(ranks_.CountRunningRanks());
  const WallTime now = GetWallTime();
  if (now < next_report_time_) return {};
  // A whole number of periods keeps the reading of the history away from the bursts.
  const Duration period = std::max<Duration>(config_.period, 1ms);
  next_report_time_ += period * ((now - next_report_time_ + 800ms) / period + 1);
  ROSTRUM_RETURN_IF_ERROR(ReportProgress());
  const Duration stall = config_.stall == "none" ? Duration::zero() : config_.stall_duration;
  if (now - last_progress_time_ - config_.period - stall < options_.progress_timeout) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "no put or acknowledgement within --progress-timeout {}",
                   FormatDuration(options_.progress_timeout));
}

Status CampaignDriver::ReportProgress() {
  ROSTRUM_RETURN_IF_ERROR(reader_.ReadNewRecords());
  const std::string snapshot_stream = config_.GetStream("snapshot");
  uint64_t call_count = 0;
  std::map<std::string, uint64_t> snapshot_counts;
  for (const HistoryRecord& record : reader_.records()) {
    if (!record.IsCommitted() || (record.operation != "put" && record.operation != "ack")) continue;
    ++call_count;
    if (GetStreamName(record.name) == snapshot_stream) ++snapshot_counts[record.operation];
  }
  const WallTime now = GetWallTime();
  if (std::exchange(completed_call_count_, call_count) != call_count) last_progress_time_ = now;
  if (!sampler_) return {};
  const StatusSample sample = sampler_->GetLatestSample();
  const bool is_stalled =
      config_.stall != "none" && config_.GetRemainingStall(config_.stall, now - start_time_) > 0s;
  fmt::print(
      stderr, "{:6.1f} s  snapshots put {}, consumed {}  RAM {}  disk {}  under-protected {}{}\n",
      ToSeconds(now - start_time_), snapshot_counts["put"], snapshot_counts["ack"],
      FormatSize(sample.ram_used_bytes), FormatSize(sample.disk_used_bytes),
      sample.under_protected_count, is_stalled ? "  (" + config_.stall + " is stalled)" : "");
  return {};
}

// Capacity for three bursts on the busiest node, so that prompt consumers cause no spill.
uint64_t ChooseRamBytes(const CampaignConfig& config, uint32_t node_count) {
  const uint64_t produced_count = DivideRoundingUp(config.simulation_ranks, node_count);
  const uint64_t consumed_count = DivideRoundingUp(config.analysis_ranks, node_count) *
                                  DivideRoundingUp(config.simulation_ranks, config.analysis_ranks);
  const bool shares_nodes = config.simulation_ranks + config.analysis_ranks > node_count;
  const uint64_t snapshot_count =
      shares_nodes ? produced_count + consumed_count : std::max(produced_count, consumed_count);
  const uint64_t burst_bytes =
      snapshot_count * (config.snapshot_size + config.reduced_size) + config.model_size;
  // A saturated producer runs several objects ahead of its consumer's acknowledgements.
  if (config.IsSaturated()) return std::max(6 * burst_bytes, 512 * kMiB);
  return std::max(3 * burst_bytes, 16 * kMiB);
}

Status CompleteOptions(CampaignOptions& options) {
  CampaignConfig& config = options.config;
  if (config.run_id.empty()) config.run_id = fmt::format("{:08x}", std::random_device()());
  if (config.fault_period == 0) config.fault_period = std::max(config.periods / 2, 2U);
  LocalSpaceOptions& local = options.space.local;
  if (local.ram_bytes == 0) local.ram_bytes = ChooseRamBytes(config, local.node_count);
  options.space.link_rate = config.network.link_rate;
  if ((config.HasFault() || options.space.link_rate > 0) && !options.space.space_path.empty()) {
    return {ErrorCode::kInvalidArgument,
            "--fault and --link-rate need a local space, so they exclude --space"};
  }
  if (!options.role.empty() && options.first_rank >= config.GetRankCount(options.role)) {
    return MakeError(ErrorCode::kInvalidArgument, "--first-rank {} must be below the {} {} ranks",
                     options.first_rank, config.GetRankCount(options.role), options.role);
  }
  if (SharedDirectoryOptions& directory = options.shared_directory; !directory.path.empty()) {
    if (directory.bandwidth == 0)
      return {ErrorCode::kInvalidArgument, "--shared-bandwidth must not be 0"};
    directory.path += fmt::format("/campaign-{:08x}", std::random_device()());
    directory.group_size = config.analysis_ranks;
  }
  return config.Validate();
}

Status DriveRanks(const CampaignOptions& options, BenchSpace& space, HistoryWriter& history,
                  HistoryReader& reader) {
  const Result<Client> client =
      Client::Connect({space.path(), options.node}, {kDefaultTimeout, IsInterrupted});
  ROSTRUM_RETURN_IF_ERROR(client);
  return CampaignDriver(options, space, *client, history, reader).Run();
}

}  // namespace

Status RunCampaign(CampaignOptions options, const ReportExtension& extend_report) {
  ROSTRUM_RETURN_IF_ERROR(CompleteOptions(options));
  InstallInterruptHandler();
  const auto space = BenchSpace::Start(options.space);
  ROSTRUM_RETURN_IF_ERROR(space);
  const auto history = HistoryWriter::Create(
      (*space)->history_directory(),
      options.role.empty() ? "driver"
                           : fmt::format("driver-{}-{}", options.role, options.first_rank));
  ROSTRUM_RETURN_IF_ERROR(history);
  (*history)->RecordNote(
      {.operation = "configure", .version = kHistoryFormatVersion, .details = options.config});

  HistoryReader reader({(*space)->history_directory()});
  Status status = DriveRanks(options, **space, **history, reader);
  if (!options.shared_directory.path.empty()) {
    ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(options.shared_directory.path));
  }
  if (IsInterrupted()) return {ErrorCode::kCancelled, "interrupted"};
  if (options.role.empty()) {
    const Status report_status = PrintCampaignReport(reader, options.print_json, extend_report);
    if (status.ok()) status = report_status;
  }
  if (!status.ok()) (*space)->KeepDiagnostics();
  return status;
}

}  // namespace rostrum
