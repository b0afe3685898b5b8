#include "directory/runs/state/run_problems.h"

#include <fmt/core.h>

#include <chrono>

namespace rostrum {
namespace {

constexpr Duration kMaxExpectedFenceTime = std::chrono::seconds(2);
constexpr size_t kMaxExpectedPendingStepCount = 100;

}  // namespace

std::vector<std::string> ListRunProblems(const ShardState& state, Duration now) {
  std::vector<std::string> problems;
  for (const auto& [stream, runs] : state.runs().streams()) {
    const RunDefinition& run = runs.record.run;
    if (runs.record.is_fenced && now - runs.record_time > kMaxExpectedFenceTime) {
      problems.push_back(
          fmt::format("stream {:?} refuses puts: run {} has ended, and no begin_run has "
                      "succeeded since; one may be waiting for a readable step",
                      stream, run.id));
    } else if (run.observed_name_count != 0 && !runs.record.is_fenced && !runs.record.is_final) {
      problems.push_back(fmt::format(
          "run {} of stream {:?} refuses new steps: it has name_count={}, but at least {} names "
          "have put in it; call begin_run with the number of all names",
          run.id, stream, run.name_count, run.observed_name_count));
    } else if (runs.pending_steps.size() > kMaxExpectedPendingStepCount && !runs.record.is_final) {
      problems.push_back(
          fmt::format("run {} of stream {:?} has over {} incomplete steps; check that "
                      "name_count={} names put each step",
                      run.id, stream, kMaxExpectedPendingStepCount, run.name_count));
    }
  }
  for (const auto& [stream, entry] : state.map().streams) {
    if (entry.options.keep_steps && state.runs().GetStream(stream).record.run.id == 0 &&
        state.catalog().steps().GetSteps(stream).size() >
            *entry.options.keep_steps + kMaxExpectedPendingStepCount) {
      problems.push_back(fmt::format(
          "stream {:?} retains every step, because keep_steps needs a run; call begin_run",
          stream));
    }
  }
  return problems;
}

}  // namespace rostrum
