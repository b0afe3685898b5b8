#include "node/subscription/delivery_table.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace rostrum {
namespace {

constexpr size_t kMaxTrackedDeliveryCount = 65536;
// Bounds the size of a notice, and the time of one call.
constexpr size_t kMaxListedDeliveryCount = 1024;
constexpr int kMaxServiceTimeGrowth = 2;

}  // namespace

void DeliveryTable::RecordDelivery(const ShardEvent& event, bool is_first_of_poll) {
  AddDelivery(event, ++sequence_, /*is_restored=*/false);
  if (is_first_of_poll) certain_sequence_ = sequence_;
}

void DeliveryTable::RestoreDelivery(const ShardEvent& event) {
  AddDelivery(event, sequence_, /*is_restored=*/true);
}

void DeliveryTable::AddDelivery(const ShardEvent& event, uint64_t sequence, bool is_restored) {
  if (!tracks_all_deliveries_ && deliveries_.size() >= kMaxTrackedDeliveryCount) {
    EraseDelivery(deliveries_by_sequence_.begin()->second);
  }
  const auto [delivery, is_new] = deliveries_.try_emplace(
      {event.name, event.version},
      Delivery{event.last_version, loop_.GetTime(), sequence, event.delivery_count, is_restored,
               event.kind == EventKind::kLost, event.epoch});
  detached_events_.erase(delivery->first);
  if (is_new)
    deliveries_by_sequence_.emplace_hint(deliveries_by_sequence_.end(), sequence, delivery);
}

DeliveryTable::DeliveryMap::iterator DeliveryTable::EraseDelivery(DeliveryMap::iterator delivery) {
  auto entry = deliveries_by_sequence_.lower_bound(delivery->second.sequence);
  while (entry->second != delivery) ++entry;
  deliveries_by_sequence_.erase(entry);
  return deliveries_.erase(delivery);
}

const DeliveryTable::Delivery* DeliveryTable::FindFirstDelivery(const std::string& name) const {
  const auto delivery = deliveries_.lower_bound({name, 0});
  return delivery != deliveries_.end() && delivery->first.first == name ? &delivery->second
                                                                        : nullptr;
}

void DeliveryTable::RecordAcknowledgements(const std::vector<AckNotice>& notices) {
  size_t event_count = 0;
  for (const AckNotice& notice : notices) {
    event_count += CompleteDeliveries(notice.name, {0, notice.floor});
    if (notice.last_version > notice.floor) {
      event_count += CompleteDeliveries(notice.name, {notice.first_version, notice.last_version});
    }
    if (!kept_names_.empty() && !IsHeld(notice.name)) kept_names_.erase(notice.name);
  }
  if (event_count == 0) return;
  acknowledgement_time_ = loop_.GetTime();
  const auto count = static_cast<int64_t>(event_count);
  const Duration service_time = meter_.GetPendingTime(acknowledgement_time_) / count;
  // A member that has stalled once would look slow, get no work, and so keep that figure. A second
  // long time counts fully.
  const Duration max_time = service_sample_count_ == 0
                                ? service_time
                                : kMaxServiceTimeGrowth * std::ranges::max(service_times_);
  service_times_[service_sample_count_++ % service_times_.size()] = service_time;
  meter_.RecordSample(static_cast<double>(count), std::min(service_time, max_time) * count,
                      acknowledgement_time_);
  meter_.DiscardPendingTime(acknowledgement_time_);
}

size_t DeliveryTable::CompleteDeliveries(const std::string& name, VersionRange range) {
  size_t event_count = 0;
  for (auto delivery = deliveries_.lower_bound({name, range.first});
       delivery != deliveries_.end() && delivery->first.first == name &&
       delivery->second.last_version <= range.last;
       delivery = EraseDelivery(delivery), ++event_count) {
    const Duration hold_time = loop_.GetTime() - delivery->second.time;
    min_hold_time_ = completed_count_ == 0
                         ? hold_time
                         : std::min(hold_time, min_hold_time_ + (hold_time - min_hold_time_) / 256);
    hold_times_[completed_count_++ % hold_times_.size()] = hold_time;
  }
  return event_count;
}

