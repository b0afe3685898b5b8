#include "bench/campaign/phase_report.h"

#include <fmt/format.h>

#include <cmath>

#include "base/clock.h"
#include "bench/campaign/assignment_limit.h"
#include "bench/host_sampler.h"
#include "bench/statistics.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

using Json = nlohmann::ordered_json;

// The text shows an even selection of a longer run's bursts.
constexpr size_t kMaxPrintedBurstCount = 24;

// The parts of a hand-off.
constexpr std::array kHandoffPartNames = {"producer_busy", "put", "consumer_busy", "delivery"};
using HandoffParts = std::array<double, kHandoffPartNames.size()>;

struct Handoff {
  const StepOutcome* snapshot = nullptr;  // Null if it was never put.
  double acknowledged_seconds = kInfiniteSeconds;
  double delivered_seconds = kInfiniteSeconds;
  double reduced_seconds = kInfiniteSeconds;  // Until training holds the reduced object.
};

struct Burst {
  std::vector<Handoff> handoffs;  // By delivery time.
  std::span<const Handoff> GetHead() const { return std::span(handoffs).first(GetHeadCount()); }
  std::span<const Handoff> GetTail() const {
    return std::span(handoffs).last(std::max<size_t>(handoffs.size() - GetHeadCount(), 1));
  }
  size_t GetHeadCount() const { return DivideRoundingUp(handoffs.size() * 9, 10); }

  std::vector<double> ListSeconds(double Handoff::*field) const {
    std::vector<double> seconds;
    for (const Handoff& handoff : handoffs) seconds.push_back(handoff.*field);
    return seconds;
  }
};

Handoff FindHandoff(const CampaignConfig& config, const RunSummary& summary, uint32_t rank,
                    int64_t step) {
  const auto snapshot = summary.steps.find({config.GetName("snapshot", rank), step});
  if (snapshot == summary.steps.end()) return {};
  const auto get_seconds = [&](const std::optional<WallTime>& time) {
    return time ? ToSeconds(*time - snapshot->second.due_time) : kInfiniteSeconds;
  };
  const auto reduced = summary.steps.find({config.GetName("reduced", rank), step});
  return {
      &snapshot->second, get_seconds(snapshot->second.acknowledgement_time),
      get_seconds(snapshot->second.delivery_time),
      get_seconds(reduced == summary.steps.end() ? std::nullopt : reduced->second.delivery_time)};
}

std::vector<Burst> ListBursts(const CampaignConfig& config, const RunSummary& summary) {
  std::vector<Burst> bursts(config.periods);
  for (uint32_t rank = 0; rank < config.simulation_ranks; ++rank) {
    for (int64_t step = 1; step <= config.GetStepCount(rank); ++step) {
      bursts[(step - 1) / config.GetStepsPerPeriod(rank)].handoffs.push_back(
          FindHandoff(config, summary, rank, step));
    }
  }
  for (Burst& burst : bursts) std::ranges::sort(burst.handoffs, {}, &Handoff::delivered_seconds);
  return bursts;
}

Json SummarizeSeconds(const std::vector<double>& seconds) {
  Json summary = Json::object();
  for (const auto& [key, percent] : {std::pair("p50", 50), {"p90", 90}, {"p99", 99}, {"max", 100}})
    summary[key] = ConvertToJson(ComputePercentile(seconds, percent));
  return summary;
}

TableRow FormatQuantiles(const std::string& label, const Json& summary) {
  TableRow row = {label};
  for (const Json& seconds : summary)
    row.push_back(seconds.is_number() ? fmt::format("{:.3f}", seconds.get<double>()) : "never");
  return row;
}

// The consumer's node got no replica, so it fetched the snapshot after the commit.
bool NeedsSecondTransfer(const RunSummary& summary, const Handoff& handoff) {
  if (std::isinf(handoff.delivered_seconds) || handoff.snapshot->replica_nodes.empty())
    return false;
  const std::string& node = summary.process_nodes.at(handoff.snapshot->consumer);
  return !node.empty() && std::ranges::count(handoff.snapshot->replica_nodes, node) == 0;
}

