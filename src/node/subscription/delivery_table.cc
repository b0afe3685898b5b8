#include "node/subscription/delivery_table.h"

#include <algorithm>
#include <ranges>

namespace rostrum {
namespace {

constexpr size_t kMaxTrackedDeliveryCount = 65536;
// Bounds the size of a notice, and the time of one call.
constexpr size_t kMaxListedDeliveryCount = 8192;
constexpr int kMaxServiceTimeGrowth = 2;

}  // namespace

DeliveryId DeliveryTable::RecordDelivery(const ShardEvent& event, RecoveryGeneration generation,
                                         bool is_first_of_poll) {
  if (!tracks_all_deliveries_ && deliveries_.size() >= kMaxTrackedDeliveryCount) {
    UntrackOldestDelivery();
  }
  Delivery& delivery =
      AddDelivery({event.name, event.version},
                  {event.last_version, loop_.GetTime(), ++last_id_, event.epoch,
                   event.delivery_count, event.was_skipped, generation, event.kind});
  SetTimer(delivery, delivery.time);
  if (is_first_of_poll) presumed_id_ = last_id_;
  return last_id_;
}

void DeliveryTable::RestoreReport(const DeliveryReport& report) {
  RecordReturnedEvents(report);
  last_id_ = report.last_id;
}

void DeliveryTable::RestoreDelivery(const InFlightEvent& event) {
  if (event.version == 0 || event.id > last_id_ || HasDelivery(event.id)) return;
  Delivery& delivery =
      AddDelivery({event.name, event.version},
                  {event.last_version, loop_.GetTime(), event.id, event.epoch, event.delivery_count,
                   event.was_skipped, event.generation, event.kind, /*is_detached=*/true});
  if (IsReturned(event.id)) SetTimer(delivery, delivery.time - event.age);
  delivery.was_overdue = loop_.HasPassed(delivery.expiry);
}

void DeliveryTable::RestoreUntrackedVersions(const UntrackedVersions& versions) {
  untracked_versions_.insert(versions.begin(), versions.end());
}

void DeliveryTable::RestoreUntrackedDelivery(const InFlightEvent& event) {
  if (!deliveries_.contains({event.name, event.version})) return RestoreDelivery(event);
  if (!HasDelivery(event.id)) withdrawn_.finished_ids.push_back(event.id);
}

DeliveryTable::Delivery& DeliveryTable::AddDelivery(Key key, Delivery delivery) {
  auto entry = deliveries_.lower_bound(key);
  if (entry != deliveries_.end() && entry->first == key) {
    entry = WithdrawDelivery(entry, withdrawn_.finished_ids);  // The new one replaces it.
  }
  entry = deliveries_.emplace_hint(entry, std::move(key), delivery);
  IdMap& ids = GetIds(delivery);
  ids.emplace_hint(ids.end(), delivery.id, entry);
  return entry->second;
}

void DeliveryTable::UntrackOldestDelivery() {
  for (auto entry = held_ids_.upper_bound(last_untracked_id_);
       entry != held_ids_.end() && entry->first <= reported_id_; ++entry) {
    last_untracked_id_ = entry->first;
    const auto& [key, delivery] = *entry->second;
    if (IsInClientBuffer(delivery.id) || delivery.is_releasing) continue;
    if (delivery.generation != RecoveryGeneration{} && !delivery.was_skipped) {
      untracked_versions_[key.first] = {delivery.last_version, delivery.generation};
    }
    WithdrawDelivery(entry->second, withdrawn_.untracked_ids);
    return;
  }
}

DeliveryTable::DeliveryMap::iterator DeliveryTable::WithdrawDelivery(
    DeliveryMap::iterator delivery, std::vector<DeliveryId>& withdrawn_ids) {
  Delivery& state = delivery->second;
  withdrawn_ids.push_back(state.id);
  SetTimer(state, kNoDeadline);
  if (state.is_exempt) --exempt_count_;
  if (state.is_releasing) --releasing_count_;
  GetIds(state).erase(state.id);
  return deliveries_.erase(delivery);
}

void DeliveryTable::SetTimer(Delivery& delivery, TimePoint start_time) {
  if (ack_timeout_ <= Duration::zero()) return;
  expiries_.erase({delivery.expiry, delivery.id});
  delivery.expiry = start_time == kNoDeadline ? kNoDeadline : AddTimeout(start_time, ack_timeout_);
  if (delivery.expiry != kNoDeadline) expiries_.emplace(delivery.expiry, delivery.id);
}

std::pair<DeliveryId, bool> DeliveryTable::TakeNextExpiry() {
  Delivery& delivery = FindDelivery(expiries_.begin()->second).value()->second;
  SetTimer(delivery, kNoDeadline);
  return {delivery.id, !delivery.was_overdue};
}

// `ack_timeout` runs from the poll that returns an event. Until the client mentions the event, it
// runs from the delivery, since the reply may be unread.
void DeliveryTable::RecordReturnedEvents(const DeliveryReport& report) {
  if (report.sequence <= report_sequence_) return;
  report_sequence_ = report.sequence;
  const DeliveryId previous_id = std::exchange(reported_id_, report.last_id);
  std::vector<DeliveryId> ids = std::exchange(unreturned_ids_, report.unreturned_ids);
  if (ack_timeout_ <= Duration::zero()) return;
  for (DeliveryId id = previous_id; id < std::min(reported_id_, last_id_);) ids.push_back(++id);
  for (const DeliveryId id : ids) {
    if (const auto delivery = FindDelivery(id)) {
      SetTimer((*delivery)->second, IsReturned(id) ? loop_.GetTime() : kNoDeadline);
    }
  }
}

bool DeliveryTable::IsInClientBuffer(DeliveryId id) const {
  return std::ranges::binary_search(unreturned_ids_, id);
}

bool DeliveryTable::HasPendingEvents() const {
  return releasing_count_ > 0 ||
         std::ranges::any_of(unreturned_ids_, [this](DeliveryId id) { return HasDelivery(id); });
}

bool DeliveryTable::HasDataInFlight() const {
  return std::ranges::any_of(deliveries_, [](const auto& entry) {
    return entry.second.kind == EventKind::kData && !entry.second.is_exempt;
  });
}

std::optional<DeliveryTable::DeliveryMap::iterator> DeliveryTable::FindDelivery(
    DeliveryId id) const {
  for (const IdMap* ids : {&held_ids_, &detached_ids_}) {
    if (const auto entry = ids->find(id); entry != ids->end()) return entry->second;
  }
  return std::nullopt;
}

InFlightEvent DeliveryTable::GetEvent(DeliveryId id) const {
  const auto& [key, delivery] = *FindDelivery(id).value();
  return {id,
          key.first,
          key.second,
          delivery.last_version,
          delivery.epoch,
          delivery.delivery_count,
          delivery.was_skipped,
          delivery.generation};
}

bool DeliveryTable::IsHeld(const std::string& name) const {
  const Delivery* delivery = FindFirstDelivery(name);
  return delivery != nullptr && !delivery->is_detached;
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
       delivery = WithdrawDelivery(delivery, withdrawn_.finished_ids), ++event_count) {
    const Duration hold_time = loop_.GetTime() - delivery->second.time;
    min_hold_time_ = completed_count_ == 0
                         ? hold_time
                         : std::min(hold_time, min_hold_time_ + (hold_time - min_hold_time_) / 256);
    hold_times_[completed_count_++ % hold_times_.size()] = hold_time;
  }
  return event_count;
}

