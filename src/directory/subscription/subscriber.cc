#include "directory/subscription/subscriber.h"

#include <algorithm>

#include "directory/subscription/deferred_destruction.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

// These bound the time for which one batch occupies the consensus loop.
constexpr size_t kMaxNamesPerBatch = 2048;
constexpr uint64_t kMaxBatchCost = kMiB;

}  // namespace

Subscriber::Subscriber(EventLoop& loop, const EventSource& source,
                       PendingRollbacks& pending_rollbacks, const FailedDeliveries& failures,
                       const RegisterSubscriberRequest& request)
    : loop_(loop),
      source_(source),
      pending_rollbacks_(pending_rollbacks),
      failures_(failures),
      spec_(request.spec),
      node_(request.node),
      incarnation_(request.incarnation),
      token_{loop.GenerateRandom()},
      registration_sequence_(request.sequence),
      changed_(loop) {
  for (const std::string& pattern : spec_.patterns) patterns_.AddPattern(pattern, spec_.id);
  AddPage(request, loop.GetTime());
  if (!spec_.group.empty()) return;
  for (const std::string& pattern : spec_.patterns) existing_names_.AddPattern(pattern);
}

Subscriber::~Subscriber() {
  NotifyChange();
  DestroyInSteps(loop_, std::move(cursors_));
  DestroyInSteps(loop_, std::move(pending_releases_));
  for (FormerPositions& former : former_positions_)
    DestroyInSteps(loop_, std::move(former.cursors));
}

void Subscriber::AddPage(const RegisterSubscriberRequest& page, TimePoint now) {
  for (const auto& [name, position] : page.positions) {
    if (spec_.group.empty() && !cursors_.contains(name)) {
      idle_positions_.SetPosition(name, position);
      continue;
    }
    // The name may have been granted since the first page, but none of its events has been sent.
    Cursor& cursor = GetCursor(name)->second;
    cursor.position = position;
    cursor.is_claimed = page.claims.contains(name);
  }
  for (const auto& [name, position] : page.skipped_positions) {
    GetCursor(name)->second.skipped_position = position;
  }
  for (const std::string& name : page.held_names) GetCursor(name)->second.is_held = true;
  for (const auto& [name, ranges] : page.finished_ranges) FindUnfinishedVersion(name, ranges);
  ++page_count_;
  last_request_time_ = now;
}

void Subscriber::FindUnfinishedVersion(const std::string& name,
                                       const std::vector<VersionRange>& ranges) {
  if (!MatchesName(name)) return;
  for (const VersionRange& range : ranges) {
    std::optional<VersionEvent> event = source_.FindNextEvent(name, spec_.group, range.first - 1);
    while (event && event->is_returned && event->version < range.last) {
      event = source_.FindNextEvent(name, spec_.group, event->version);
    }
    if (!event || event->is_returned || event->version > range.last) continue;
    unfinished_versions_[name] = event->version;
    return;
  }
}

bool Subscriber::MatchesName(std::string_view name) const {
  return !patterns_.FindMatches(name).empty();
}

Version Subscriber::GetPosition(std::string_view name) const {
  const auto cursor = cursors_.find(name);
  return cursor == cursors_.end() ? idle_positions_.GetPosition(name) : cursor->second.position;
}

Version Subscriber::GetSkippedPosition(std::string_view name) const {
  if (!spec_.has_started_at_latest) return 0;
  const auto cursor = cursors_.find(name);
  return cursor == cursors_.end() ? 0 : cursor->second.skipped_position;
}

std::optional<VersionEvent> Subscriber::FindNextEvent(std::string_view name) const {
  return source_.FindNextEvent(name, spec_.group, GetPosition(name));
}

bool Subscriber::HoldsVersion(std::string_view name) const {
  const auto cursor = cursors_.find(name);
  if (cursor == cursors_.end() || !(cursor->second.is_held || cursor->second.is_claimed)) {
    return false;
  }
  const std::optional<VersionEvent> event = FindFirstUnskippedEvent(name);
  return event && event->version <= cursor->second.position;
}

