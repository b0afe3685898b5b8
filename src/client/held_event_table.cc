#include "client/held_event_table.h"

#include <algorithm>
#include <ranges>

#include "protocol/names.h"

namespace rostrum::client {

void HeldEventTable::SetStartPositions(const session::SubscriptionPositions& positions) {
  for (const auto& [name, position] : positions) {
    positions_.SetPosition(name, position);
    if (is_group_member_) skipped_positions_.SetPosition(name, position);
  }
}

DeliveryId HeldEventTable::ApplyReply(const session::PollReply& reply) {
  ApplyWithdrawals(reply.withdrawn);
  for (const auto& [name, finished_position] : reply.finished_positions) {
    if (positions_.GetPosition(name) > finished_position) continue;
    for (PositionTable* table : {&positions_, &skipped_positions_, &untracked_positions_}) {
      if (table->GetPosition(name) > 0) table->SetPosition(name, 0);
    }
    untracked_versions_.erase(name);
  }
  const DeliveryId first_id = last_id_ + 1;
  for (const session::EventReply& event : reply.events) {
    Entry& entry =
        AddEntry(++last_id_, {0, event.name, event.version, event.last_version, event.epoch,
                              event.delivery_count, event.was_skipped, event.generation});
    entry.event.kind = event.kind;
    entry.step = event.step;
    unreturned_ids_.push_back(last_id_);
    positions_.SetPosition(event.name, event.last_version);
  }
  DiscardSuccessors();
  return first_id;
}

void HeldEventTable::ApplyWithdrawals(const WithdrawnEvents& withdrawn) {
  for (const DeliveryId id : withdrawn.finished_ids) EraseEntry(entries_.find(id));
  for (const DeliveryId id : withdrawn.untracked_ids) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end()) continue;
    const InFlightEvent& event = entry->second.event;
    untracked_positions_.SetPosition(
        event.name, std::max(untracked_positions_.GetPosition(event.name), event.last_version));
    if (event.generation != RecoveryGeneration{} && !event.was_skipped) {
      untracked_versions_[event.name] = {event.last_version, event.generation};
    }
    if (entry->second.state != State::kReturned) untracked_nacks_.push_back(event);
    EraseEntry(entry);
  }
  for (const DeliveryId id : withdrawn.repeated_ids) {
    const auto entry = entries_.find(id);
    if (entry != entries_.end()) RewindName(entry->second.event);
    EraseEntry(entry);
  }
}

void HeldEventTable::RewindName(const InFlightEvent& event) {
  for (PositionTable* table : {&positions_, &untracked_positions_}) {
    if (table->GetPosition(event.name) >= event.version) {
      table->SetPosition(event.name, event.version - 1);
    }
  }
}

HeldEventTable::Entry& HeldEventTable::AddEntry(DeliveryId id, InFlightEvent event) {
  event.id = id;
  Entry& entry = entries_.emplace_hint(entries_.end(), id, Entry{std::move(event)})->second;
  if (ids_by_key_) (*ids_by_key_)[GetKey(entry)] = id;
  return entry;
}

void HeldEventTable::EraseEntry(EntryMap::iterator entry) {
  if (entry == entries_.end()) return;
  const State state = entry->second.state;
  if (state == State::kBuffered) ++discard_count_;
  if (state == State::kNacked || state == State::kReleased) {
    released_keys_.erase(GetKey(entry->second));
  }
  if (!entry->second.return_time) RemoveUnreturnedId(entry->first);
  if (ids_by_key_) {
    // A repeat may have arrived while the nack of an untracked event was under way.
    const auto id = ids_by_key_->find(GetKey(entry->second));
    if (id != ids_by_key_->end() && id->second == entry->first) ids_by_key_->erase(id);
  }
  entries_.erase(entry);
}

void HeldEventTable::RemoveUnreturnedId(DeliveryId id) {
  unreturned_ids_.erase(std::ranges::lower_bound(unreturned_ids_, id));
}

bool HeldEventTable::IsBuffered(DeliveryId id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.state == State::kBuffered;
}

bool HeldEventTable::MarkReturned(DeliveryId id, TimePoint now) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.state != State::kBuffered) return false;
  RemoveUnreturnedId(id);
  entry->second.state = State::kReturned;
  entry->second.return_time = now;
  if (!is_group_member_) entries_.erase(entry);
  return true;
}

void HeldEventTable::ReleaseEntry(Entry& entry, State state) {
  if (std::exchange(entry.state, state) == State::kBuffered) ++discard_count_;
  released_keys_.insert(GetKey(entry));
  unreported_ids_.push_back(entry.event.id);
}

void HeldEventTable::DiscardSuccessors() {
  if (released_keys_.empty()) return;
  for (const DeliveryId id : unreturned_ids_) {
    Entry& entry = entries_.at(id);
    const auto released = released_keys_.lower_bound({entry.event.name, 0});
    if (entry.state == State::kBuffered && released != released_keys_.end() &&
        *released < GetKey(entry)) {
      ReleaseEntry(entry, State::kReleased);
    }
  }
}

void HeldEventTable::DiscardEvents(const std::vector<DeliveryId>& ids) {
  for (const DeliveryId id : ids) {
    if (IsBuffered(id)) ReleaseEntry(entries_.at(id), State::kReleased);
  }
  DiscardSuccessors();
}

void HeldEventTable::DiscardBufferedEvents() {
  const std::vector<DeliveryId> ids(unreturned_ids_.begin(), unreturned_ids_.end());
  if (is_group_member_) return DiscardEvents(ids);
  ApplyWithdrawals({.repeated_ids = ids});  // No node has a copy of the table.
}

