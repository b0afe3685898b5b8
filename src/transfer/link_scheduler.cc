#include "transfer/link_scheduler.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <cmath>

#include "protocol/records.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// A reader of a broadcast fetches five pieces at a time, and a peer grants six.
constexpr uint32_t kMinIdleBackgroundLimit = 6;
constexpr uint32_t kMaxBackgroundLimit = 256;
constexpr uint32_t kMaxSpareBackgroundLimit = 8;
// Without a foreground, the limit grows while grants are shorter than this.
constexpr Duration kTargetGrantTime = 50ms;
constexpr double kMinSpareSpeedup = 1.5;
// Connections that have moved nothing for this long keep no other connection waiting.
constexpr Duration kLinkStallTimeout = 250ms;
// Limits the burst that follows a period without background traffic.
constexpr double kMaxCreditBytes = 2 * kMaxChunkBytes;
// The connections of a foreground transfer complete their batches at about the same time.
constexpr double kMaxOverdueCreditBytes = 16 * kMaxChunkBytes;
constexpr Duration kForegroundAveragingTime = 400ms;
// Bytes arrive in large packets, so a slow link is averaged over up to ten observation times.
constexpr uint64_t kMinAveragedBytes = 512 * kKiB;
constexpr double kMinLinkWeight = 0.1;
constexpr Duration kPeakDecayTime = 60s;  // Of busy time.
constexpr int kSustainedTimeFactor = 5;   // In units of the observation time.
// Spans the pause between two bursts of a campaign.
constexpr Duration kRecentDuration = 10s;
// The first readers of a broadcast fetch a few chunks before they learn that it is one.
constexpr uint64_t kMinRecentBytes = 4 * kMiB;

constexpr int kOverdueRank = 1;  // After the foreground, and before the background.

bool IsForeground(const LinkScheduler::Request& request) {
  return request.traffic_class == TrafficClass::kForeground;
}

int GetClassRank(TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::kForeground) return 0;
  return traffic_class == TrafficClass::kOverdue ? kOverdueRank : kOverdueRank + 1;
}

}  // namespace

LinkScheduler::Grant::~Grant() {
  std::unique_lock lock(scheduler_->mutex_);
  scheduler_->RemoveEntry(entry_);
  const Callbacks callbacks = scheduler_->ActivateWaiters();
  lock.unlock();
  for (const auto& on_active : callbacks) on_active();
}

bool LinkScheduler::Grant::IsActive() const {
  const std::lock_guard lock(scheduler_->mutex_);
  return entry_->start_time.has_value();
}

void LinkScheduler::Grant::RecordProgress(uint64_t byte_count) {
  std::unique_lock lock(scheduler_->mutex_);
  scheduler_->RecordProgress(*entry_, byte_count);
  // The credit of the background has grown.
  const Callbacks callbacks = scheduler_->ActivateWaiters(kOverdueRank);
  lock.unlock();
  for (const auto& on_active : callbacks) on_active();
}

LinkScheduler::LinkScheduler(const EventLoop& clock, const TransferTunables& tunables)
    : clock_(clock),
      tunables_(tunables),
      idle_background_limit_(kMinIdleBackgroundLimit),
      foreground_connection_rate_(kForegroundAveragingTime),
      recent_foreground_connection_rate_(kForegroundAveragingTime / 8),
      link_rate_(tunables.observation_time),
      long_link_rate_(kSustainedTimeFactor * tunables.observation_time) {}

std::unique_ptr<LinkScheduler::Grant> LinkScheduler::RequestGrant(const Request& request,
                                                                  std::function<void()> on_active) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = AdvanceTime();
  const Priority priority(GetClassRank(request.traffic_class), request.remaining_bytes,
                          ++request_count_);
  const auto entry =
      waiting_entries_.insert(waiting_entries_.end(), {request, priority, std::move(on_active)});
  // A background request must not take the credit that a waiter with a higher priority needs.
  const auto first_background = waiters_.lower_bound({kOverdueRank, 0, 0});
  const bool is_first = first_background == waiters_.end() || priority < first_background->first;
  if (IsForeground(request) ? CanStartRead(request)
                            : is_first && CanStartBackground(request, now)) {
    ActivateEntry(entry, now);
  } else {
    waiters_.emplace(priority, entry);
  }
  return std::make_unique<Grant>(shared_from_this(), entry);
}

void LinkScheduler::CheckForStall() {
  std::unique_lock lock(mutex_);
  // Thousands of reads may be waiting, and each calls this.
  if (clock_.GetTime() < update_time_ + tunables_.check_interval / 2) return;
  AdvanceTime();
  const Callbacks callbacks = ActivateWaiters();
  lock.unlock();
  for (const auto& on_active : callbacks) on_active();
}

