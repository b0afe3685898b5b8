#include "bench/run_summary.h"

#include <fmt/core.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <tuple>

#include "base/clock.h"

namespace rostrum {
namespace {

// What one process did with one version.
struct Read {
  const HistoryRecord* record = nullptr;
  bool is_verified = false;
  bool is_acknowledged = false;
};
using ReadMap = std::map<std::tuple<std::string, std::string, Version>, Read>;

void AddPut(const HistoryRecord& record, StepOutcome& step) {
  if (record.IsOk() || !step.is_acknowledged) {
    step.producer = record.process;
    step.size = record.size;
    step.due_time = record.due_time;
    step.version = record.version;
  }
  if (step.call_time == WallTime()) step.call_time = record.call_time;
  if (record.IsCommitted() && !step.is_acknowledged) step.acknowledgement_time = record.return_time;
  if (record.details.contains("nodes")) step.replica_nodes = record.details.at("nodes");
  step.is_acknowledged |= record.IsCommitted();
  step.was_refused |= record.result == "backpressure" || record.result == "unavailable";
  if (!record.result.empty()) step.blocking_time += record.return_time - record.call_time;
}

void AddRead(const HistoryRecord& record, ReadMap& reads) {
  const auto get_read = [&]() -> Read& {
    return reads[{record.process, record.name, record.version}];
  };
  // An acknowledgement that was sent may have committed, and then nobody else reads the version.
  if (record.operation == "ack") get_read().is_acknowledged = true;
  if (!record.IsOk()) return;
  if (record.operation == "verify") get_read().is_verified = true;
  if ((record.operation == "get" || record.kind == "data") && get_read().record == nullptr) {
    get_read().record = &record;
  }
}

void CountErrors(const HistoryRecord& record, RunSummary& summary) {
  if (record.operation == "verify" && !record.IsOk()) {
    ++summary.corrupt_count;
  } else if (record.result == "lost" || record.kind == "lost") {
    ++summary.lost_count;
  } else if (!record.result.empty() && !record.IsCommitted() && record.result != "not_found") {
    ++summary.failed_call_count;
  }
}

void MatchReads(const ReadMap& reads, RunSummary& summary) {
  for (const auto& [key, read] : reads) {
    if (read.record == nullptr || !read.is_verified) continue;
    const HistoryRecord& record = *read.record;
    const auto entry = summary.steps.find({record.name, record.step});
    if (entry == summary.steps.end()) continue;  // The producer's history is missing.
    StepOutcome& step = entry->second;
    if (record.size != step.size || (step.version != 0 && record.version != step.version)) {
      ++summary.corrupt_count;
      continue;
    }
    const bool has_failed = summary.fault && summary.fault->processes.contains(record.process);
    if (has_failed && !read.is_acknowledged) continue;
    if (!step.delivery_time) summary.verified_bytes += step.size;
    if (record.return_time < step.delivery_time.value_or(WallTime::max())) {
      step.delivery_time = record.return_time;
      step.consumer = record.process;
    }
  }
}

bool NamesNode(const std::vector<std::string>& problems, const std::string& node) {
  return std::ranges::any_of(problems, [&](const std::string& problem) {
    std::vector<std::string> words;
    boost::split(words, problem, !boost::is_alnum());
    return std::ranges::count(words, node) > 0;
  });
}

// One process writes the fault and the samples, so they are in time order.
void AddSample(const HistoryRecord& record, RunSummary& summary) {
  summary.last_sample = record.details;
  if (!summary.first_sample) summary.first_sample = summary.last_sample;
  if (summary.fault && !summary.diagnosis_time &&
      NamesNode(summary.last_sample.problems, summary.fault->nodes.front())) {
    summary.diagnosis_time = record.return_time - summary.fault->time;
  }
  if (summary.fault && !summary.repair_time &&
      summary.last_sample.IsRepaired(summary.fault->nodes)) {
    summary.repair_time = record.return_time - summary.fault->time;
  }
}

}  // namespace

RunSummary SummarizeRun(const std::vector<HistoryRecord>& records) {
  RunSummary summary;
  ReadMap reads;
  std::map<std::string, Duration> cpu_times;
  for (const HistoryRecord& record : records) {
    if (record.operation == "put") {
      AddPut(record, summary.steps[{record.name, record.step}]);
    } else if (record.operation == "status") {
      AddSample(record, summary);
    } else if (record.operation == "fault" || record.operation == "slow_part") {
      summary.fault = record.details.get<FaultDetails>();
    } else if (record.operation == "start_rank") {
      summary.process_nodes[record.process] = record.details.at("node");
      summary.process_start_times[record.process] = record.return_time;
      cpu_times[record.process] = record.cpu_time;
    } else if (record.operation == "end_rank") {
      summary.finished_ranks.insert(record.process.substr(0, record.process.rfind('.')));
      cpu_times.erase(record.process);  // Since its last call, the rank has freed its payloads.
    } else {
      AddRead(record, reads);
    }
    if (record.operation == "poll" && !record.result.empty())
      summary.poll_times[record.process][record.return_time] = record.call_time;
    CountErrors(record, summary);
    const auto cpu_time = cpu_times.find(record.process);
    if (cpu_time != cpu_times.end() && !record.result.empty()) {
      summary.client_cpu_time += record.cpu_time - std::exchange(cpu_time->second, record.cpu_time);
    }
  }
  MatchReads(reads, summary);
  return summary;
}

void ReportResourceUse(const RunSummary& summary, Report& report) {
  if (!summary.first_sample || summary.verified_bytes == 0) return;
  const StatusSample& first = *summary.first_sample;
  const StatusSample& last = summary.last_sample;
  const auto delivered_bytes = static_cast<double>(summary.verified_bytes);
  const Duration cpu_time = last.cpu_time - first.cpu_time + summary.client_cpu_time;
  report.AddNumber("cpu_seconds_per_gb", "CPU-seconds per delivered GB",
                   ToSeconds(cpu_time) / delivered_bytes * 1e9);
  report.AddNumber("client_cpu_seconds_per_gb", "  of which in clients",
                   ToSeconds(summary.client_cpu_time) / delivered_bytes * 1e9);
  report.AddNumber("network_bytes_per_delivered_byte", "Network bytes per delivered byte",
                   static_cast<double>(last.sent_bytes - first.sent_bytes) / delivered_bytes);
  report.AddBytes("disk_written_bytes", "Written to disk",
                  last.disk_written_bytes - first.disk_written_bytes);
  report.AddBytes("disk_read_bytes", "Read back from disk",
                  last.disk_read_bytes - first.disk_read_bytes);
}

void ReportIntegrity(const RunSummary& summary, uint64_t undelivered_count, Report& report) {
  report.AddBytes("delivered_bytes", "Delivered and verified", summary.verified_bytes);
  report.AddCount("failed_call_count", "Calls that failed", summary.failed_call_count);
  for (const auto& [kind, count] : {std::pair("lost", summary.lost_count),
                                    {"corrupt", summary.corrupt_count},
                                    {"undelivered", undelivered_count}}) {
    report.AddCount(fmt::format("{}_count", kind), fmt::format("Versions {}", kind), count);
    if (count > 0) report.AddViolation(fmt::format("{} {}", count, kind));
  }
}

}  // namespace rostrum
