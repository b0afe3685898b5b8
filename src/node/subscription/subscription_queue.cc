#include "node/subscription/subscription_queue.h"

#include <algorithm>
#include <ranges>

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// Small objects are read ahead into the heap, at most 512 * kMaxInlineBytes = 32 MiB of it.
constexpr uint64_t kMaxPrefetchCount = 512;
// A name whose holder is slow cannot take more than this part of the prefetch budget.
constexpr uint64_t kNameBudgetDivisor = 4;

constexpr Duration kMinHedgeDelay = 20ms;
constexpr Duration kMaxHedgeDelay = 1s;
constexpr Duration kOpenRetryDelay = 100ms;

}  // namespace

SubscriptionQueue::SubscriptionQueue(EventLoop& loop, ObjectAccess access, Notifier& changed)
    : loop_(loop), access_(std::move(access)), changed_(changed) {}

void SubscriptionQueue::PushEvent(ShardEvent event) {
  NameQueue& queue = names_[event.name];
  Entry& entry = queue.entries.emplace_back();
  entry.event = std::move(event);
  entry.queue_time = loop_.GetTime();
  entry.is_late = entry.event.move_count > 0 && queue.entries.size() == 1;
  ++event_count_;
  if (entry.IsLarge()) queue.large_bytes += entry.event.record->object.size;
  if (!entry.event.record) {
    SetState(queue, entry, State::kReady);
  } else if (entry.IsLarge() && (!access_.prefetch ||
                                 entry.event.record->object.size > access_.prefetch_budget_bytes)) {
    SetState(queue, entry, State::kOpenable);
  } else {
    SetState(queue, entry, State::kQueued);
    if (!queue.prefetch_hook.is_linked()) prefetch_order_.push_back(queue);
    StartPrefetches();
  }
}

void SubscriptionQueue::DiscardEvents(const std::string& name) {
  const auto queue = names_.find(name);
  if (queue == names_.end()) return;
  while (!queue->second.entries.empty()) RemoveHead(queue->second);
  names_.erase(queue);
  StartPrefetches();
  changed_.NotifyAll();
}

void SubscriptionQueue::MarkAcknowledged(const std::string& name, VersionRange range) {
  const auto queue = names_.find(name);
  if (queue == names_.end()) return;
  std::deque<Entry>& entries = queue->second.entries;
  for (auto entry = std::ranges::lower_bound(
           entries, range.first, {}, [](const Entry& other) { return other.event.version; });
       entry != entries.end() && entry->event.last_version <= range.last; ++entry) {
    entry->is_acknowledged = true;
  }
}

bool SubscriptionQueue::HasObject(const std::string& name, ObjectId object) const {
  constexpr size_t kMaxInspectedCount = 16;
  const auto queue = names_.find(name);
  return queue != names_.end() &&
         std::ranges::any_of(queue->second.entries | std::views::take(kMaxInspectedCount),
                             [&](const Entry& entry) {
                               return entry.event.record && entry.event.record->object.id == object;
                             });
}

std::vector<BacklogOffer> SubscriptionQueue::ListBacklogOffers(size_t max_count,
                                                               Duration min_wait_time) {
  constexpr uint32_t kMaxDoublingCount = 8;
  std::vector<BacklogOffer> offers;
  auto entry = names_.lower_bound(next_offered_name_);
  for (size_t count = std::min(names_.size(), 4 * max_count);
       count > 0 && offers.size() < max_count; --count, ++entry) {
    if (entry == names_.end()) entry = names_.begin();
    const auto& [name, queue] = *entry;
    const auto first_due = std::ranges::find(queue.entries, false, &Entry::is_acknowledged);
    if (first_due == queue.entries.end()) continue;
    const Entry& head = *first_due;
    const Duration wait_time = loop_.GetTime() - head.queue_time;
    if (wait_time < min_wait_time * (1 << std::min(head.event.move_count, kMaxDoublingCount)) ||
        IsStalled(head)) {
      continue;
    }
    // If the object is slow to reach a second member too, the cause is its holder.
    offers.push_back(
        {.name = name,
         .version_count = queue.entries.size(),
         .byte_count = queue.large_bytes,
         .wait_time = wait_time,
         .is_missing = head.IsLarge() && !head.has_arrived && head.event.move_count == 0,
         .first_object =
             head.IsLarge() && !head.has_arrived ? head.event.record->object.id : ObjectId{}});
  }
  next_offered_name_ = entry == names_.end() ? "" : entry->first;
  return offers;
}

void SubscriptionQueue::PrefetchUpcomingVersion(VersionRecord record) {
  if (access_.prefetch &&
      charged_bytes_ + upcoming_bytes_ + record.object.size <= access_.prefetch_budget_bytes) {
    upcoming_prefetches_.Spawn(RunUpcomingPrefetch(std::move(record)));
  } else if (access_.on_arrival) {
    access_.on_arrival(record.object.id);
  }
}