LinkScheduler::Load LinkScheduler::GetLoad() const {
  const std::lock_guard lock(mutex_);
  return {.connection_count = static_cast<uint32_t>(active_entries_.size()),
          .foreground_count = foreground_count_,
          .bytes_per_second = link_rate_.GetRate().value_or(0),
          .peak_bytes_per_second = peak_bytes_per_second_,
          .sustained_bytes_per_second = sustained_bytes_per_second_,
          .total_bytes = total_bytes_};
}

bool LinkScheduler::HasRecentForeground() const {
  const std::lock_guard lock(mutex_);
  return recent_foreground_bytes_ >= kMinRecentBytes &&
         clock_.GetTime() < last_foreground_time_ + kRecentDuration;
}

TimePoint LinkScheduler::AdvanceTime() {
  const TimePoint now = clock_.GetTime();
  const Duration elapsed = now - std::exchange(update_time_, now);
  if (foreground_count_ > 0) {
    foreground_connection_rate_.RecordSample(0, elapsed);
    recent_foreground_connection_rate_.RecordSample(0, elapsed);
  }
  if (!active_entries_.empty()) {
    link_rate_.RecordSample(0, FromSeconds(link_weight_ * ToSeconds(elapsed)));
    long_link_rate_.RecordSample(0, elapsed);
    busy_time_ += elapsed;
    const double decay = std::exp(-ToSeconds(elapsed) / ToSeconds(kPeakDecayTime));
    peak_bytes_per_second_ *= decay;
    sustained_bytes_per_second_ *= decay;
  }
  return now;
}

void LinkScheduler::RecordProgress(Entry& entry, uint64_t byte_count) {
  const TimePoint now = AdvanceTime();
  const auto amount = static_cast<double>(byte_count);
  entry.moved_bytes += byte_count;
  total_bytes_ += byte_count;
  link_rate_.RecordSample(link_weight_ * amount, {});
  long_link_rate_.RecordSample(amount, {});
  if (busy_time_ >= tunables_.observation_time && total_bytes_ >= kMinAveragedBytes) {
    const double rate = link_rate_.GetRate().value_or(0);
    peak_bytes_per_second_ = std::max(peak_bytes_per_second_, rate);
    // The first estimates cover less time, so later ones replace them.
    const bool is_settled = busy_time_ >= kSustainedTimeFactor * tunables_.observation_time;
    sustained_bytes_per_second_ = std::max(is_settled ? sustained_bytes_per_second_ : 0,
                                           long_link_rate_.GetRate().value_or(0));
    link_weight_ = std::clamp(rate * ToSeconds(tunables_.observation_time) / kMinAveragedBytes,
                              kMinLinkWeight, 1.0);
  }
  if (!IsForeground(entry.request) || !entry.request.holds_share) return;
  if (now >= last_foreground_time_ + kRecentDuration) recent_foreground_bytes_ = 0;
  last_foreground_time_ = now;
  recent_foreground_bytes_ += byte_count;
  foreground_connection_rate_.RecordSample(amount / foreground_count_, {});
  recent_foreground_connection_rate_.RecordSample(amount / foreground_count_, {});
  overdue_credit_bytes_ = std::min(overdue_credit_bytes_ + amount, kMaxOverdueCreditBytes);
  background_credit_bytes_ =
      std::min(background_credit_bytes_ + amount * tunables_.min_background_share, kMaxCreditBytes);
  // Credit that is saved while no background wants it would slow a later foreground transfer.
  if (background_count_ == 0 && waiters_.empty() &&
      now >= last_background_time_ + kLinkStallTimeout)
    background_credit_bytes_ = std::min(background_credit_bytes_, 0.0);
}

void LinkScheduler::RemoveEntry(std::list<Entry>::iterator entry) {
  const TimePoint now = AdvanceTime();
  if (!entry->start_time) {
    waiters_.erase(entry->priority);
    waiting_entries_.erase(entry);
    return;
  }
  if (IsForeground(entry->request)) {
    if (entry->request.holds_share) --foreground_count_;
  } else {
    --background_count_;
    if (entry->moved_bytes > 0) AdjustBackgroundLimit(*entry, now);
  }
  active_entries_.erase(entry);
}