HandoffParts SplitHandoff(const RunSummary& summary, const StepOutcome& step) {
  const WallTime end_time = step.delivery_time.value();
  const WallTime commit_time = std::min(step.acknowledgement_time.value_or(end_time), end_time);
  const WallTime call_time = std::min(std::max(step.call_time, step.due_time), commit_time);
  Duration poll_time{};
  const std::map<WallTime, WallTime>& polls = summary.poll_times.at(step.consumer);
  for (auto poll = polls.upper_bound(commit_time); poll != polls.upper_bound(end_time); ++poll)
    poll_time += poll->first - std::max(poll->second, commit_time);
  return {ToSeconds(call_time - step.due_time), ToSeconds(commit_time - call_time),
          ToSeconds(end_time - commit_time - poll_time), ToSeconds(poll_time)};
}

// Returns the mean parts of the delivered `handoffs`, and what they have in common.
Json DescribeHandoffs(const RunSummary& summary, const std::vector<Handoff>& handoffs) {
  HandoffParts sums{};
  double count = 0;
  double second_transfer_count = 0;
  std::map<std::string, std::map<std::string, double>> counts_by_role;
  for (const Handoff& handoff : handoffs) {
    if (std::isinf(handoff.delivered_seconds)) continue;
    std::ranges::transform(sums, SplitHandoff(summary, *handoff.snapshot), sums.begin(),
                           std::plus());
    ++count;
    second_transfer_count += NeedsSecondTransfer(summary, handoff) ? 1 : 0;
    ++counts_by_role["producer"][handoff.snapshot->producer];
    ++counts_by_role["consumer"][handoff.snapshot->consumer];
  }
  Json description = Json::object();
  if (count == 0) return description;
  for (size_t part = 0; part < sums.size(); ++part)
    description[fmt::format("{}_seconds", kHandoffPartNames[part])] = sums[part] / count;
  description["second_transfer_share"] = second_transfer_count / count;
  for (const auto& [role, counts] : counts_by_role) {
    const auto& [process, process_count] =
        *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
    description["commonest_" + role] = process;
    description["commonest_" + role + "_node"] = summary.process_nodes.at(process);
    description["commonest_" + role + "_share"] = process_count / count;
  }
  return description;
}

std::string FormatCell(const Json& value) {
  return value.is_number() ? fmt::format("{:.3f}", value.get<double>()) : value.get<std::string>();
}

void ReportCauses(const RunSummary& summary, const std::vector<Burst>& bursts, Report& report) {
  std::vector<Handoff> head;
  std::vector<Handoff> tail;
  for (const Burst& burst : bursts) {
    std::ranges::copy(burst.GetHead(), std::back_inserter(head));
    std::ranges::copy(burst.GetTail(), std::back_inserter(tail));
  }
  const Json causes = {{"head", DescribeHandoffs(summary, head)},
                       {"tail", DescribeHandoffs(summary, tail)}};
  std::vector<TableRow> rows = {{"Hand-offs of each burst", "Fastest 90%", "Slowest 10%"}};
  for (const auto& [key, value] : causes["head"].items())
    rows.push_back({key, FormatCell(value), FormatCell(causes["tail"].value(key, Json("-")))});
  report.AddTable("handoff_causes", causes, std::move(rows));
}

void ReportCpuShares(const std::vector<HistoryRecord>& records, const std::vector<Burst>& bursts,
                     Report& report) {
  const HostSamples samples(records);
  CpuShares sums{};
  double burst_count = 0;
  for (const Burst& burst : bursts) {
    const Handoff& last = burst.GetHead().back();
    if (std::isinf(last.delivered_seconds)) continue;
    const std::optional<CpuShares> shares =
        samples.ComputeShares(last.snapshot->due_time, last.snapshot->delivery_time.value());
    if (!shares) continue;
    std::ranges::transform(sums, *shares, sums.begin(), std::plus());
    ++burst_count;
  }
  if (burst_count == 0) return;
  Json shares;
  std::vector<TableRow> rows = {{"Cores, up to the 90% of each burst", "Share"}};
  for (size_t state = 0; state < sums.size(); ++state) {
    shares[kCpuStateNames[state]] = sums[state] / burst_count;
    rows.push_back(
        {kCpuStateNames[state], fmt::format("{:.1f}%", 100 * sums[state] / burst_count)});
  }
  report.AddTable("cpu_shares", shares, std::move(rows));
}