std::vector<FailedDelivery> DeliveryTable::TakeBackDeliveries(const std::string& name,
                                                              Version version) {
  detached_events_.erase(detached_events_.lower_bound({name, version}),
                         detached_events_.upper_bound({name, std::numeric_limits<Version>::max()}));
  std::vector<FailedDelivery> failures;
  for (auto delivery = deliveries_.lower_bound({name, version});
       delivery != deliveries_.end() && delivery->first.first == name;
       delivery = EraseDelivery(delivery)) {
    const Version held_version = delivery->first.second;
    const bool is_failed = held_version == version;
    if (is_failed || (delivery->second.sequence <= certain_sequence_ &&
                      failures.size() < kMaxListedDeliveryCount)) {
      failures.push_back({name, held_version, delivery->second.delivery_count, is_failed});
    }
  }
  return failures;
}

void DeliveryTable::ForgetName(const std::string& name) {
  auto delivery = deliveries_.lower_bound({name, 0});
  while (delivery != deliveries_.end() && delivery->first.first == name) {
    if (tracks_detached_events_) detached_events_.insert(*delivery);
    delivery = EraseDelivery(delivery);
  }
  withheld_times_.erase(name);
  kept_names_.erase(name);
}

bool DeliveryTable::IsInFlight(const std::string& name, Version version,
                               uint32_t delivery_count) const {
  for (const DeliveryMap* events : {&deliveries_, &detached_events_}) {
    const auto entry = events->find({name, version});
    if (entry != events->end()) return entry->second.delivery_count <= delivery_count;
  }
  return false;
}

void DeliveryTable::AddDetachedEvent(const InFlightEvent& event) {
  detached_events_[{event.name, event.version}] = {.time = loop_.GetTime(),
                                                   .delivery_count = event.delivery_count,
                                                   .is_lost = event.is_lost,
                                                   .epoch = event.epoch};
}

void DeliveryTable::RemoveDetachedEvent(const InFlightEvent& event) {
  detached_events_.erase({event.name, event.version});
}

void DeliveryTable::ExpireDetachedEvents(Duration min_age) {
  std::erase_if(detached_events_, [&](const DeliveryMap::value_type& entry) {
    return loop_.HasPassed(AddTimeout(entry.second.time, min_age));
  });
}

InFlightEvent DeliveryTable::MakeInFlightEvent(const DeliveryMap::value_type& entry) {
  const auto& [key, delivery] = entry;
  return {key.first, key.second, delivery.epoch, delivery.delivery_count, delivery.is_lost};
}

std::vector<InFlightEvent> DeliveryTable::ListNextDetachedEvents(size_t max_count) {
  std::vector<InFlightEvent> events;
  auto entry = detached_events_.lower_bound(next_detached_key_);
  for (; events.size() < std::min(max_count, detached_events_.size()); ++entry) {
    if (entry == detached_events_.end()) entry = detached_events_.begin();
    events.push_back(MakeInFlightEvent(*entry));
  }
  next_detached_key_ = entry == detached_events_.end() ? Key() : entry->first;
  return events;
}

std::vector<InFlightEvent> DeliveryTable::ListInFlightEvents() const {
  std::vector<InFlightEvent> events;
  for (const DeliveryMap* entries : {&detached_events_, &deliveries_}) {
    for (const auto& entry : *entries | std::views::take(kMaxListedInFlightCount - events.size())) {
      events.push_back(MakeInFlightEvent(entry));
    }
  }
  return events;
}

void DeliveryTable::UpdateBusyTime(bool has_other_work) {
  meter_.SetBusy(has_other_work || !deliveries_.empty(), loop_.GetTime());
}

std::optional<DeliveryTable::HeldEvent> DeliveryTable::FindOldestEvent() const {
  if (deliveries_.empty()) return std::nullopt;
  const auto& [key, delivery] = *deliveries_by_sequence_.begin()->second;
  return HeldEvent{key.first, key.second, delivery.time};
}

