#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/notifier.h"
#include "base/task.h"
#include "node/get/holder_loader.h"
#include "node/get/object_reader.h"
#include "protocol/group_messages.h"

namespace rostrum {

// How a subscription reads objects. The functions behave as those of ObjectReader.
struct ObjectAccess {
  std::function<Task<Result<OpenedObject>>(const VersionRecord&)> open;
  std::function<Task<>(const VersionRecord&)> prefetch;  // Null for a client on another host.
  uint64_t prefetch_budget_bytes = 0;
  HolderLoader* holder_loader = nullptr;  // Null without `prefetch`.
  std::function<bool(const VersionRecord&)> has_responsive_holder = [](const VersionRecord&) {
    return true;
  };
  // These two are for a group member. The first is called when a version has retired before it
  // could be opened. The second is called once an object that is not inline needs no more transfer.
  std::function<Task<bool>(const ShardEvent&)> is_acknowledged;
  std::function<void(ObjectId)> on_arrival;
  // Returns the ready bytes of this node's copy, or no value if it has none.
  std::function<std::optional<uint64_t>(ObjectId)> get_received_bytes;
  // Called when an object leaves the queue for the client, with the time at which its event came.
  std::function<void(ObjectId, TimePoint)> on_handoff = [](ObjectId, TimePoint) {};
};

struct OpenedEvent {
  ShardEvent event;
  std::optional<OpenedObject> object;  // Set for kData.
  bool is_acknowledged = false;        // By the group, so the client must not receive it.
};

// The events that a node has received for one subscription and has not passed to the client. Each
// name's events leave in order (P3), and different names leave as their objects become readable.
class SubscriptionQueue {
 public:
  // Notifies `changed` when OpenNextObject or TakeEvent may have become able to proceed.
  SubscriptionQueue(EventLoop& loop, ObjectAccess access, Notifier& changed);

  void PushEvent(ShardEvent event);
  void DiscardEvents(const std::string& name);
  // Starts the transfer of a version whose event has not arrived, if the budget allows it.
  void PrefetchUpcomingVersion(VersionRecord record);
  void MarkAcknowledged(const std::string& name, VersionRange range);
  bool IsEmpty() const { return names_.empty(); }
  size_t event_count() const { return event_count_; }
  bool HasEvents(const std::string& name) const { return names_.contains(name); }
  // Inspects only the name's first events.
  bool HasObject(const std::string& name, ObjectId object) const;
  ObjectProgress MeasureProgress(const ExpectedObject& expected) const {
    return {expected.object, access_.get_received_bytes(expected.object),
            HasObject(expected.name, expected.object)};
  }
  // Describes up to `max_count` names whose first event has waited for `min_wait_time`, which
  // doubles with each of its earlier moves. Successive calls continue with other names.
  std::vector<BacklogOffer> ListBacklogOffers(size_t max_count, Duration min_wait_time);
  // Returns the names whose next event waits for a regeneration, or for a holder to return.
  std::vector<std::string> ListStalledNames() const;

  // Opening a large object pins its memory, so that happens only while the client waits. Returns
  // the time at which to call again, to open another name's object beside a slow one.
  TimePoint OpenNextObject();
  // Returns no value if no event is ready, or if the next has a large object and `is_large_allowed`
  // is false.
  std::optional<OpenedEvent> TakeEvent(bool is_large_allowed);

 private:
  enum class State { kQueued, kPrefetching, kOpenable, kOpening, kReady };

  struct Entry {
    bool IsLarge() const { return event.record && !event.record->object.IsInline(); }

    ShardEvent event;
    State state = State::kQueued;
    TimePoint queue_time;
    bool is_late = false;  // It has already waited on another member's node.
    bool has_arrived = false;
    bool is_acknowledged = false;
    std::optional<OpenedObject> object;
    uint64_t charged_bytes = 0;                       // Its part of the prefetch budget.
    std::unique_ptr<HolderLoader::Load> holder_load;  // Until the object has been fetched.
    TimePoint holder_load_time;
    TaskGroup tasks;
  };

  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct NameQueue {
    std::deque<Entry> entries;     // Never empty.
    size_t prefetch_index = 0;     // No earlier entry is kQueued.
    size_t holder_load_index = 0;  // No earlier entry needs a load at its holder.
    uint64_t charged_bytes = 0;
    uint64_t large_bytes = 0;  // Of the objects that are not inline.
    Hook prefetch_hook;
    Hook head_hook;
  };

  template <Hook NameQueue::*kHook>
  using NameList =
      boost::intrusive::list<NameQueue, boost::intrusive::member_hook<NameQueue, Hook, kHook>,
                             boost::intrusive::constant_time_size<false>>;

  bool IsStalled(const Entry& entry) const;
  uint64_t GetPrefetchCost(const Entry& entry) const;
  void StartPrefetches();
  void StartHolderLoads(NameQueue& queue);
  void EndHolderLoad(Entry& entry);
  void ShrinkHolderWindow();
  Task<> PrefetchObject(NameQueue& queue, Entry& entry);
  Task<> RunUpcomingPrefetch(VersionRecord record);
  Task<> OpenObject(NameQueue& queue, Entry& entry);
  void SetState(NameQueue& queue, Entry& entry, State state);
  void RecordArrival(Entry& entry) const;
  void ListHead(NameQueue& queue);
  void RemoveHead(NameQueue& queue);

  EventLoop& loop_;
  ObjectAccess access_;
  Notifier& changed_;
  uint64_t charged_bytes_ = 0;
  size_t event_count_ = 0;
  std::string next_offered_name_;
  uint64_t upcoming_bytes_ = 0;
  uint64_t holder_load_bytes_ = 0;
  uint64_t holder_window_bytes_ = 0;  // The limit on `holder_load_bytes_`.

  NameList<&NameQueue::prefetch_hook> prefetch_order_;
  // These list the names by the state of their first entry.
  NameList<&NameQueue::head_hook> ready_heads_;
  NameList<&NameQueue::head_hook> openable_heads_;
  NameList<&NameQueue::head_hook> unfetched_heads_;

  const Entry* pinned_entry_ = nullptr;  // The only ready entry with a large object.
  // The entry that OpenNextObject started last, while it is still opening.
  const Entry* opening_entry_ = nullptr;
  bool is_opening_unfetched_ = false;
  Duration hedge_delay_{};
  TimePoint hedge_time_;

  std::map<std::string, NameQueue> names_;
  TaskGroup upcoming_prefetches_;
};

}  // namespace rostrum