Task<> SubscriptionQueue::RunUpcomingPrefetch(VersionRecord record) {
  upcoming_bytes_ += record.object.size;
  co_await access_.prefetch(record);
  upcoming_bytes_ -= record.object.size;
  if (access_.on_arrival) access_.on_arrival(record.object.id);
}

TimePoint SubscriptionQueue::OpenNextObject() {
  while (pinned_entry_ == nullptr && (!openable_heads_.empty() || !unfetched_heads_.empty())) {
    const bool is_unfetched = openable_heads_.empty();
    NameQueue& queue = is_unfetched ? unfetched_heads_.front() : openable_heads_.front();
    Entry& entry = queue.entries.front();
    if (IsStalled(entry)) {  // It transfers nothing, so the next name need not wait.
      entry.tasks.Spawn(OpenObject(queue, entry));
      continue;
    }
    if (opening_entry_ == nullptr || (is_opening_unfetched_ && !is_unfetched)) {
      hedge_delay_ = kMinHedgeDelay;
    } else if (loop_.HasPassed(hedge_time_)) {
      hedge_delay_ = std::min(2 * hedge_delay_, kMaxHedgeDelay);
    } else {
      return hedge_time_;
    }
    opening_entry_ = &entry;
    is_opening_unfetched_ = is_unfetched;
    hedge_time_ = loop_.MakeDeadline(hedge_delay_);
    entry.tasks.Spawn(OpenObject(queue, entry));
    if (entry.state == State::kReady) break;
  }
  return kNoDeadline;
}

std::optional<OpenedEvent> SubscriptionQueue::TakeEvent(bool is_large_allowed) {
  if (ready_heads_.empty()) return std::nullopt;
  NameQueue& queue = ready_heads_.front();
  Entry& entry = queue.entries.front();
  if (&entry == pinned_entry_ && !is_large_allowed) return std::nullopt;
  if (entry.IsLarge()) {
    holder_window_bytes_ =
        std::min(holder_window_bytes_ + GetPrefetchCost(entry),
                 (HolderLoader::kWindowFactor - 1) * access_.prefetch_budget_bytes);
  }
  EndHolderLoad(entry);
  if (entry.IsLarge()) queue.large_bytes -= entry.event.record->object.size;
  if (entry.object && !entry.is_acknowledged)
    access_.on_handoff(entry.object->record.object.id, entry.queue_time);
  OpenedEvent opened{std::move(entry.event), std::move(entry.object), entry.is_acknowledged};
  RemoveHead(queue);
  const bool has_backlog = !queue.entries.empty();
  if (!has_backlog) {
    names_.erase(opened.event.name);
  } else {
    ListHead(queue);
    if (!queue.prefetch_hook.is_linked()) prefetch_order_.push_back(queue);
  }
  StartPrefetches();
  // Loads start only as the client advances, so a stalled one takes no RAM from the holders.
  if (has_backlog && access_.holder_loader != nullptr) StartHolderLoads(queue);
  return opened;
}

std::vector<std::string> SubscriptionQueue::ListStalledNames() const {
  std::vector<std::string> stalled_names;
  for (const auto& [name, queue] : names_) {
    if (IsStalled(queue.entries.front())) stalled_names.push_back(name);
  }
  return stalled_names;
}

bool SubscriptionQueue::IsStalled(const Entry& entry) const {
  return entry.state != State::kReady && entry.event.record &&
         !access_.has_responsive_holder(*entry.event.record);
}

uint64_t SubscriptionQueue::GetPrefetchCost(const Entry& entry) const {
  return std::max(entry.event.record->object.size,
                  access_.prefetch_budget_bytes / kMaxPrefetchCount);
}

void SubscriptionQueue::StartPrefetches() {
  const uint64_t budget = access_.prefetch_budget_bytes;
  while (!prefetch_order_.empty() && charged_bytes_ < budget) {
    NameQueue& queue = prefetch_order_.front();
    prefetch_order_.pop_front();
    size_t& index = queue.prefetch_index;
    while (index < queue.entries.size() && queue.entries[index].state != State::kQueued) ++index;
    if (index == queue.entries.size() || queue.charged_bytes >= budget / kNameBudgetDivisor)
      continue;

    Entry& entry = queue.entries[index];
    entry.charged_bytes = GetPrefetchCost(entry);
    queue.charged_bytes += entry.charged_bytes;
    charged_bytes_ += entry.charged_bytes;
    prefetch_order_.push_back(queue);
    entry.tasks.Spawn(entry.IsLarge() ? PrefetchObject(queue, entry) : OpenObject(queue, entry));
  }
}