std::optional<DeliveryTable::HeldEvent> DeliveryTable::FindLaggingName(Duration min_age) const {
  constexpr size_t kMaxInspectedCount = 64;
  for (const auto& [sequence, delivery] :
       deliveries_by_sequence_ | std::views::take(kMaxInspectedCount)) {
    if (!loop_.HasPassed(delivery->second.time + min_age)) break;
    const auto& [name, version] = delivery->first;
    const auto next = std::next(delivery);
    if (next != deliveries_.end() && next->first.first == name && !IsWithheld(name)) {
      return HeldEvent{name, version, delivery->second.time};
    }
  }
  return std::nullopt;
}

std::vector<FailedDelivery> DeliveryTable::ListCertainDeliveries() const {
  std::vector<FailedDelivery> failures;
  for (const auto& [sequence, delivery] : deliveries_by_sequence_) {
    if (sequence > certain_sequence_ || failures.size() >= kMaxListedDeliveryCount) break;
    // A subscription that is about to resume has returned no event, and keeps the restored ones.
    if (delivery->second.is_restored && certain_sequence_ == 0) continue;
    failures.push_back(
        {delivery->first.first, delivery->first.second, delivery->second.delivery_count});
  }
  return failures;
}

void DeliveryTable::SetWithheld(const std::string& name, bool is_withheld) {
  if (is_withheld) {
    withheld_times_.try_emplace(name, loop_.GetTime());
  } else {
    withheld_times_.erase(name);
  }
}

void DeliveryTable::ForgetWithheldNames(const std::function<bool(const std::string&)>& filter) {
  std::erase_if(withheld_times_, [&](const auto& entry) { return filter(entry.first); });
}

// The median ignores the long time that follows a pause of the producers.
Duration DeliveryTable::GetUsualHoldTime() const {
  if (completed_count_ == 0) return tunables_.max_queue_time / 2;
  auto hold_times = hold_times_;
  const size_t count = std::min<size_t>(completed_count_, hold_times.size());
  std::nth_element(hold_times.data(), &hold_times[count / 2], hold_times.data() + count);
  return std::max(hold_times[count / 2], tunables_.min_gain);
}

Duration DeliveryTable::GetKeepTime() const {
  return std::max(tunables_.averaging_time, 8 * GetUsualHoldTime());
}

std::vector<std::string> DeliveryTable::TakeOverdueNames(Duration min_hold_time) {
  const TimePoint now = loop_.GetTime();
  const Duration max_hold_time = std::max(
      min_hold_time, FromSeconds(tunables_.overdue_factor * ToSeconds(GetUsualHoldTime())));
  std::vector<std::string> names;
  std::erase_if(withheld_times_, [&](const auto& entry) {
    const auto& [name, withheld_time] = entry;
    const Delivery* delivery = FindFirstDelivery(name);
    const bool is_overdue =
        now >= (delivery == nullptr ? withheld_time : delivery->time) + max_hold_time ||
        now >= std::max(withheld_time, acknowledgement_time_) + tunables_.max_handover_wait;
    if (is_overdue) names.push_back(name);
    return is_overdue;
  });
  for (const std::string& name : names) {
    if (!IsHeld(name)) continue;
    if (loop_.HasPassed(kept_expiry_)) kept_names_.clear();
    if (kept_names_.empty()) first_kept_time_ = now;
    kept_names_.insert(name);
    handover_resume_time_ = now + GetKeepTime();
    kept_expiry_ = now + 3 * GetKeepTime();
  }
  return names;
}

void DeliveryTable::DescribeState(MemberState& state) const {
  const TimePoint now = loop_.GetTime();
  state.held_count = deliveries_.size();
  state.min_hold_time = min_hold_time_;
  state.min_service_time = std::ranges::min(service_times_);
  state.completed_count = completed_count_;
  if (meter_.IsBusy()) state.busy_time = meter_.GetPendingTime(now);
  state.service_time = FromSeconds(meter_.GetSecondsPerUnit());
  if (!kept_names_.empty() && now < kept_expiry_) {
    state.kept_name_count = kept_names_.size();
    state.kept_time = now - first_kept_time_;
  }
  if (!deliveries_.empty()) {
    state.oldest_held_age = now - deliveries_by_sequence_.begin()->second->second.time;
  }
}

}  // namespace rostrum
