#include "bench/campaign/spill_report.h"

#include <algorithm>
#include <functional>
#include <map>

#include "base/clock.h"
#include "base/errors.h"
#include "bench/statistics.h"
#include "bench/status_sample.h"

namespace rostrum {
namespace {

using SampleMap = std::map<WallTime, StatusSample>;
using NodeCounters = std::map<std::string, uint64_t>;

struct Phases {
  WallTime steady_start;
  WallTime stall_start;
  WallTime stall_end;
};

Phases FindPhases(const CampaignConfig& config, const std::vector<HistoryRecord>& records) {
  WallTime start = GetWallTime();
  for (const HistoryRecord& record : records) {
    if (record.operation == "put") start = std::min(start, record.due_time);
  }
  const WallTime stall_start = start + config.GetPeriodOffset(config.stall_period);
  return {start + config.GetPeriodOffset(config.warmup_periods + 1), stall_start,
          stall_start + config.stall_duration};
}

std::optional<double> ComputeRatio(std::optional<double> dividend, std::optional<double> divisor) {
  return dividend && divisor > 0 ? std::optional(*dividend / *divisor) : std::nullopt;
}

void ReportPuts(const Phases& phases, const std::vector<HistoryRecord>& records,
                const SampleMap& samples, Report& report) {
  std::vector<double> steady_seconds;
  std::vector<double> stall_seconds;
  uint64_t steady_bytes = 0;
  uint64_t backpressure_count = 0;
  WallTime last_ack_time = phases.stall_end;
  for (const HistoryRecord& record : records) {
    if (record.operation == "ack") last_ack_time = std::max(last_ack_time, record.return_time);
    // No model is put during the stall.
    if (record.operation != "put" || record.process.starts_with(kTrainingRole)) continue;
    if (record.result == GetErrorName(ErrorCode::kBackpressure)) ++backpressure_count;
    if (record.call_time < phases.steady_start || record.call_time >= phases.stall_end) continue;
    const bool is_steady = record.call_time < phases.stall_start;
    if (is_steady) steady_bytes += record.size;
    (is_steady ? steady_seconds : stall_seconds)
        .push_back(record.IsOk() ? ToSeconds(record.return_time - record.call_time)
                                 : kInfiniteSeconds);
  }
  report.AddDistribution("steady_put_seconds", "Put, before the stall", steady_seconds);
  report.AddDistribution("stall_put_seconds", "Put, during the stall", stall_seconds);
  report.AddNumber(
      "put_p99_ratio", "  p99 relative to before the stall",
      ComputeRatio(ComputePercentile(stall_seconds, 99), ComputePercentile(steady_seconds, 99)));
  report.AddCount("backpressure_count", "Puts refused with backpressure", backpressure_count);
  report.AddSeconds("drain_seconds", "Time from the end of the stall to the last ack",
                    ToSeconds(last_ack_time - phases.stall_end));
  if (const auto sample = samples.lower_bound(phases.stall_start); sample != samples.begin()) {
    report.AddNumber("steady_disk_fraction", "Disk bytes per put byte, before the stall",
                     ComputeRatio(std::prev(sample)->second.disk_written_bytes, steady_bytes));
  }
}

// Returns the rate at which a cumulative counter went from 10% to 90% of its final value.
std::optional<double> ComputeRate(const SampleMap& samples,
                                  const std::function<uint64_t(const StatusSample&)>& get_counter) {
  const uint64_t total = get_counter(samples.rbegin()->second);
  const auto find_sample = [&](uint64_t percent) {
    return std::ranges::find_if(samples, [&](const auto& entry) {
      return get_counter(entry.second) >= total / 100 * percent;
    });
  };
  const auto first = find_sample(10);
  const auto last = find_sample(90);
  return ComputeRatio(get_counter(last->second) - get_counter(first->second),
                      ToSeconds(last->first - first->first));
}

void ReportRates(const std::string& key, const std::string& label, const SampleMap& samples,
                 NodeCounters StatusSample::*node_bytes, uint64_t StatusSample::*total_bytes,
                 std::optional<double> reference_rate, bool is_shared, Report& report) {
  const NodeCounters& totals = samples.rbegin()->second.*node_bytes;
  if (totals.empty()) return;
  const std::string busiest_node =
      std::ranges::max_element(totals, {}, &NodeCounters::value_type::second)->first;
  const std::optional<double> rate = ComputeRate(samples, [&](const StatusSample& sample) {
    const NodeCounters& counters = sample.*node_bytes;
    return counters.contains(busiest_node) ? counters.at(busiest_node) : 0;
  });
  report.AddNumber(key + "_total_mb_per_second", label + " MB/s, all disks",
                   ComputeRatio(ComputeRate(samples, total_bytes), 1e6));
  report.AddNumber(key + "_mb_per_second", label + " MB/s, busiest disk", ComputeRatio(rate, 1e6));
  if (!reference_rate) return;
  report.AddNumber(key + "_fio_mb_per_second", "  fio", ComputeRatio(reference_rate, 1e6));
  report.AddNumber(
      key + "_fio_ratio", "  relative to fio",
      ComputeRatio(is_shared ? ComputeRate(samples, total_bytes) : rate, reference_rate));
}

}  // namespace

void ReportSpill(const CampaignConfig& config, const std::vector<HistoryRecord>& records,
                 const std::optional<DiskRates>& reference_rates, Report& report) {
  SampleMap samples;
  for (const HistoryRecord& record : records) {
    if (record.operation == "status")
      samples.emplace(record.call_time, record.details.get<StatusSample>());
  }
  ReportPuts(FindPhases(config, records), records, samples, report);
  if (samples.empty()) return;

  const bool is_shared = reference_rates && reference_rates->is_shared;
  ReportRates("spill", "Spill", samples, &StatusSample::node_written_bytes,
              &StatusSample::disk_written_bytes,
              reference_rates ? std::optional(reference_rates->write) : std::nullopt, is_shared,
              report);
  ReportRates("read_back", "Read-back", samples, &StatusSample::node_read_bytes,
              &StatusSample::disk_read_bytes,
              reference_rates ? std::optional(reference_rates->read) : std::nullopt, is_shared,
              report);
  // Up to the peak nothing retires, so any excess was written twice or should not have been
  // written.
  const StatusSample& peak = std::ranges::max_element(samples, {}, [](const auto& entry) {
                               return entry.second.disk_used_bytes;
                             })->second;
  report.AddBytes("peak_disk_bytes", "Peak disk use", peak.disk_used_bytes);
  report.AddNumber("writes_per_replica", "Bytes written until then, per byte on disk",
                   ComputeRatio(peak.disk_written_bytes, peak.disk_used_bytes));
}

}  // namespace rostrum