std::optional<Version> Subscriber::FindMissedVersion(std::string_view name) const {
  constexpr int kMaxInspectedVersionCount = 64;
  const auto cursor = cursors_.find(name);
  if (cursor == cursors_.end()) return std::nullopt;
  std::optional<Version> first_version;
  Version position = 0;
  for (int count = 0; count < kMaxInspectedVersionCount; ++count) {
    const std::optional<VersionEvent> event = source_.FindNextEvent(name, spec_.group, position);
    if (!event || event->version > cursor->second.position) break;
    if (!event->is_returned && event->version <= cursor->second.skipped_position) {
      position = cursor->second.skipped_position;
      continue;
    }
    if (!event->is_returned || sent_returned_versions_.contains({cursor->first, event->version}))
      return std::nullopt;
    position = event->version;
    if (!first_version) first_version = position;
  }
  return first_version;
}

Subscriber::CursorMap::iterator Subscriber::GetCursor(std::string_view name) {
  auto cursor = cursors_.lower_bound(name);
  if (cursor == cursors_.end() || cursor->first != name) {
    cursor =
        cursors_.emplace_hint(cursor, name, Cursor{.position = idle_positions_.GetPosition(name)});
  }
  ApplyRevocation(cursor);
  return cursor;
}

void Subscriber::GrantName(std::string_view name, const Grant& grant) {
  const auto cursor = GetCursor(name);
  cursor->second.grant = grant;
  cursor->second.is_granted = true;
  if (spec_.group.empty()) cursor->second.latest_version = source_.GetLatestVersion(name);
  MarkReady(cursor);
}

void Subscriber::RevokeName(std::string_view name) {
  const auto cursor = cursors_.find(name);
  if (cursor == cursors_.end()) return;
  cursor->second.is_granted = false;
  if (cursor->second.is_claimed) RequestRelease(name, kUnconditionalRelease);
}

void Subscriber::RevokeAllNames() {
  ++revocation_count_;
  next_revoked_name_ = "";
  NotifyChange();
}

void Subscriber::ApplyRevocation(CursorMap::iterator cursor) {
  auto& [name, state] = *cursor;
  if (std::exchange(state.revocation_count, revocation_count_) == revocation_count_) return;
  state.is_granted = false;
  if (state.is_claimed) pending_releases_[name] = kUnconditionalRelease;
}

void Subscriber::ContinueRevocation() {
  if (!next_revoked_name_) return;
  auto cursor = cursors_.lower_bound(*next_revoked_name_);
  for (size_t count = 0; count < kMaxNamesPerBatch && cursor != cursors_.end(); ++count) {
    ApplyRevocation(cursor++);
  }
  next_revoked_name_ = cursor == cursors_.end() ? std::nullopt : std::optional(cursor->first);
}

void Subscriber::RequestRelease(std::string_view name, Version max_position) {
  pending_releases_[std::string(name)] = max_position;
  NotifyChange();
}

bool Subscriber::HasClaim(std::string_view name) const {
  const auto cursor = cursors_.find(name);
  return cursor != cursors_.end() && cursor->second.is_claimed;
}

void Subscriber::ForgetReturnedVersions(const std::string& name, VersionRange range) {
  if (sent_returned_versions_.empty()) return;
  sent_returned_versions_.erase(sent_returned_versions_.lower_bound({name, range.first}),
                                sent_returned_versions_.upper_bound({name, range.last}));
}

void Subscriber::ReportAcknowledgement(AckNotice notice) {
  if (!HasClaim(notice.name)) return;
  ForgetReturnedVersions(notice.name, {notice.first_version, notice.last_version});
  pending_acks_.push_back(std::move(notice));
  NotifyChange();
}

void Subscriber::ReportWithholding(std::string_view name, bool is_withheld) {
  pending_withholdings_[std::string(name)] = is_withheld;
  NotifyChange();
}

void Subscriber::AnnounceVersion(VersionRecord record) {
  // An announcement is a hint, which the batch's credit does not cover.
  constexpr size_t kMaxAnnouncementCount = 256;
  if (record.object.IsInline() || pending_announcements_.size() >= kMaxAnnouncementCount) return;
  record.metadata.attributes.clear();
  record.lineage.reset();
  pending_announcements_.push_back(std::move(record));
  NotifyChange();
}

void Subscriber::AnnouncePlan() {
  has_new_plan_ = true;
  NotifyChange();
}

