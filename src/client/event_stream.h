#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/get/arrival_checksummer.h"
#include "client/get/background_load.h"
#include "client/get/object_source.h"
#include "client/nack_list.h"
#include "client/session.h"
#include "protocol/position_table.h"
#include "rostrum/client.h"

namespace rostrum::client {

// The events of one subscription, through failovers. An event leaves the stream only when Poll
// returns it, so a call that times out, fails or is interrupted loses none (P3). A name whose
// object does not arrive delays no other. Not thread-safe.
class EventStream {
 public:
  // `request` has the patterns, the group and the start.
  EventStream(std::shared_ptr<Session> session, session::SubscribeRequest request,
              PositionTable positions, bool copy, std::shared_ptr<NackList> nacks);
  EventStream(const EventStream&) = delete;
  EventStream& operator=(const EventStream&) = delete;
  ~EventStream() { Unsubscribe(returned_event_count_); }

  // Opens or resumes the subscription on the client's current connection, unless it is open there.
  Status Subscribe(CallContext& call);
  Result<std::optional<Event>> Poll(CallContext& call);

  bool HasEnded() const { return has_received_all_ && events_.empty(); }
  bool HasBufferedEvents() const { return !events_.empty(); }
  // Gives a group member's buffered events back to the node, unless it is downloading one.
  void ReturnBufferedEvents();
  // These resume the subscription after every event received, whether or not Poll has returned it.
  const session::SubscribeRequest& request() const { return request_; }
  const PositionTable& positions() const { return positions_; }
  // Returns the positions that the stream has forgotten since the last call.
  session::SubscriptionPositions TakeFinishedPositions() {
    return std::exchange(finished_positions_, {});
  }

 private:
  struct BufferedEvent {
    Event event;
    std::optional<ReceivedObject> location;  // Empty after a failed attempt to load the object.
    std::unique_ptr<BackgroundLoad> load;    // Takes over a location that may stall.
    NodeId source_node{};                    // The first of a remote `location`.
    uint64_t number = 0;  // Its `received_event_count_`, or 0 if an earlier attempt sent it.
    ObjectId object_id{};
    uint32_t attempt_count = 0;
    TimePoint retry_time;
    bool has_reported_error = false;
    bool has_retired_during_load = false;
  };

  void Unsubscribe(uint64_t returned_event_count);
  // Discards what follows the rejected versions, so that a resumed subscription receives them too.
  // Returns false if there were none.
  bool ApplyNacks();
  // True if the group has acknowledged the version of `event`, which has retired.
  Result<bool> IsAcknowledgedByGroup(const Event& event, CallContext& call);
  Status ReceiveEvents(CallContext& call);
  Event TakeRollbackEvent();
  void RecordInFlightEvents(session::PollReply& reply);
  void BufferEvents(Received<session::PollReply> reply);
  bool IsMemberBusyLoading() const;
  Status ReceiveBesideStalledEvents(CallContext& call);
  // Returns the first event that is complete, and that no event of its name precedes.
  Result<std::optional<Event>> TakeLoadedEvent(CallContext& call);
  // These return false if the event has to wait.
  Result<bool> LoadEventObject(BufferedEvent& buffered, CallContext& call);
  bool StartLoad(BufferedEvent& buffered);
  // Loads on this thread, which is faster. Returns nothing if a BackgroundLoad has to take over.
  std::optional<Result<Object>> LoadUnlessStalled(BufferedEvent& buffered, CallContext& call);

  const std::shared_ptr<Session> session_;
  const bool copy_;
  const std::shared_ptr<NackList> nacks_;
  session::SubscribeRequest request_;
  PositionTable positions_;
  session::SubscriptionPositions finished_positions_;
  std::shared_ptr<Connection> connection_;      // Where the latest SubscribeRequest was sent.
  std::optional<ArrivalChecksummer> arrivals_;  // For views on that connection.
  // With `max_in_flight`: the received events that may still count, in order.
  std::vector<InFlightEvent> in_flight_events_;
  bool is_subscribed_ = false;
  // These two count from the latest SubscribeRequest.
  uint64_t received_event_count_ = 0;
  uint64_t returned_event_count_ = 0;
  std::vector<NackList::Nack> pending_nacks_;  // They affect the reply to `poll_`.
  std::optional<PendingReply<session::PollReply>> poll_;
  TimePoint poll_deadline_;
  std::deque<BufferedEvent> events_;    // Those of one PollReply, and those of stalled names.
  std::multiset<NodeId> load_sources_;  // Of the events that have a `load`.
  bool has_received_all_ = false;
  std::deque<RollbackEvent>
      rollbacks_;  // They follow `events_`, and precede all that is unreceived.
};

}  // namespace rostrum::client