void LinkScheduler::AdjustBackgroundLimit(const Entry& entry, TimePoint now) {
  const Duration grant_time = now - entry.start_time.value_or(now);
  if (foreground_count_ == 0) {
    idle_background_limit_ = std::clamp(
        grant_time < kTargetGrantTime ? idle_background_limit_ + 1 : idle_background_limit_ / 2,
        kMinIdleBackgroundLimit, kMaxBackgroundLimit);
    return;
  }
  const double foreground_bytes =
      std::max(foreground_connection_rate_.GetRate(), recent_foreground_connection_rate_.GetRate())
          .value_or(0) *
      ToSeconds(grant_time);
  if (static_cast<double>(entry.moved_bytes) > kMinSpareSpeedup * foreground_bytes) {
    spare_background_limit_ = std::min(spare_background_limit_ + 1, kMaxSpareBackgroundLimit);
  } else {
    spare_background_limit_ = std::min(spare_background_limit_, background_count_ + 1) / 2;
  }
}

// Hundreds of reads that share one link would all finish at the end, or time out together.
bool LinkScheduler::CanStartRead(const Request& request) const {
  // A read does not wait for those that are larger by more than this factor.
  constexpr uint64_t kMaxSizeRatio = 8;
  if (!request.holder || request.is_continuation) return true;
  uint32_t total_count = 0;
  uint32_t holder_count = 0;
  for (const Entry& other : active_entries_) {
    if (!other.request.holder || !IsForeground(other.request) ||
        other.request.remaining_bytes > kMaxSizeRatio * request.remaining_bytes) {
      continue;
    }
    ++total_count;
    if (other.request.holder == request.holder) ++holder_count;
  }
  // The first read from a holder has a higher limit, so that a few slow holders block no other.
  return total_count < (holder_count == 0 ? 2 : 1) * tunables_.max_read_count &&
         holder_count < tunables_.max_read_count_per_peer;
}

bool LinkScheduler::CanStartBackground(const Request& request, TimePoint now) const {
  const bool is_background_stalled = now >= last_background_time_ + kLinkStallTimeout;
  if (foreground_count_ == 0)
    return background_count_ < idle_background_limit_ || is_background_stalled;
  if (background_count_ < spare_background_limit_) return true;
  if (is_background_stalled && now >= last_foreground_time_ + kLinkStallTimeout) return true;
  const double credit_bytes = request.traffic_class == TrafficClass::kOverdue
                                  ? overdue_credit_bytes_
                                  : background_credit_bytes_;
  return credit_bytes >= std::min(static_cast<double>(request.byte_count), kMaxCreditBytes) &&
         (background_count_ < idle_background_limit_ || is_background_stalled);
}

void LinkScheduler::ActivateEntry(std::list<Entry>::iterator entry, TimePoint now) {
  active_entries_.splice(active_entries_.end(), waiting_entries_, entry);
  entry->start_time = now;
  if (IsForeground(entry->request)) {
    if (entry->request.holds_share && foreground_count_++ == 0 &&
        now >= last_foreground_time_ + kLinkStallTimeout) {
      // The stall timeout counts from the start of the transfer.
      if (now >= last_foreground_time_ + kRecentDuration) recent_foreground_bytes_ = 0;
      last_foreground_time_ = now;
    }
    return;
  }
  ++background_count_;
  last_background_time_ = now;
  double& credit_bytes = entry->request.traffic_class == TrafficClass::kOverdue
                             ? overdue_credit_bytes_
                             : background_credit_bytes_;
  // The chunks that started just before a foreground transfer count towards their share of it.
  const auto byte_count = static_cast<double>(entry->request.byte_count);
  credit_bytes = std::max(credit_bytes - byte_count, -byte_count);
}

LinkScheduler::Callbacks LinkScheduler::ActivateWaiters(int first_rank) {
  Callbacks callbacks;
  boost::container::flat_set<std::optional<NodeId>> blocked_holders;
  for (auto waiter = waiters_.lower_bound({first_rank, 0, 0}); waiter != waiters_.end();) {
    const auto entry = waiter->second;
    const Request& request = entry->request;
    if (!IsForeground(request) && !CanStartBackground(request, update_time_)) {
      waiter = waiters_.lower_bound({std::get<0>(entry->priority) + 1, 0, 0});
    } else if (IsForeground(request) &&
               (blocked_holders.contains(request.holder) || !CanStartRead(request))) {
      blocked_holders.insert(request.holder);  // Its later reads are larger.
      ++waiter;
    } else {
      waiter = waiters_.erase(waiter);
      ActivateEntry(entry, update_time_);
      callbacks.push_back(std::move(entry->on_active));
    }
  }
  return callbacks;
}

}  // namespace rostrum