void Subscriber::RemoveDeletedPattern(const std::string& pattern) {
  has_deleted_pattern_ = true;
  patterns_.RemovePattern(pattern, spec_.id);
  existing_names_.RemovePattern(pattern);
  std::erase(spec_.patterns, pattern);
  for (const std::string& name : step_gate_.ReleaseAllNames(GetStreamName(pattern))) {
    MarkReady(GetCursor(name));
  }
  ResumeDeferredNames();
}

std::list<Subscriber::FormerPositions> Subscriber::TakeFormerPositions(
    const SubscriptionSpec& next_spec) {
  // The node omits a pattern once it knows of the deletion, which may be before the shard does.
  if (!spec_.group.empty() || (!has_deleted_pattern_ && spec_.patterns == next_spec.patterns)) {
    return {};
  }
  former_positions_.push_back(
      {std::move(cursors_), std::move(idle_positions_), deleted_stream_epoch_});
  return std::exchange(former_positions_, {});
}

void Subscriber::InheritFormerPositions(std::list<FormerPositions> positions) {
  if (positions.empty()) return;
  has_deleted_pattern_ = true;
  deleted_stream_epoch_ = positions.back().deleted_stream_epoch;
  former_positions_ = std::move(positions);
}

void Subscriber::ScanFormerPositions() {
  if (former_positions_.empty()) return;
  FormerPositions& former = former_positions_.front();
  for (size_t count = 0; count < kMaxNamesPerBatch && !former.cursors.empty(); ++count) {
    const auto cursor = former.cursors.extract(former.cursors.begin());
    GrantDeletedVersions(cursor.key(),
                         std::max(cursor.mapped().position, cursor.mapped().latest_version));
  }
  const std::map<std::string, Version> page =
      former.idle_positions.ReadPage(former.last_scanned_name, kMaxNamesPerBatch);
  for (const auto& [name, position] : page) GrantDeletedVersions(name, position);
  if (!page.empty()) former.last_scanned_name = page.rbegin()->first;
  if (former.cursors.empty() && page.size() < kMaxNamesPerBatch) former_positions_.pop_front();
}

void Subscriber::GrantDeletedVersions(std::string_view name, Version latest_version) {
  if (MatchesName(name) || latest_version <= GetPosition(name)) return;
  const auto cursor = GetCursor(name);
  cursor->second.latest_version = std::max(cursor->second.latest_version, latest_version);
  cursor->second.is_granted = true;
  MarkReady(cursor);
}

void Subscriber::OnRunRecordApplied(std::string_view stream) {
  for (const std::string& name : step_gate_.ReleaseNames(stream)) {
    const auto cursor = GetCursor(name);
    cursor->second.is_granted |= spec_.group.empty();
    MarkReady(cursor);
  }
  const auto is_in_stream = [&](std::string_view pattern) {
    return GetStreamName(pattern) == stream;
  };
  if (std::ranges::any_of(spec_.patterns, is_in_stream)) NotifyChange();
}

void Subscriber::OnPendingRollbackEnded() {
  if (!std::exchange(awaits_rollback_, false)) return;
  ResumeDeferredNames();
  NotifyChange();
}

void Subscriber::ResumeDeferredNames() {
  ready_names_.insert(ready_names_.end(), deferred_names_.begin(), deferred_names_.end());
  deferred_names_.clear();
}

void Subscriber::MarkReady(CursorMap::iterator cursor) {
  if (!std::exchange(cursor->second.is_ready, true)) ready_names_.push_back(cursor);
  NotifyChange();
}

void Subscriber::MarkIdle(CursorMap::iterator cursor) {
  cursor->second.is_ready = false;
  if (!spec_.group.empty() || cursor->second.position < cursor->second.latest_version) return;
  idle_positions_.SetPosition(cursor->first, cursor->second.position);
  cursors_.erase(cursor);
}