// Returns the times of the plain TCP bursts and of single requests, by their JSON keys.
std::map<std::string, std::vector<double>> ListCallSeconds(
    const CampaignConfig& config, const std::vector<HistoryRecord>& records) {
  std::map<std::string, std::vector<double>> seconds;
  for (const HistoryRecord& record : records) {
    if (record.operation == "plain_tcp") {
      seconds[record.step == 0 ? "plain_tcp_before" : "plain_tcp_after"].push_back(
          ToSeconds(record.return_time - record.due_time));
    }
    if (!record.IsOk() || (record.operation != "put" && record.operation != "get")) continue;
    for (const char* kind : {"reduced", "model"}) {
      // Training's gets of reduced objects wait for their puts.
      if (GetStreamName(record.name) == config.GetStream(kind) &&
          (record.operation == "put" || !record.details.value("wait", false))) {
        seconds[fmt::format("{}_{}", kind, record.operation)].push_back(
            ToSeconds(record.return_time - record.call_time));
      }
    }
  }
  return seconds;
}

void ReportQuantiles(const CampaignConfig& config, const std::vector<HistoryRecord>& records,
                     const RunSummary& summary, const std::vector<Burst>& bursts, Report& report) {
  Json phases = {{"bursts", Json::array()}};
  std::vector<TableRow> rows = {{"Seconds", "Half", "90%", "99%", "Last", "Second transfers"}};
  for (const auto& [key, seconds] : ListCallSeconds(config, records))
    rows.push_back(FormatQuantiles(key, phases[key] = SummarizeSeconds(seconds)));
  const size_t stride = DivideRoundingUp(bursts.size(), kMaxPrintedBurstCount);
  Json previous_limit;
  for (size_t index = 0; index < bursts.size(); ++index) {
    const Burst& burst = bursts[index];
    Json& entry = phases["bursts"].emplace_back();
    const std::vector<double> limit = ComputeAssignmentLimit(config, index + 1);
    if (!limit.empty()) entry["limit"] = SummarizeSeconds(limit);
    entry["acknowledged"] = SummarizeSeconds(burst.ListSeconds(&Handoff::acknowledged_seconds));
    entry["delivered"] = SummarizeSeconds(burst.ListSeconds(&Handoff::delivered_seconds));
    if (config.training_ranks > 0)
      entry["at_training"] = SummarizeSeconds(burst.ListSeconds(&Handoff::reduced_seconds));
    entry["second_transfer_count"] = std::ranges::count_if(
        burst.handoffs, std::bind_front(NeedsSecondTransfer, std::cref(summary)));
    const bool is_detailed = index == 0 || index + 1 == bursts.size();
    if (index % stride != 0 && !is_detailed) continue;
    const auto add_row = [&](const char* key) {
      if (entry.contains(key))
        rows.push_back(FormatQuantiles(fmt::format("burst {} {}", index + 1, key), entry[key]));
    };
    if (!limit.empty() && std::exchange(previous_limit, entry["limit"]) != entry["limit"])
      add_row("limit");
    if (is_detailed) add_row("acknowledged");
    add_row("delivered");
    rows.back().push_back(entry["second_transfer_count"].dump());
    if (is_detailed) add_row("at_training");
  }
  for (TableRow& row : rows) row.resize(rows.front().size());
  report.AddTable("phases", phases, std::move(rows));
}

}  // namespace

void ReportPhases(const CampaignConfig& config, const std::vector<HistoryRecord>& records,
                  const RunSummary& summary, Report& report) {
  const std::vector<Burst> bursts = ListBursts(config, summary);
  ReportQuantiles(config, records, summary, bursts, report);
  ReportCpuShares(records, bursts, report);
  ReportCauses(summary, bursts, report);
}

}  // namespace rostrum