void DeliveryTable::FinishDelivery(DeliveryId id) {
  const auto delivery = FindDelivery(id);
  if (!delivery) return;
  const std::string name = (*delivery)->first.first;
  if (!(*delivery)->second.is_detached) acknowledgement_time_ = loop_.GetTime();
  WithdrawDelivery(*delivery, withdrawn_.finished_ids);
  if (!IsHeld(name)) kept_names_.erase(name);
}

void DeliveryTable::FinishName(const std::string& name) {
  auto delivery = deliveries_.lower_bound({name, 0});
  while (delivery != deliveries_.end() && delivery->first.first == name) {
    delivery = WithdrawDelivery(delivery, withdrawn_.finished_ids);
  }
  untracked_versions_.erase(name);
  DetachName(name);
}

FailedDelivery DeliveryTable::MakeFailure(const DeliveryMap::value_type& entry, bool may_park) {
  const auto& [key, delivery] = entry;
  return {key.first, key.second, delivery.delivery_count, may_park, delivery.epoch};
}

std::vector<FailedDelivery> DeliveryTable::TakeBackDeliveries(const std::string& name,
                                                              Version version) {
  std::vector<FailedDelivery> failures;
  for (auto delivery = deliveries_.lower_bound({name, version});
       delivery != deliveries_.end() && delivery->first.first == name;
       delivery = WithdrawDelivery(delivery, withdrawn_.repeated_ids)) {
    if (IsReturned(delivery->second.id) && failures.size() < kMaxListedDeliveryCount) {
      const bool may_park = delivery->first.second == version && delivery->second.may_park;
      failures.push_back(MakeFailure(*delivery, may_park));
    }
  }
  return failures;
}