void SubscriptionQueue::StartHolderLoads(NameQueue& queue) {
  // One replaces the event that the client took, and one extends the name's part of the window.
  constexpr int kMaxStartCount = 2;
  size_t& index = queue.holder_load_index;
  index = std::max(index, queue.prefetch_index);
  for (int start_count = 0; start_count < kMaxStartCount && index < queue.entries.size() &&
                            holder_load_bytes_ < holder_window_bytes_;
       ++index) {
    Entry& entry = queue.entries[index];
    if (entry.state != State::kQueued ||
        entry.event.record->object.size < HolderLoader::kMinObjectBytes) {
      continue;
    }
    entry.holder_load =
        access_.holder_loader->StartLoad(*entry.event.record, [this] { ShrinkHolderWindow(); });
    if (!entry.holder_load) continue;
    entry.holder_load_time = loop_.GetTime();
    holder_load_bytes_ += GetPrefetchCost(entry);
    ++start_count;
  }
}

void SubscriptionQueue::EndHolderLoad(Entry& entry) {
  // A holder evicts a copy that has waited twice as long for its reader.
  constexpr Duration kMaxLeadTime = 5s;
  if (!std::exchange(entry.holder_load, nullptr)) return;
  holder_load_bytes_ -= GetPrefetchCost(entry);
  if (loop_.HasPassed(entry.holder_load_time + kMaxLeadTime)) ShrinkHolderWindow();
}

void SubscriptionQueue::ShrinkHolderWindow() {
  holder_window_bytes_ = std::min(holder_window_bytes_, holder_load_bytes_ / 8 * 7);
}

Task<> SubscriptionQueue::PrefetchObject(NameQueue& queue, Entry& entry) {
  SetState(queue, entry, State::kPrefetching);
  const VersionRecord record = entry.holder_load
                                   ? entry.holder_load->RestrictSources(*entry.event.record)
                                   : *entry.event.record;
  co_await access_.prefetch(record);
  EndHolderLoad(entry);
  if (entry.state == State::kPrefetching) SetState(queue, entry, State::kOpenable);
}

Task<> SubscriptionQueue::OpenObject(NameQueue& queue, Entry& entry) {
  SetState(queue, entry, State::kOpening);
  while (entry.event.kind == EventKind::kData && !entry.object) {
    Result<OpenedObject> object = co_await access_.open(*entry.event.record);
    if (object.ok()) {
      entry.object = std::move(*object);
    } else if (object.code() == ErrorCode::kRetired || object.code() == ErrorCode::kNotFound) {
      // Another member may have consumed it since this node received the event.
      if (access_.is_acknowledged && !entry.is_acknowledged) {
        const bool is_acknowledged = co_await access_.is_acknowledged(entry.event);
        entry.is_acknowledged |= is_acknowledged;
      }
      entry.event.kind = EventKind::kRetired;
    } else if (object.code() == ErrorCode::kLost) {
      entry.event.kind = EventKind::kLost;
    } else {
      co_await Sleep(loop_, kOpenRetryDelay);
    }
  }
  if (opening_entry_ == &entry) opening_entry_ = nullptr;
  if (entry.object && entry.IsLarge()) {
    // Pinned memory cannot spill, and the client may stall before it takes a second object.
    if (pinned_entry_ != nullptr) {
      entry.object.reset();
      SetState(queue, entry, State::kOpenable);
      co_return;
    }
    pinned_entry_ = &entry;
  }
  SetState(queue, entry, State::kReady);
}

void SubscriptionQueue::SetState(NameQueue& queue, Entry& entry, State state) {
  entry.state = state;
  if (state == State::kOpenable || state == State::kReady) RecordArrival(entry);
  if (&entry == &queue.entries.front()) ListHead(queue);
}

void SubscriptionQueue::RecordArrival(Entry& entry) const {
  if (!std::exchange(entry.has_arrived, true) && entry.IsLarge() && access_.on_arrival) {
    access_.on_arrival(entry.event.record->object.id);
  }
}

void SubscriptionQueue::ListHead(NameQueue& queue) {
  const Entry& head = queue.entries.front();
  queue.head_hook.unlink();
  if (head.state == State::kOpening) return;
  auto* heads = &unfetched_heads_;
  if (head.state == State::kOpenable || !head.IsLarge()) heads = &openable_heads_;
  if (head.state == State::kReady) heads = &ready_heads_;
  heads->insert(head.is_late ? heads->begin() : heads->end(), queue);
  changed_.NotifyAll();
}

void SubscriptionQueue::RemoveHead(NameQueue& queue) {
  Entry& head = queue.entries.front();
  EndHolderLoad(head);
  if (pinned_entry_ == &head) pinned_entry_ = nullptr;
  if (opening_entry_ == &head) opening_entry_ = nullptr;
  queue.charged_bytes -= head.charged_bytes;
  charged_bytes_ -= head.charged_bytes;
  if (queue.prefetch_index > 0) --queue.prefetch_index;
  queue.entries.pop_front();
  --event_count_;
}

}  // namespace rostrum
