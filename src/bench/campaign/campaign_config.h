#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string>

#include "bench/campaign/network_config.h"
#include "bench/history.h"

namespace rostrum {

// The roles of the campaign. The last two are also the names of their groups.
inline constexpr const char* kSimulationRole = "simulation";
inline constexpr const char* kAnalysisRole = "analysis";
inline constexpr const char* kTrainingRole = "training";

// The values of --fault.
inline constexpr std::array kFaultNames = {
    "none",        "silent-node",   "kill-node",     "silent-rack",     "kill-rack",
    "slow-link",   "lossy-link",    "small-packets", "cut-from-leader", "throttled-node",
    "slow-member", "frozen-member", "kill-member",   "leaving-member"};

// The workload of `bench campaign` and `bench handoff`. docs/benchmarks.md describes each option.
// Periods and steps count from 1.
struct CampaignConfig {
  std::string benchmark = "campaign";
  std::string run_id;
  uint32_t simulation_ranks = 6;
  uint32_t analysis_ranks = 2;
  uint32_t training_ranks = 1;  // With 0, the pipeline ends at the analysis stage.
  uint64_t snapshot_size = 300'000'000;
  uint64_t reduced_size = 3'000'000;
  uint64_t model_size = 10'000'000;
  Duration period = std::chrono::seconds(5);  // With 0, each put is due when the previous returns.
  uint32_t periods = 12;
  uint32_t warmup_periods = 1;
  double size_spread = 0;
  uint32_t busy_ranks = 0;
  uint32_t busy_factor = 4;
  bool copy = false;
  std::string durability = "memory";
  Duration compute_time{};
  NetworkConfig network;
  bool measure_limit = false;

  std::string stall = "none";  // Or a role.
  uint32_t stall_period = 3;
  Duration stall_duration = std::chrono::seconds(20);

  std::string fault = "none";
  uint32_t fault_period = 0;
  std::string fault_phase = "transfer";
  std::string fault_leader = "shard";
  Duration resume_delay = std::chrono::seconds(1);
  double slowdown = 10;

  Status Validate() const;

  // Analysis rank i receives only the snapshots of simulation rank i.
  bool IsPaired() const { return benchmark == "handoff"; }
  bool IsSaturated() const { return period == Duration::zero(); }
  bool HasFault() const { return fault != "none"; }
  // A slow part hits analysis rank 0 or its node, and ends no node.
  bool HasSlowPart() const {
    return HasFault() && !fault.starts_with("silent") && fault != "kill-node" &&
           fault != "kill-rack";
  }
  bool ImpairsLink() const { return fault.ends_with("link") || fault == "small-packets"; }
  bool HasNetworkFault() const { return ImpairsLink() || fault == "cut-from-leader"; }
  bool RemovesMember() const { return fault.ends_with("member") && fault != "slow-member"; }
  uint32_t GetRankCount(const std::string& role) const;
  uint32_t GetTotalRankCount() const { return simulation_ranks + analysis_ranks + training_ranks; }

  // `kind` is "snapshot", "reduced", "model" or "barrier".
  std::string GetStream(std::string_view kind) const;
  std::string GetName(std::string_view kind, uint32_t simulation_rank) const;

  int64_t GetStepsPerPeriod(uint32_t simulation_rank) const;
  int64_t GetStepCount(uint32_t simulation_rank) const;
  uint64_t GetSnapshotSize(uint32_t simulation_rank, int64_t step) const;

  // Offsets are times since the start of the run.
  Duration GetPeriodOffset(uint32_t period_number) const;
  Duration GetDueOffset(uint32_t simulation_rank, int64_t step) const;
  Duration GetComputeTime(uint32_t analysis_rank, Duration offset) const;
  // Returns how much longer `role` is stalled at `offset`.
  Duration GetRemainingStall(const std::string& role, Duration offset) const;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CampaignConfig, benchmark, run_id, simulation_ranks,
                                                analysis_ranks, training_ranks, snapshot_size,
                                                reduced_size, model_size, period, periods,
                                                warmup_periods, size_spread, busy_ranks,
                                                busy_factor, copy, durability, stall, stall_period,
                                                stall_duration, fault, fault_period, fault_phase,
                                                fault_leader, resume_delay, compute_time, network,
                                                measure_limit, slowdown)

}  // namespace rostrum