void HeldEventTable::RecordRollback(const RollbackEvent& rollback) {
  for (auto& [id, entry] : entries_) {
    const std::string& name = entry.event.name;
    // No step is below std::nullopt, which stands for all steps in a rollback.
    if (entry.step > rollback.step && GetStreamName(name) == rollback.stream &&
        (rollback.pattern.empty() || MatchesPattern(rollback.pattern, name))) {
      entry.is_rolled_back = true;
      unreported_ids_.push_back(id);
    }
  }
}

std::optional<DeliveryId> HeldEventTable::FindReturnedEvent(const Event& event) {
  if (!ids_by_key_) {
    ids_by_key_.emplace();
    for (const auto& [id, entry] : entries_) (*ids_by_key_)[GetKey(entry)] = id;
  }
  const auto id = ids_by_key_->find({event.name, event.version});
  if (id == ids_by_key_->end()) return std::nullopt;
  const Entry& entry = entries_.at(id->second);
  if (!entry.return_time || entry.event.delivery_count != event.delivery_count) return std::nullopt;
  return id->second;
}

DeliveryReport HeldEventTable::RecordNack(DeliveryId id) {
  Entry& entry = entries_.at(id);
  if (entry.state == State::kReturned) {
    ReleaseEntry(entry, State::kNacked);
    DiscardSuccessors();
  }
  return MakeReport({id});
}

void HeldEventTable::ConfirmNack(DeliveryId id) {
  const auto entry = entries_.find(id);
  if (entry != entries_.end()) entry->second.state = State::kReleased;
}

void HeldEventTable::RecordUntrackedNack(const Event& event) {
  if (event.version == 0 || event.version > untracked_positions_.GetPosition(event.name) ||
      (ids_by_key_ && ids_by_key_->contains({event.name, event.version}))) {
    return;
  }
  untracked_nacks_.push_back(
      {0, event.name, event.version, event.last_version, Epoch{event.epoch}, event.delivery_count});
}

void HeldEventTable::ExemptFromLimit(DeliveryId id) {
  entries_.at(id).is_exempt = true;
  unreported_ids_.push_back(id);
}

void HeldEventTable::MarkInherited() {
  for (auto& [id, entry] : entries_) entry.is_inherited = entry.is_exempt = true;
}

DeliveryReport HeldEventTable::MakeReport(const std::vector<DeliveryId>& changed_ids) {
  if (!is_group_member_) return {};
  DeliveryReport report{
      ++report_count_, last_id_, {unreturned_ids_.begin(), unreturned_ids_.end()}};
  for (const DeliveryId id : changed_ids) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end()) continue;
    if (entry->second.state == State::kNacked) report.nacked_ids.push_back(id);
    if (entry->second.state == State::kReleased) report.released_ids.push_back(id);
    if (entry->second.is_rolled_back) report.rolled_back_ids.push_back(id);
    if (entry->second.is_exempt) report.exempt_ids.push_back(id);
  }
  return report;
}

DeliveryId HeldEventTable::FindWithdrawnId() {
  do {
    last_reused_id_ = last_reused_id_ % last_id_ + 1;
  } while (entries_.contains(last_reused_id_));
  return last_reused_id_;
}

std::vector<InFlightEvent> HeldEventTable::RestoreUntrackedNacks() {
  std::vector<InFlightEvent> events;
  for (; !untracked_nacks_.empty() && events.size() < session::kMaxPositionsPerPage &&
         entries_.size() < last_id_;
       untracked_nacks_.pop_front()) {
    InFlightEvent& event = untracked_nacks_.front();
    if (event.version > untracked_positions_.GetPosition(event.name) ||
        released_keys_.contains({event.name, event.version})) {
      continue;
    }
    Entry& entry = AddEntry(FindWithdrawnId(), std::move(event));
    entry.return_time.emplace();
    ReleaseEntry(entry, State::kNacked);
    events.push_back(entry.event);
  }
  if (!events.empty()) DiscardSuccessors();
  return events;
}

DeliveryReport HeldEventTable::TakeReport() {
  std::vector<InFlightEvent> restored_events = RestoreUntrackedNacks();
  DeliveryReport report = MakeReport(std::exchange(unreported_ids_, {}));
  report.restored_events = std::move(restored_events);
  return report;
}

DeliveryReport HeldEventTable::BeginResumption() {
  RestoreUntrackedNacks();  // The pages have their events.
  const auto ids = entries_ | std::views::keys;
  unreported_ids_.clear();
  return MakeReport({ids.begin(), ids.end()});
}

session::AddPositionsRequest HeldEventTable::ReadPage(PageCursor& cursor, TimePoint now) const {
  session::AddPositionsRequest page;
  page.positions = positions_.ReadPage(cursor.last_name, session::kMaxPositionsPerPage);
  page.has_more_positions = page.positions.size() == session::kMaxPositionsPerPage;
  if (!page.positions.empty()) cursor.last_name = page.positions.rbegin()->first;
  if (!is_group_member_) return page;
  for (const auto& [name, position] : page.positions) {
    const Version skipped_position = skipped_positions_.GetPosition(name);
    if (skipped_position > 0) page.skipped_positions.emplace(name, skipped_position);
    const auto untracked = untracked_versions_.find(name);
    if (untracked != untracked_versions_.end()) page.untracked_versions.insert(*untracked);
  }
  auto entry = entries_.upper_bound(cursor.last_id);
  for (; entry != entries_.end() && page.in_flight_events.size() < session::kMaxPositionsPerPage;
       ++entry) {
    page.in_flight_events.push_back(entry->second.event);
    page.in_flight_events.back().age = now - entry->second.return_time.value_or(now);
    cursor.last_id = entry->first;
  }
  page.has_more_positions |= entry != entries_.end();
  return page;
}

}  // namespace rostrum::client
