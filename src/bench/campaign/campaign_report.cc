#include "bench/campaign/campaign_report.h"

#include "base/clock.h"
#include "base/errors.h"
#include "bench/campaign/campaign_config.h"
#include "bench/campaign/phase_report.h"
#include "bench/campaign/plain_tcp_ranks.h"
#include "bench/run_summary.h"
#include "bench/statistics.h"

namespace rostrum {
namespace {

constexpr Duration kFailureWindow = std::chrono::seconds(30);

// The snapshots that were due in one part of the run.
struct Window {
  std::vector<double> handoff_seconds;
  std::vector<double> blocking_seconds;
};

struct SnapshotFigures {
  Window warmup;
  Window steady;
  Window stall;
  Window failure;
  uint64_t acknowledged_count = 0;
  uint64_t refused_count = 0;
  uint64_t excluded_count = 0;
  uint64_t same_node_count = 0;
  // Over the delivered snapshots after the warm-up.
  uint64_t measured_count = 0;
  uint64_t measured_bytes = 0;
  WallTime first_due_time = WallTime::max();
  WallTime last_delivery_time{};
};

Result<CampaignConfig> FindConfig(const std::vector<HistoryRecord>& records) {
  std::optional<nlohmann::json> config;
  for (const HistoryRecord& record : records) {
    if (record.operation != "configure") continue;
    if (record.version != kHistoryFormatVersion) {
      return MakeError(ErrorCode::kInvalidArgument, "the history has format version {}, not {}",
                       record.version, kHistoryFormatVersion);
    }
    if (config && *config != record.details) {
      return MakeError(ErrorCode::kInvalidArgument, "the histories have different options: {}",
                       nlohmann::json::diff(*config, record.details).dump());
    }
    config = record.details;
  }
  if (!config) return Status(ErrorCode::kInvalidArgument, "the history has no configure record");
  return config->get<CampaignConfig>();
}

// True for a put that was due before its failed rank had resumed, or that its producer's own faulty
// link had to carry.
bool IsExcluded(const CampaignConfig& config, const RunSummary& summary, const StepOutcome& step) {
  if (summary.fault && config.ImpairsLink() && step.acknowledgement_time > summary.fault->time &&
      summary.process_nodes.at(step.producer) == summary.fault->nodes.front()) {
    return true;
  }
  const auto start_time = summary.process_start_times.find(step.producer);
  return summary.fault && start_time != summary.process_start_times.end() &&
         start_time->second > summary.fault->time && step.due_time < start_time->second;
}

Window& ChooseWindow(const CampaignConfig& config, const RunSummary& summary, uint32_t rank,
                     int64_t step, WallTime due_time, SnapshotFigures& figures) {
  if (step <= config.warmup_periods * config.GetStepsPerPeriod(rank)) return figures.warmup;
  // A stalled analysis stage delays its hand-offs by design, whether or not a node fails. The stall
  // window includes the burst that is due as the stall ends.
  const Duration stall_elapsed =
      config.GetDueOffset(rank, step) - config.GetPeriodOffset(config.stall_period);
  const bool is_stalled = config.stall != "none" && stall_elapsed >= Duration::zero() &&
                          stall_elapsed < config.stall_duration + config.period;
  if (is_stalled && config.stall == kAnalysisRole) return figures.stall;
  if (summary.fault && due_time >= summary.fault->time - config.period &&
      (due_time <= summary.fault->time + kFailureWindow || config.HasSlowPart())) {
    return figures.failure;
  }
  return is_stalled ? figures.stall : figures.steady;
}

bool IsOnSameNode(const RunSummary& summary, const StepOutcome& step) {
  const std::string& node = summary.process_nodes.at(step.producer);
  return !node.empty() && node == summary.process_nodes.at(step.consumer);
}

void AddSnapshot(const CampaignConfig& config, const RunSummary& summary, const StepOutcome& step,
                 Window& window, SnapshotFigures& figures) {
  if (step.is_acknowledged) ++figures.acknowledged_count;
  if (step.was_refused) ++figures.refused_count;
  if (step.delivery_time && IsOnSameNode(summary, step)) ++figures.same_node_count;
  if (step.delivery_time && &window != &figures.warmup) {
    ++figures.measured_count;
    figures.measured_bytes += step.size;
    figures.first_due_time = std::min(figures.first_due_time, step.due_time);
    figures.last_delivery_time = std::max(figures.last_delivery_time, *step.delivery_time);
  }
  if (IsExcluded(config, summary, step)) {
    ++figures.excluded_count;
    return;
  }
  window.blocking_seconds.push_back(step.is_acknowledged ? ToSeconds(step.blocking_time)
                                                         : kInfiniteSeconds);
  window.handoff_seconds.push_back(step.delivery_time && !step.was_refused
                                       ? ToSeconds(*step.delivery_time - step.due_time)
                                       : kInfiniteSeconds);
}

SnapshotFigures ComputeSnapshotFigures(const CampaignConfig& config, const RunSummary& summary) {
  SnapshotFigures figures;
  for (uint32_t rank = 0; rank < config.simulation_ranks; ++rank) {
    const std::string name = config.GetName("snapshot", rank);
    for (int64_t step = 1; step <= config.GetStepCount(rank); ++step) {
      const auto entry = summary.steps.find({name, step});
      const StepOutcome outcome = entry == summary.steps.end() ? StepOutcome() : entry->second;
      Window& window = ChooseWindow(config, summary, rank, step, outcome.due_time, figures);
      AddSnapshot(config, summary, outcome, window, figures);
    }
  }
  return figures;
}

// Counts from the configuration, so a step that was never put is undelivered too.
uint64_t CountUndelivered(const CampaignConfig& config, const RunSummary& summary,
                          std::string_view kind) {
  uint64_t undelivered_count = 0;
  for (uint32_t rank = 0; rank < config.simulation_ranks; ++rank) {
    const std::string name = config.GetName(kind, rank);
    for (int64_t step = 1; step <= config.GetStepCount(rank); ++step) {
      const auto entry = summary.steps.find({name, step});
      if (entry == summary.steps.end() || !entry->second.delivery_time) ++undelivered_count;
    }
  }
  return undelivered_count;
}

void ReportFailure(const CampaignConfig& config, const RunSummary& summary,
                   const FaultDetails& fault, const SnapshotFigures& figures, Report& report) {
  const auto worst = ComputePercentile(figures.failure.handoff_seconds, 100);
  const auto steady_worst = ComputePercentile(figures.steady.handoff_seconds, 100);
  report.AddSeconds("worst_failure_handoff_seconds", "Worst hand-off through the failure", worst);
  report.AddNumber("failure_penalty_seconds", "  seconds above the steady-state worst",
                   worst && steady_worst ? std::optional(*worst - *steady_worst) : std::nullopt);
  report.AddDistribution("failure_handoff_seconds", "Hand-off, failure window",
                         figures.failure.handoff_seconds);
  report.AddDistribution("failure_blocking_seconds", "Producer blocking, failure window",
                         figures.failure.blocking_seconds);
  report.AddCount("excluded_put_count", "Puts of the faulty nodes left out",
                  figures.excluded_count);
  report.AddSeconds("diagnosis_seconds", "Time until status names the node",
                    summary.diagnosis_time ? ToSeconds(*summary.diagnosis_time) : kInfiniteSeconds);
  if (config.HasSlowPart()) return;
  report.AddSeconds("protection_restored_seconds", "Time to restore protection",
                    summary.repair_time ? ToSeconds(*summary.repair_time) : kInfiniteSeconds);
  report.AddCount("failed_node_count", "Failed nodes", fault.nodes.size());
  report.AddCount("failed_shard_leader_count", "Shards that they led", fault.led_shard_count);
  report.AddCount("failed_rank_count", "Ranks that they hosted", fault.processes.size());
}

void ReportThroughput(const CampaignConfig& config, const SnapshotFigures& figures,
                      Report& report) {
  if (figures.measured_count == 0) return;
  const double seconds =
      ToSeconds(std::max<Duration>(figures.last_delivery_time - figures.first_due_time,
                                   config.period * (config.periods - config.warmup_periods)));
  report.AddNumber("throughput_gb_per_second", "Snapshot GB per second",
                   static_cast<double>(figures.measured_bytes) / 1e9 / seconds);
  report.AddNumber("handoffs_per_second", "Hand-offs per second",
                   static_cast<double>(figures.measured_count) / seconds);
}

}  // namespace

Result<Report> BuildCampaignReport(const std::vector<HistoryRecord>& records) {
  const Result<CampaignConfig> config = FindConfig(records);
  ROSTRUM_RETURN_IF_ERROR(config);
  const RunSummary summary = SummarizeRun(records);
  const SnapshotFigures figures = ComputeSnapshotFigures(*config, summary);

  Report report(config->benchmark, *config);
  if (!config->IsPaired() && !config->IsSaturated())
    ReportPhases(*config, records, summary, report);
  if (summary.fault) ReportFailure(*config, summary, *summary.fault, figures, report);
  const auto add_window = [&](const std::string& key, const std::string& label,
                              const Window& window) {
    report.AddDistribution(key + "_handoff_seconds", "Hand-off, " + label, window.handoff_seconds);
    report.AddDistribution(key + "_blocking_seconds", "Producer blocking, " + label,
                           window.blocking_seconds);
  };
  add_window("steady", "steady state", figures.steady);
  if (config->stall != "none") add_window("stall", "stall window", figures.stall);
  add_window("warmup", "warm-up", figures.warmup);
  ReportThroughput(*config, figures, report);
  ReportResourceUse(summary, report);
  report.AddCount("acknowledged_count", "Snapshots acknowledged", figures.acknowledged_count);
  report.AddCount("refused_count", "Snapshots refused at least once", figures.refused_count);
  report.AddCount("same_node_count", "Snapshots consumed on their own node",
                  figures.same_node_count);
  ReportIntegrity(
      summary,
      CountUndelivered(*config, summary, "snapshot") +
          (config->training_ranks > 0 ? CountUndelivered(*config, summary, "reduced") : 0),
      report);
  const size_t finished_count =
      std::ranges::count_if(summary.finished_ranks, [](const std::string& rank) {
        return !rank.starts_with(kTcpSenderRole) && !rank.starts_with(kTcpReceiverRole);
      });
  const bool replaces_ranks = !summary.fault || !config->HasSlowPart();
  const size_t expected_count =
      config->GetTotalRankCount() - (replaces_ranks ? 0 : summary.fault->processes.size());
  if (finished_count < expected_count)
    report.AddViolation(fmt::format("{} of {} ranks finished", finished_count, expected_count));
  return report;
}

Status PrintCampaignReport(HistoryReader& reader, bool as_json, const ReportExtension& extend) {
  ROSTRUM_RETURN_IF_ERROR(reader.ReadNewRecords());
  Result<Report> report = BuildCampaignReport(reader.records());
  ROSTRUM_RETURN_IF_ERROR(report);
  if (extend) extend(reader.records(), *report);
  return report->Print(as_json);
}

}  // namespace rostrum
