#include "bench/campaign/campaign_config.h"

#include <cmath>

#include "base/clock.h"
#include "base/errors.h"
#include "base/hash.h"
#include "protocol/names.h"

namespace rostrum {

Status CampaignConfig::Validate() const {
  if (!ValidateStreamName(GetStream("snapshot")).ok()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--run-id {:?} must be short UTF-8 text without '/' and '*'", run_id);
  }
  if (warmup_periods >= periods) {
    return MakeError(ErrorCode::kInvalidArgument, "--periods {} must exceed --warmup-periods {}",
                     periods, warmup_periods);
  }
  if (HasFault() && (fault_period < 2 || fault_period > periods)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--fault-period {} must be from 2 to --periods {}", fault_period, periods);
  }
  if (stall != "none" && (stall_period < 1 || stall_period > periods)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--stall-period {} must be from 1 to --periods {}", stall_period, periods);
  }
  if (IsSaturated() && (HasFault() || stall != "none")) {
    return {ErrorCode::kInvalidArgument, "--fault and --stall need a --period above 0"};
  }
  if (network.link_rate == 0 &&
      (HasNetworkFault() || network.link_spread > 0 || network.slow_paths > 0 ||
       network.cut_paths > 0 || network.zone_rate > 0)) {
    return {ErrorCode::kInvalidArgument, "an uneven network or a network fault needs --link-rate"};
  }
  if (fault == "slow-link" && network.link_spread > 0 && network.drift > Duration::zero()) {
    return {ErrorCode::kInvalidArgument, "--drift of a --link-spread would end --fault slow-link"};
  }
  if (fault == "slow-member" && compute_time == Duration::zero()) {
    return {ErrorCode::kInvalidArgument, "--fault slow-member needs --compute-time"};
  }
  if (RemovesMember() && analysis_ranks < 2) {
    return MakeError(ErrorCode::kInvalidArgument, "--fault {} needs 2 or more --analysis-ranks",
                     fault);
  }
  return {};
}

uint32_t CampaignConfig::GetRankCount(const std::string& role) const {
  if (role == kSimulationRole) return simulation_ranks;
  return role == kAnalysisRole ? analysis_ranks : training_ranks;
}

std::string CampaignConfig::GetStream(std::string_view kind) const {
  return fmt::format("bench-{}-{}", run_id, kind);
}

std::string CampaignConfig::GetName(std::string_view kind, uint32_t simulation_rank) const {
  return fmt::format("{}/{}", GetStream(kind), simulation_rank);
}

int64_t CampaignConfig::GetStepsPerPeriod(uint32_t simulation_rank) const {
  return simulation_rank < busy_ranks ? busy_factor : 1;
}

int64_t CampaignConfig::GetStepCount(uint32_t simulation_rank) const {
  return GetStepsPerPeriod(simulation_rank) * periods;
}

// The sizes do not depend on the run id, so that runs with the same options are comparable.
uint64_t CampaignConfig::GetSnapshotSize(uint32_t simulation_rank, int64_t step) const {
  const auto bits = static_cast<int64_t>(MixBits(MixBits(simulation_rank + 1) + step));
  const double deviation = std::ldexp(static_cast<double>(bits), -63);  // From -1 to 1.
  return static_cast<uint64_t>(static_cast<double>(snapshot_size) * (1 + size_spread * deviation));
}

Duration CampaignConfig::GetPeriodOffset(uint32_t period_number) const {
  return period * (period_number - 1);
}

Duration CampaignConfig::GetDueOffset(uint32_t simulation_rank, int64_t step) const {
  return period * (step - 1) / GetStepsPerPeriod(simulation_rank);
}

Duration CampaignConfig::GetComputeTime(uint32_t analysis_rank, Duration offset) const {
  const bool is_slow =
      fault == "slow-member" && analysis_rank == 0 && offset >= GetPeriodOffset(fault_period);
  return is_slow ? FromSeconds(ToSeconds(compute_time) * slowdown) : compute_time;
}

Duration CampaignConfig::GetRemainingStall(const std::string& role, Duration offset) const {
  const Duration elapsed = offset - GetPeriodOffset(stall_period);
  if (role != stall || elapsed < Duration::zero()) return Duration::zero();
  return std::max(stall_duration - elapsed, Duration::zero());
}

}  // namespace rostrum
