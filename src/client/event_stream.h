#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "client/get/arrival_checksummer.h"
#include "client/get/background_load.h"
#include "client/get/object_source.h"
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
              PositionTable positions, bool copy);
  EventStream(const EventStream&) = delete;
  EventStream& operator=(const EventStream&) = delete;
  ~EventStream() { Unsubscribe(); }

  // Opens or resumes the subscription on the client's current connection, unless it is open there.
  Status Subscribe(CallContext& call);
  Result<std::optional<Event>> Poll(CallContext& call);

  bool HasEnded() const { return has_received_all_ && events_.empty(); }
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
    ObjectId object_id{};
    uint32_t attempt_count = 0;
    TimePoint retry_time;
    bool has_reported_error = false;
  };

  void Unsubscribe();
  Status ReceiveEvents(CallContext& call);
  Event TakeRollbackEvent();
  void BufferEvents(Received<session::PollReply> reply);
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
  session::SubscribeRequest request_;
  PositionTable positions_;
  session::SubscriptionPositions finished_positions_;
  std::shared_ptr<Connection> connection_;      // Where the latest SubscribeRequest was sent.
  std::optional<ArrivalChecksummer> arrivals_;  // For views on that connection.
  bool is_subscribed_ = false;
  std::optional<PendingReply<session::PollReply>> poll_;
  TimePoint poll_deadline_;
  std::deque<BufferedEvent> events_;    // Those of one PollReply, and those of stalled names.
  std::multiset<NodeId> load_sources_;  // Of the events that have a `load`.
  bool has_received_all_ = false;
  std::deque<RollbackEvent>
      rollbacks_;  // They follow `events_`, and precede all that is unreceived.
};

}  // namespace rostrum::client