Subscriber::RequestEffects Subscriber::AcceptRequest(FetchEventsRequest request, TimePoint now) {
  RequestEffects effects;
  if (unconfirmed_batch_ && unconfirmed_batch_->number == request.received_batch) {
    unconfirmed_batch_.reset();
    for (const auto& [name, position] : request.released_positions) {
      const auto cursor = cursors_.find(name);
      if (cursor == cursors_.end()) continue;
      cursor->second.position = position;
      cursor->second.is_claimed = false;
      ForgetReturnedVersions(name, {0, std::numeric_limits<Version>::max()});
      cursor->second.is_held = std::ranges::binary_search(request.held_names, name);
      MarkReady(cursor);
      effects.released_names.push_back(name);
    }
  }
  for (NameChange& change : std::exchange(request.changes, {})) {
    if (change.number <= change_count_) continue;
    change_count_ = change.number;
    if (const auto cursor = cursors_.find(change.name);
        cursor != cursors_.end() && change.kind == NameChangeKind::kReturn) {
      cursor->second.position = std::min(cursor->second.position, change.position);
      MarkReady(cursor);
    }
    effects.changes.push_back(std::move(change));
  }
  ResumeDeferredNames();
  last_request_ = std::move(request);
  last_request_time_ = now;
  NotifyChange();
  return effects;
}

EventBatch Subscriber::CollectBatch() {
  EventBatch batch{.change_count = change_count_, .shard_generation = source_.GetShardGeneration()};
  if (!CollectNotices(batch)) return batch;
  if (!step_gate_.HasSameRollbacks()) {
    batch.rollbacks = step_gate_.ListNewRollbacks();
    return batch;
  }
  existing_names_.VisitNextNames(source_, [this](std::string_view name) { GrantName(name, {}); });
  ContinueRevocation();
  ScanFormerPositions();
  uint64_t batch_cost = 0;
  const uint64_t credit = std::min(last_request_.credit_bytes, kMaxBatchCost);
  for (size_t count = 0; count < kMaxNamesPerBatch && !ready_names_.empty() && batch_cost < credit;
       ++count) {
    const auto cursor = ready_names_.front();
    ready_names_.pop_front();
    ApplyRevocation(cursor);
    // A release can move the position back, so the name waits for the node's answer.
    const bool is_blocked =
        pending_releases_.contains(cursor->first) ||
        std::ranges::binary_search(last_request_.saturated_names, cursor->first);
    if (!cursor->second.is_granted || (!is_blocked && CollectEvents(cursor, batch_cost, batch))) {
      MarkIdle(cursor);
    } else {
      deferred_names_.push_back(cursor);
    }
  }
  while (!pending_releases_.empty() && batch.releases.size() < kMaxNamesPerBatch) {
    batch.releases.insert(pending_releases_.extract(pending_releases_.begin()));
  }
  batch.refusal = step_gate_.GetRefusal();
  if (!spec_.group.empty()) CollectFinishedNames(batch);
  return batch;
}

// A version that was acknowledged as lost can return, so an event must not overtake a notice.
bool Subscriber::CollectNotices(EventBatch& batch) {
  while (!pending_acks_.empty() && batch.acknowledgements.size() < kMaxNamesPerBatch) {
    batch.acknowledgements.push_back(std::move(pending_acks_.front()));
    pending_acks_.pop_front();
  }
  while (!pending_withholdings_.empty() && batch.withheld_names.size() < kMaxNamesPerBatch) {
    batch.withheld_names.insert(pending_withholdings_.extract(pending_withholdings_.begin()));
  }
  while (!unfinished_versions_.empty() && batch.unfinished_versions.size() < kMaxNamesPerBatch) {
    batch.unfinished_versions.insert(unfinished_versions_.extract(unfinished_versions_.begin()));
  }
  batch.upcoming_versions = std::exchange(pending_announcements_, {});
  batch.has_new_plan = std::exchange(has_new_plan_, false);
  return pending_acks_.empty() && unfinished_versions_.empty();
}

// Each event adds at most one cursor, so inspecting two keeps the finished ones in the minority.
void Subscriber::CollectFinishedNames(EventBatch& batch) {
  auto cursor = cursors_.lower_bound(next_inspected_name_);
  for (size_t count = 2 * (batch.events.size() + batch.releases.size());
       count > 0 && cursor != cursors_.end(); --count) {
    const auto& [name, state] = *cursor;
    if (state.is_granted || state.is_claimed || state.is_ready ||
        !source_.HasConsumedName(name, spec_.group)) {
      ++cursor;
      continue;
    }
    batch.finished_positions.emplace(name, state.position);
    step_gate_.ForgetName(name);
    cursor = cursors_.erase(cursor);
  }
  next_inspected_name_ = cursor == cursors_.end() ? "" : cursor->first;
}

