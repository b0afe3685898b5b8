#include "store/usage_floor.h"

#include <algorithm>

#include "store/admission.h"

namespace rostrum {

void UsageFloor::SetDemand(const SpaceDemand& demand, double fraction,
                           const ReplicaMeasure& measure_replica, uint64_t used,
                           uint64_t incoming) {
  stream_shares_.clear();
  share_ = missing_ = 0;
  for (const auto& [name, stream] : demand.streams) {
    const uint64_t size = measure_replica(name, stream);
    share_ += stream_shares_[name] =
        static_cast<uint64_t>(fraction * static_cast<double>(stream.replica_count * size));
    missing_ += stream.missing_count * size;
  }
  // The demand lacks the puts that have not committed. It also spreads the committed ones over all
  // nodes, which must not free the capacity of this one for more while repairs may need it.
  const uint64_t unspread = missing_ == 0 ? 0 : SubtractSaturating(used + missing_, share_);
  level_ = share_ + std::min(put_total_, std::max(incoming, unspread));
  const double scale =
      static_cast<double>(level_) / static_cast<double>(std::max<uint64_t>(share_, 1));
  for (auto& [name, stream_share] : stream_shares_)
    stream_share = static_cast<uint64_t>(scale * static_cast<double>(stream_share));
}

// Repair adds at most one domain's replicas to another, so it leaves a half full space within its
// limits.
bool UsageFloor::IsNeeded(uint64_t limit) const { return missing_ > 0 || share_ > limit / 2; }

void UsageFloor::RaiseUsage(std::string_view stream, ResourceState& state) const {
  if (level_ <= state.used) return;
  state.missing = level_ - state.used;
  state.used = level_;
  if (const auto entry = stream_shares_.find(stream); entry != stream_shares_.end())
    state.stream_used = std::clamp(entry->second, state.stream_used, level_);
  for (const auto& [name, stream_share] : stream_shares_)
    state.peer_used += std::min(stream_share, state.stream_used);
}

void UsageFloor::RecordPut(std::string_view stream, uint64_t size) {
  stream_shares_[std::string(stream)] += size;
  level_ += size;
  put_total_ += size;
}

}  // namespace rostrum