void DeliveryTable::SetDetached(const std::string& name, bool is_detached) {
  for (auto entry = deliveries_.lower_bound({name, 0});
       entry != deliveries_.end() && entry->first.first == name; ++entry) {
    Delivery& delivery = entry->second;
    auto id = GetIds(delivery).extract(delivery.id);
    delivery.is_detached = is_detached;
    GetIds(delivery).insert(std::move(id));
    if (!delivery.is_permanently_exempt && std::exchange(delivery.is_exempt, false))
      --exempt_count_;
  }
}

void DeliveryTable::DetachName(const std::string& name) {
  SetDetached(name, true);
  withheld_times_.erase(name);
  kept_names_.erase(name);
}

void DeliveryTable::AttachName(const std::string& name) {
  SetDetached(name, false);
  MarkUnverified(name);
}

void DeliveryTable::MarkUnverified(const std::string& name) {
  for (auto entry = deliveries_.lower_bound({name, 0});
       entry != deliveries_.end() && entry->first.first == name; ++entry) {
    MarkUnverified(entry->second.id);
  }
}

bool DeliveryTable::BeginRelease(DeliveryId id, bool may_park) {
  const auto delivery = FindDelivery(id);
  if (!delivery || std::exchange((*delivery)->second.is_releasing, true)) return false;
  (*delivery)->second.may_park = may_park;
  ++releasing_count_;
  return true;
}

// A name's events are returned in order. The successors of a detached event may be untracked.
bool DeliveryTable::MayHaveReturnedSuccessor(DeliveryId id) const {
  if (!IsReturned(id)) return false;
  const DeliveryMap::iterator delivery = FindDelivery(id).value();
  const auto next = std::next(delivery);
  return delivery->second.is_detached ||
         (next != deliveries_.end() && next->first.first == delivery->first.first &&
          !IsInClientBuffer(next->second.id));
}

bool DeliveryTable::HasReleasingPredecessor(DeliveryId id) const {
  if (releasing_count_ < 2 || !IsReturned(id)) return false;
  const DeliveryMap::const_iterator delivery = FindDelivery(id).value();
  return std::any_of(deliveries_.lower_bound({delivery->first.first, 0}), delivery,
                     [](const auto& entry) { return entry.second.is_releasing; });
}

void DeliveryTable::ExemptPermanently(DeliveryId id) {
  const auto entry = FindDelivery(id);
  if (!entry) return;
  Delivery& delivery = (*entry)->second;
  delivery.is_permanently_exempt = true;
  if (!std::exchange(delivery.is_exempt, true)) ++exempt_count_;
}

