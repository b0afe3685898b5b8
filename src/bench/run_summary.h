// Condenses a history into what became of each version and what the run consumed.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "bench/history.h"
#include "bench/report.h"
#include "bench/status_sample.h"

namespace rostrum {

// The details of a "fault" or "slow_part" record.
struct FaultDetails {
  WallTime time{};
  std::vector<std::string> nodes;
  std::set<std::string> processes;
  uint64_t led_shard_count = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultDetails, time, nodes, processes, led_shard_count)

// One step of one name, through all attempts to put and to read it.
struct StepOutcome {
  std::string producer;  // The process whose attempt was acknowledged.
  uint64_t size = 0;
  WallTime due_time{};
  WallTime call_time{};  // Of the first attempt.
  std::optional<WallTime> acknowledgement_time;
  std::vector<std::string> replica_nodes;
  Duration blocking_time{};  // Summed over the attempts.
  bool was_refused = false;
  bool is_acknowledged = false;
  Version version = 0;  // 0 if only a repeated put showed that the step had committed.

  // The first read that was verified, and whose process acknowledged it or did not fail.
  std::optional<WallTime> delivery_time;
  std::string consumer;
};

struct RunSummary {
  using StepKey = std::pair<std::string, int64_t>;  // A name and a step.

  std::map<StepKey, StepOutcome> steps;
  std::map<std::string, std::string> process_nodes;
  std::map<std::string, WallTime> process_start_times;
  std::set<std::string> finished_ranks;
  // For each process, the call time of each poll by its return time.
  std::map<std::string, std::map<WallTime, WallTime>> poll_times;

  uint64_t corrupt_count = 0;  // Reads whose bytes, size or version differ from the put.
  uint64_t lost_count = 0;     // Lost events and errors.
  uint64_t failed_call_count = 0;
  uint64_t verified_bytes = 0;  // Each step counts once.

  std::optional<FaultDetails> fault;
  std::optional<Duration> repair_time;
  std::optional<Duration> diagnosis_time;  // Until a problem in `status` names a faulty node.
  Duration client_cpu_time{};
  std::optional<StatusSample> first_sample;
  StatusSample last_sample;
};

RunSummary SummarizeRun(const std::vector<HistoryRecord>& records);

// Adds the CPU, network and disk figures.
void ReportResourceUse(const RunSummary& summary, Report& report);
// Adds the counts of lost, corrupt and undelivered versions, with a violation for each that is not
// 0.
void ReportIntegrity(const RunSummary& summary, uint64_t undelivered_count, Report& report);

}  // namespace rostrum
