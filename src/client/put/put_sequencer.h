#pragma once

#include <condition_variable>
#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/ids.h"
#include "client/call_context.h"

namespace rostrum::client {

class Connection;

// Assigns PutIds, and decides when a put may send an attempt, so that one client's puts to a name
// commit in call order or not at all. Thread-safe.
//
// A shard refuses a timestamp below one that has committed, so it suffices that a name's timestamps
// increase in call order. To avoid such refusals, attempts also reach each node in call order.
class PutSequencer {
 private:
  struct Entry {
    std::optional<uint64_t> timestamp;  // Empty before the first attempt and after an expiry.
    bool is_attempt_running = false;
    const Connection* connection = nullptr;  // Set once the running attempt's request is sent.
    bool is_superseded = false;              // A later put may have committed.
  };
  using Queues = std::map<std::string, std::list<Entry>>;

 public:
  // A put's position among the unfinished puts of its name.
  class Ticket {
   public:
    Ticket(PutSequencer& sequencer, const std::string& name);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    // True if BeginAttempt would not block.
    bool CanBeginAttempt(const Connection* connection) const;
    // Waits until every earlier put has sent its request on `connection` or has finished.
    Result<PutId> BeginAttempt(const Connection* connection, CallContext& call);
    void MarkRequestSent(const Connection* connection);
    void EndAttempt(bool may_have_committed);
    // Has the next attempt use a new timestamp, of at least `min_timestamp`. Requires that no
    // attempt may have committed (I2).
    void DiscardTimestamp(uint64_t min_timestamp);

   private:
    bool IsUnblocked(const Connection* connection) const;

    PutSequencer& sequencer_;
    Queues::iterator queue_;
    std::list<Entry>::iterator entry_;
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
};

// Returns 64 bits from the system's random number generator.
uint64_t GenerateRandomId();

}  // namespace rostrum::client