void DeliveryTable::ExemptFromLimit(DeliveryId id) {
  const auto entry = detached_ids_.find(id);
  if (entry == detached_ids_.end()) return;
  if (!std::exchange(entry->second->second.is_exempt, true)) ++exempt_count_;
}

std::vector<DeliveryId> DeliveryTable::ListNextDetachedIds(size_t max_count) {
  std::vector<DeliveryId> ids;
  for (auto entry = detached_ids_.upper_bound(last_checked_id_);
       ids.size() < std::min(max_count, detached_ids_.size()); ++entry) {
    if (entry == detached_ids_.end()) entry = detached_ids_.begin();
    last_checked_id_ = ids.emplace_back(entry->first);
  }
  return ids;
}

std::vector<VersionRange> DeliveryTable::ListGaps(const std::string& name, VersionRange range,
                                                  RecoveryGeneration generation) const {
  const auto untracked = untracked_versions_.find(name);
  if (untracked != untracked_versions_.end() && untracked->second.generation >= generation) {
    range.first = std::max(range.first, untracked->second.version + 1);
  }
  std::vector<VersionRange> gaps;
  for (auto entry = deliveries_.lower_bound({name, range.first});
       entry != deliveries_.end() && entry->first.first == name; ++entry) {
    if (entry->second.generation < generation) continue;
    if (entry->first.second > range.first) gaps.push_back({range.first, entry->first.second - 1});
    range.first = entry->second.last_version + 1;
  }
  if (range.first <= range.last) gaps.push_back(range);
  return gaps;
}

void DeliveryTable::UpdateBusyTime(bool has_other_work) {
  meter_.SetBusy(has_other_work || !held_ids_.empty(), loop_.GetTime());
}

std::optional<DeliveryTable::HeldEvent> DeliveryTable::FindLaggingName(Duration min_age) const {
  constexpr size_t kMaxInspectedCount = 64;
  for (const auto& [id, delivery] : held_ids_ | std::views::take(kMaxInspectedCount)) {
    if (!loop_.HasPassed(delivery->second.time + min_age)) break;
    const auto& [name, version] = delivery->first;
    const auto next = std::next(delivery);
    if (next != deliveries_.end() && next->first.first == name && !IsWithheld(name)) {
      return HeldEvent{name, version, delivery->second.time};
    }
  }
  return std::nullopt;
}

void DeliveryTable::RecordFinalReport(bool will_resume) {
  presumed_id_ = 0;
  will_resume_ = will_resume;
}

std::vector<FailedDelivery> DeliveryTable::ListFailuresAtEnd() const {
  std::vector<FailedDelivery> failures;
  for (const IdMap* ids : {&held_ids_, &detached_ids_}) {
    for (const auto& [id, entry] : *ids) {
      if (id > std::max(reported_id_, presumed_id_) || failures.size() >= kMaxListedDeliveryCount) {
        break;
      }
      const Delivery& delivery = entry->second;
      if (IsInClientBuffer(id)) continue;
      if (delivery.is_releasing) {
        failures.push_back(MakeFailure(*entry, delivery.may_park));
      } else if (!delivery.is_detached && !will_resume_) {
        failures.push_back(MakeFailure(*entry, /*may_park=*/true));
      }
    }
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
  state.held_count = held_count();
  state.min_hold_time = min_hold_time_;
  state.min_service_time = std::ranges::min(service_times_);
  state.completed_count = completed_count_;
  if (meter_.IsBusy()) state.busy_time = meter_.GetPendingTime(now);
  state.service_time = FromSeconds(meter_.GetSecondsPerUnit());
  if (!kept_names_.empty() && now < kept_expiry_) {
    state.kept_name_count = kept_names_.size();
    state.kept_time = now - first_kept_time_;
  }
  if (!held_ids_.empty()) state.oldest_held_age = now - held_ids_.begin()->second->second.time;
}

}  // namespace rostrum