bool Subscriber::CollectEvents(CursorMap::iterator cursor, uint64_t& batch_cost,
                               EventBatch& batch) {
  auto& [name, state] = *cursor;
  if (has_deleted_pattern_ && !MatchesName(name)) {
    CollectDeletedVersions(cursor, batch_cost, batch);
    return true;
  }
  if (std::exchange(state.is_held, false) && !std::exchange(state.is_claimed, true)) {
    batch.restored_claims.emplace(name, state.grant.rate);
  }
  // An equal share of the credit makes a lagging subscriber advance on all of its names together.
  const size_t name_count = ready_names_.size() + deferred_names_.size() + 1;
  const uint64_t share =
      std::clamp<uint64_t>(last_request_.credit_bytes / name_count, 1, kNameWindowBytes);
  for (const uint64_t cost_limit = batch_cost + share; batch_cost < cost_limit;) {
    std::optional<VersionEvent> event = source_.FindNextEvent(name, spec_.group, state.position);
    if (!event || event->version > state.grant.max_version ||
        failures_.IsParked(spec_.group, name, *event)) {
      return true;
    }
    event->last_version = std::min(event->last_version, state.grant.max_version);
    const std::optional<int64_t> step = event->record ? event->record->metadata.step : std::nullopt;
    if (step && !pending_rollbacks_.AdmitVersion(name, *step)) {
      awaits_rollback_ = true;
      return false;
    }
    if (!step_gate_.AdmitEvent(*event, batch)) return true;
    state.position = event->last_version;
    if (event->is_returned) sent_returned_versions_.emplace(name, event->version);
    state.is_claimed = state.grant.rate != 0;
    batch.events.push_back(
        {event->kind, name, event->version, event->last_version, std::move(event->record),
         state.grant.rate, step, source_.GetAppliedMap().epoch, state.grant.producer,
         state.grant.move_count, failures_.GetDeliveryCount(spec_.group, name, event->version) + 1,
         event->is_returned});
    batch_cost += batch.events.back().GetCost();
  }
  return state.position >= source_.GetLatestVersion(name);
}

// The source may already have the name of the stream's successor.
void Subscriber::CollectDeletedVersions(CursorMap::iterator cursor, uint64_t& batch_cost,
                                        EventBatch& batch) {
  auto& [name, state] = *cursor;
  if (state.position >= state.latest_version) return;
  batch.events.push_back({.kind = EventKind::kRetired,
                          .name = name,
                          .version = state.position + 1,
                          .last_version = state.latest_version,
                          .epoch = deleted_stream_epoch_});
  batch_cost += batch.events.back().GetCost();
  state.position = state.latest_version;
}

bool Subscriber::HasUpdate(const EventBatch& batch) const {
  return !batch.events.empty() || !batch.releases.empty() || !batch.rollbacks.empty() ||
         !batch.upcoming_versions.empty() || batch.refusal.code() != last_summary_.refusal.code() ||
         batch.progress != last_summary_.progress ||
         batch.holds_unacknowledged != last_summary_.holds_unacknowledged ||
         !batch.acknowledgements.empty() || !batch.withheld_names.empty() ||
         !batch.restored_claims.empty() || !batch.unfinished_versions.empty() ||
         batch.shard_generation != last_summary_.shard_generation || batch.has_new_plan ||
         batch.change_count != last_summary_.change_count ||
         IsSignificantChange(last_summary_.shard_load, batch.shard_load, batch.shard_load);
}

void Subscriber::RetainBatch(EventBatch batch) {
  batch.number = last_summary_.number + 1;
  last_summary_ = {.number = batch.number,
                   .shard_load = batch.shard_load,
                   .progress = batch.progress,
                   .holds_unacknowledged = batch.holds_unacknowledged,
                   .refusal = batch.refusal,
                   .change_count = batch.change_count,
                   .shard_generation = batch.shard_generation};
  unconfirmed_batch_ = std::move(batch);
}

}  // namespace rostrum
