#pragma once

#include <condition_variable>
#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "client/call_context.h"
#include "client/put/step_order.h"

namespace rostrum::client {

class Connection;

// Assigns PutIds, and decides when a put may send an attempt, so that one client's puts to a name
// commit in call order or not at all. Thread-safe.
//
// A shard refuses a timestamp below one that it has decided, so it suffices that a name's
// timestamps increase in call order. Each commit names the preceding unfinished put, and the shard
// decides that one first, so a later put cannot make the id of an unfinished one expire.
//
// A put in a run also waits as its StepOrder requires.
class PutSequencer {
 private:
  struct Entry {
    uint64_t timestamp = 0;                  // Of the latest attempt. 0 before the first.
    bool needs_timestamp = true;             // Before the first attempt, and after an expiry.
    const Connection* connection = nullptr;  // Set once the running attempt's request is sent.
    bool is_deferred = false;                // The background thread sends the first attempt.
    Status backpressure;  // The refusal of an earlier put that this one has waited for.
  };
  using Queues = std::map<std::string, std::list<Entry>>;

 public:
  // A put's position among the unfinished puts of its name.
  class Ticket {
   public:
    Ticket(PutSequencer& sequencer, const std::string& name, std::optional<RunStep> step = {});
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { Release(); }

    // Leaves the order. Only EndAttempt may follow.
    void Release();

    bool HasPredecessor() const;
    // True if every earlier put has begun an attempt or is deferred, and so needs no free slot of
    // the AsyncPutQueue. It then stays true.
    bool CanDefer() const;
    void MarkDeferred();

    // True if BeginAttempt would not block.
    bool CanBeginAttempt(const Connection* connection) const;
    // A first attempt waits until every earlier put has sent its request on `connection` or has
    // finished. A retry waits until they have finished, so that their failures cannot fail it.
    Result<PutId> BeginAttempt(const Connection* connection, CallContext& call);
    void MarkRequestSent(const Connection* connection);
    void EndAttempt() { MarkRequestSent(nullptr); }
    // These two require a running attempt.
    std::optional<uint64_t> GetPredecessorTimestamp() const;
    // Returns a new id, or the current one if a later put has named it as its predecessor. Requires
    // that no attempt may have committed (I2).
    PutId RenewId();
    // Has the next attempt use a new timestamp, of at least `min_timestamp`. Requires that no
    // attempt may have committed (I2).
    void DiscardTimestamp(uint64_t min_timestamp);
    // Passes a final kBackpressure on to the name's later puts. For one of those, returns it
    // instead of kUnavailable, because it caused their timeouts (P4).
    Status ShareBackpressure(Status error);

   private:
    bool IsUnblocked(const Connection* connection) const;

    PutSequencer& sequencer_;
    Queues::iterator queue_;
    std::list<Entry>::iterator entry_;
    std::list<Entry> released_entry_;  // Holds `entry_` after Release.
    const std::optional<RunStep> step_;
    // Set by the first BeginAttempt. Before that, the put may need a slot of the AsyncPutQueue,
    // which the puts that wait for it could occupy.
    std::optional<StepOrder::Position> step_position_;
  };

  PutSequencer();

  // Returns an id for a call that needs no ordering.
  PutId CreateId();

 private:
  uint64_t AdvanceClock();

  const ClientId client_;
  std::mutex mutex_;
  std::condition_variable entry_changed_;
  uint64_t last_timestamp_ = 0;
  Queues queues_;
  StepOrder step_order_;
};

// The error of a put that has waited for an earlier put of `name` until its timeout.
Status MakeOrderTimeoutError(std::string_view name);

// Returns 64 bits from the system's random number generator.
uint64_t GenerateRandomId();

}  // namespace rostrum::client
