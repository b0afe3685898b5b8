#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "client/get/arrival_checksummer.h"
#include "client/get/background_load.h"
#include "client/get/object_source.h"
#include "client/held_event_table.h"
#include "client/session.h"
#include "rostrum/client.h"

namespace rostrum::client {

// The events of one subscription, through failovers. An event leaves the stream only when Poll
// returns it, so a call that times out, fails or is interrupted loses none (P3). A name whose
// object does not arrive delays no other. Not thread-safe.
class EventStream {
 public:
  // `request` has the patterns, the group and the start. The stream continues after the events that
  // `table` lists as returned. Its functions lock `table_mutex`, so that any thread can nack.
  EventStream(std::shared_ptr<Session> session, session::SubscribeRequest request, bool copy,
              HeldEventTable& table, std::mutex& table_mutex);
  EventStream(const EventStream&) = delete;
  EventStream& operator=(const EventStream&) = delete;
  ~EventStream() { Unsubscribe(/*will_resume=*/false); }

  // Opens or resumes the subscription on the client's current connection, unless it is open there.
  Status Subscribe(CallContext& call);
  Result<std::optional<Event>> Poll(CallContext& call);

  bool HasEnded() const { return has_received_all_ && events_.empty(); }
  bool HasBufferedEvents() const { return !events_.empty(); }
  // True if a download that ReturnBufferedEvents spares may be among the buffered events.
  bool HasCancelledLoads() const { return !cancelled_loads_.empty(); }
  // Gives a group member's buffered events back to the node. Unless `is_forced`, it cancels a
  // version's download only once.
  void ReturnBufferedEvents(bool is_forced);
  const session::SubscribeRequest& request() const { return request_; }

 private:
  struct BufferedEvent {
    Event event;
    std::optional<ReceivedObject> location;  // Empty after a failed attempt to load the object.
    std::unique_ptr<BackgroundLoad> load;    // Takes over a location that may stall.
    NodeId source_node{};                    // The first of a remote `location`.
    DeliveryId id = 0;
    ObjectId object_id{};
    uint32_t attempt_count = 0;
    TimePoint retry_time;
    bool has_reported_error = false;
    bool has_retired_during_load = false;
  };

  template <typename Function, typename... Arguments>
  auto CallTable(Function function, Arguments&&... arguments) {
    const std::lock_guard lock(table_mutex_);
    return std::invoke(function, table_, std::forward<Arguments>(arguments)...);
  }

  void Unsubscribe(bool will_resume);
  // These options depend on the moment at which Poll returns an event.
  bool ReportsEachEvent() const {
    return request_.ack_timeout > Duration::zero() || request_.max_deliveries > 0;
  }
  void SendReport();
  // Removes the events that the table no longer lists as buffered.
  void RemoveDiscardedEvents();
  // True if the group has acknowledged the version of `event`, which has retired.
  Result<bool> IsAcknowledgedByGroup(const Event& event, CallContext& call);
  Status ReceiveEvents(CallContext& call);
  Event TakeRollbackEvent();
  void BufferEvents(Received<session::PollReply> reply);
  bool IsMemberBusyLoading() const;
  Status ReceiveBesideStalledEvents(CallContext& call);
  // Returns the first event that is complete, and that no event of its name precedes.
  Result<std::optional<Event>> TakeLoadedEvent(CallContext& call);
  // Nacks an event whose load has failed in this process, if the task options ask for that.
  bool NackUnloadableEvent(const BufferedEvent& buffered);
  // These return false if the event has to wait.
  Result<bool> LoadEventObject(BufferedEvent& buffered, CallContext& call);
  bool StartLoad(BufferedEvent& buffered);
  // Loads on this thread, which is faster. Returns nothing if a BackgroundLoad has to take over.
  std::optional<Result<Object>> LoadUnlessStalled(BufferedEvent& buffered, CallContext& call);

  const std::shared_ptr<Session> session_;
  const bool copy_;
  HeldEventTable& table_;
  std::mutex& table_mutex_;
  uint64_t discard_count_ = 0;  // Of the table, at the last RemoveDiscardedEvents.
  session::SubscribeRequest request_;
  std::shared_ptr<Connection> connection_;      // Where the latest SubscribeRequest was sent.
  std::optional<ArrivalChecksummer> arrivals_;  // For views on that connection.
  bool is_subscribed_ = false;
  std::optional<PendingReply<session::PollReply>> poll_;
  TimePoint poll_deadline_;
  std::deque<BufferedEvent> events_;    // Those of one PollReply, and those of stalled names.
  std::multiset<NodeId> load_sources_;  // Of the events that have a `load`.
  // The versions whose loads ReturnBufferedEvents has cancelled, until Poll returns them.
  std::set<std::pair<std::string, Version>> cancelled_loads_;
  bool has_received_all_ = false;
  std::deque<RollbackEvent>
      rollbacks_;  // They follow `events_`, and precede all that is unreceived.
};

}  // namespace rostrum::client
