#include "node/put/slow_target_hedger.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "node/put/put_target.h"

namespace rostrum {
namespace {

constexpr double kMaxSlowBytesPerSecond = 100e6;
constexpr uint64_t kMinSpeedup = 2;
// These are numbers of measurement intervals.
constexpr uint64_t kMinRemainingIntervals = 4;
constexpr int kMinBackoffIntervals = 5;
constexpr int kMaxBackoffIntervals = 20;

}  // namespace

Task<> SlowTargetHedger::WatchTargets(const ObjectDescriptor& object, PutProgress& put,
                                      std::list<PutTarget>& targets) {
  // Progress counts whole chunks, and the next one may be almost complete.
  const auto get_max_interval_bytes = [&](const PutTarget& target) {
    return target.GetIntervalBytes() + object.chunk_size;
  };
  const auto is_slow = [&](const PutTarget& target) {
    return target.IsReserved() && target.node() != put.entry_node &&
           static_cast<double>(target.GetIntervalBytes()) <
               kMaxSlowBytesPerSecond * ToSeconds(interval_) &&
           target.GetMissingBytes() > kMinRemainingIntervals * get_max_interval_bytes(target);
  };
  const auto is_outpaced = [&](const PutTarget& target) {
    return target.is_slow() && std::ranges::any_of(targets, [&](const PutTarget& rival) {
             return !rival.is_slow() && rival.node() != put.entry_node &&
                    rival.GetIntervalBytes() > 0 &&
                    kMinSpeedup * (rival.GetMissingBytes() / rival.GetIntervalBytes()) <
                        target.GetMissingBytes() / get_max_interval_bytes(target);
           });
  };
  while (true) {
    const bool could_receive =
        put.is_written && std::ranges::all_of(targets, &PutTarget::has_reservation);
    co_await MeasureProgress(targets);
    if (!could_receive || put.has_enough_claims || !loop_.HasPassed(next_race_time_) ||
        std::ranges::none_of(targets, is_slow)) {
      continue;
    }
    next_race_time_ = kNoDeadline;
    const ScopeExit end_race([&] {
      backoff_ = put.has_enough_claims ? Duration::zero()
                                       : std::clamp(2 * backoff_, kMinBackoffIntervals * interval_,
                                                    kMaxBackoffIntervals * interval_);
      next_race_time_ = loop_.MakeDeadline(backoff_);
    });
    for (PutTarget& target : targets) target.set_is_slow(is_slow(target));
    put.target_changed.NotifyAll();
    for (bool is_gaining = true; is_gaining;) {
      co_await MeasureProgress(targets);
      is_gaining = std::ranges::any_of(targets, is_outpaced);
    }
    for (PutTarget& target : targets) target.set_is_slow(false);
    put.target_changed.NotifyAll();
  }
}

Task<> SlowTargetHedger::MeasureProgress(std::list<PutTarget>& targets) {
  for (PutTarget& target : targets) target.StartInterval();
  co_await Sleep(loop_, interval_);
}

}  // namespace rostrum
