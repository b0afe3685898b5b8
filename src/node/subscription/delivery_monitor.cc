#include "node/subscription/delivery_monitor.h"

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "node/subscription/ack_router.h"

namespace rostrum {
namespace {

constexpr Duration kBlockedCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kIdleCheckInterval = std::chrono::seconds(1);

}  // namespace

DeliveryMonitor::DeliveryMonitor(const ChannelContext& context, ChannelMap& channels)
    : loop_(context.rpc.loop()),
      context_(context),
      table_(context.delivery_table),
      channels_(channels),
      changed_(loop_) {
  tasks_.Spawn(RunTimers());
}

RaftGroupId DeliveryMonitor::GetShard(DeliveryId id) const {
  return context_.view.map().GetShard(table_.GetEvent(id).name);
}

bool DeliveryMonitor::ApplyReport(const DeliveryReport& report) {
  table_.RecordReturnedEvents(report);
  for (const InFlightEvent& event : report.restored_events) table_.RestoreUntrackedDelivery(event);
  for (const DeliveryId id : report.exempt_ids) table_.ExemptPermanently(id);
  for (const DeliveryId id : report.nacked_ids) RequestRelease(id, /*may_park=*/true);
  for (const DeliveryId id : report.released_ids) RequestRelease(id, /*may_park=*/false);
  for (const DeliveryId id : report.rolled_back_ids) {
    if (table_.HasDelivery(id) && rolled_back_ids_.insert(id).second) EnqueueCheck({id});
  }
  OnTableChanged();
  return !report.nacked_ids.empty() || !report.released_ids.empty();
}

// The application must not receive a version twice because an acknowledged one was nacked. A
// release waits behind that of an earlier version, which repeats this one without parking it.
void DeliveryMonitor::RequestRelease(DeliveryId id, bool may_park) {
  if (!table_.BeginRelease(id, may_park)) return;
  if (table_.MayHaveReturnedSuccessor(id) || table_.HasReleasingPredecessor(id)) {
    EnqueueCheck({id, /*precedes_release=*/true});
  } else {
    ReleaseEvent(id);
  }
}

void DeliveryMonitor::ReleaseEvent(DeliveryId id) {
  const auto channel = channels_.find(GetShard(id));
  if (channel == channels_.end()) return table_.FinishDelivery(id);
  const InFlightEvent event = table_.GetEvent(id);
  channel->second.RewindName(event.name, event.version);
}

void DeliveryMonitor::OnTableChanged() {
  for (const DeliveryId id : table_.TakeUnverifiedIds()) {
    if (table_.HasDelivery(id)) EnqueueCheck({id});
  }
  if (table_.GetNextExpiry() < wake_time_ ||
      (idle_check_time_ == kNoDeadline && HasUnreportedEvents())) {
    changed_.NotifyAll();
  }
}

void DeliveryMonitor::EnqueueCheck(Check check) {
  const auto [entry, is_new] = checks_.try_emplace(GetShard(check.id));
  entry->second.push_back(check);
  if (is_new) tasks_.Spawn(RunChecks(entry->first));
}

bool DeliveryMonitor::HasUnreportedEvents() const {
  return table_.detached_count() > 0 || !rolled_back_ids_.empty();
}

// A rollback event can precede the retirement in another shard, so those checks are repeated too.
void DeliveryMonitor::CheckUnreportedEvents() {
  std::erase_if(rolled_back_ids_, [this](DeliveryId id) { return !table_.HasDelivery(id); });
  std::vector<DeliveryId> ids =
      table_.ListNextDetachedIds(FindFinishedEventsRequest::kMaxEventCount);
  ids.insert(ids.end(), rolled_back_ids_.begin(), rolled_back_ids_.end());
  std::erase_if(ids, [this](DeliveryId id) { return checks_.contains(GetShard(id)); });
  for (const DeliveryId id : ids) EnqueueCheck({id});
}

TimePoint DeliveryMonitor::CheckBlockingEvents() {
  if (!HasUnreportedEvents()) return kNoDeadline;
  if (!loop_.HasPassed(next_check_time_)) return next_check_time_;
  CheckUnreportedEvents();
  return next_check_time_ = loop_.MakeDeadline(kBlockedCheckInterval);
}

Task<> DeliveryMonitor::RunChecks(RaftGroupId shard) {
  co_await Sleep(loop_, Duration::zero());  // The caller may add further checks.
  std::deque<Check>& queue = checks_.at(shard);
  while (!queue.empty() && !channels_.empty()) {
    FindFinishedEventsRequest request{shard, context_.spec.group};
    std::vector<Check> checks;
    for (; !queue.empty() && checks.size() < FindFinishedEventsRequest::kMaxEventCount;
         queue.pop_front()) {
      if (!table_.HasDelivery(queue.front().id)) continue;
      checks.push_back(queue.front());
      request.events.push_back(table_.GetEvent(queue.front().id));
    }
    if (checks.empty()) break;
    const Status status = co_await RemoveFinishedEvents(std::move(request));
    const bool is_shard_lost = status.code() == ErrorCode::kLost;
    if (!status.ok() && !is_shard_lost) {
      queue.insert(queue.begin(), checks.begin(), checks.end());  // Releases keep their order.
      checks.clear();
    }
    for (const Check& check : checks) {
      if (!table_.HasDelivery(check.id)) continue;
      if (check.precedes_release) {
        ReleaseEvent(check.id);
      } else if (is_shard_lost) {
        table_.ExemptFromLimit(check.id);  // It must not keep the member from the other shards.
      }
    }
    context_.on_update();
    if (!status.ok()) co_await Sleep(loop_, kBlockedCheckInterval);
  }
  checks_.erase(shard);
}

Task<Status> DeliveryMonitor::RemoveFinishedEvents(FindFinishedEventsRequest request) {
  const Duration timeout = context_.view.settings().GetSuspicionTimeout();
  const Result<FinishedEvents> reply =
      co_await context_.leaders.Call(request.shard, request, loop_.MakeDeadline(timeout));
  ROSTRUM_CO_RETURN_IF_ERROR(reply);
  for (const DeliveryId id : reply->finished_ids) table_.FinishDelivery(id);
  // The application discards a rolled-back event. It has retired, so this deletes nothing.
  std::vector<DeliveryId> ids;
  std::vector<AckRequest> acknowledgements;
  for (const DeliveryId id : reply->retired_ids) {
    if (!rolled_back_ids_.contains(id) || !table_.HasDelivery(id)) continue;
    const InFlightEvent event = table_.GetEvent(id);
    ids.push_back(id);
    acknowledgements.push_back({.name = event.name,
                                .group = request.group,
                                .first_version = event.version,
                                .last_version = event.last_version,
                                .call_epoch = event.epoch});
  }
  if (ids.empty()) co_return Status();
  const std::vector<Status> statuses =
      co_await RouteAcknowledgements(loop_, context_.view, context_.leaders,
                                     std::move(acknowledgements), loop_.MakeDeadline(timeout));
  for (size_t index = 0; index < ids.size(); ++index) {
    if (statuses[index].ok()) table_.FinishDelivery(ids[index]);
  }
  co_return Status();
}

Task<> DeliveryMonitor::RunTimers() {
  while (!channels_.empty()) {
    if (loop_.HasPassed(table_.GetNextExpiry())) {
      const auto [id, may_park] = table_.TakeNextExpiry();
      RequestRelease(id, may_park);
      context_.on_update();
      continue;
    }
    if (loop_.HasPassed(idle_check_time_)) {
      CheckUnreportedEvents();
      idle_check_time_ = kNoDeadline;
    }
    if (HasUnreportedEvents()) {
      idle_check_time_ = std::min(idle_check_time_, loop_.MakeDeadline(kIdleCheckInterval));
    }
    wake_time_ = std::min(idle_check_time_, table_.GetNextExpiry());
    co_await changed_.Wait(wake_time_);
  }
}

}  // namespace rostrum
