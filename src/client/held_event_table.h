#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "protocol/position_table.h"
#include "protocol/session_messages.h"
#include "rostrum/client.h"

namespace rostrum::client {

// A subscription's positions, and the events that it *holds*: those that it has received, and that
// no node has withdrawn. Each version up to a group member's position is held, acknowledged or
// skipped at the start, so a position falls only with a withdrawal. Outside a group, an event is
// held only until a poll returns it. See journal/held-event-table.md.
//
// It does no I/O, and is not thread-safe.
class HeldEventTable {
 public:
  // Where the next page of a resumption starts.
  struct PageCursor {
    std::string last_name;
    DeliveryId last_id = 0;
  };

  explicit HeldEventTable(bool is_group_member) : is_group_member_(is_group_member) {}

  void SetStartPositions(const session::SubscriptionPositions& positions);
  // Returns the id of the reply's first event.
  DeliveryId ApplyReply(const session::PollReply& reply);

  // False once the event has been returned, discarded or withdrawn.
  bool IsBuffered(DeliveryId id) const;
  // Changes whenever a buffered event is discarded or withdrawn.
  uint64_t discard_count() const { return discard_count_; }
  // Returns false, and does nothing, unless IsBuffered(id).
  bool MarkReturned(DeliveryId id, TimePoint now);
  // Gives a group member's buffered events back, with the later ones of their names.
  void DiscardEvents(const std::vector<DeliveryId>& ids);
  void DiscardBufferedEvents();
  void RecordRollback(const RollbackEvent& rollback);

  // Returns no value if the event has been withdrawn. It may have been delivered again since.
  std::optional<DeliveryId> FindReturnedEvent(const Event& event);
  // Returns the report for a NackRequest. Until the withdrawal, each resumption repeats the nack.
  DeliveryReport RecordNack(DeliveryId id);
  // A node has accepted the nack, so that its repetition must not park the version again.
  void ConfirmNack(DeliveryId id);
  // If the node no longer tracks `event`, makes the next report add it with a nack.
  void RecordUntrackedNack(const Event& event);
  // See DeliveryReport::exempt_ids.
  void ExemptFromLimit(DeliveryId id);
  // In a forked child: all events are the parent's.
  void MarkInherited();
  bool IsInherited(DeliveryId id) const { return entries_.at(id).is_inherited; }

  // Returns what has changed since the last call.
  DeliveryReport TakeReport();
  // Returns a report of every event. No reply of an earlier attempt may be applied afterwards.
  DeliveryReport BeginResumption();
  session::AddPositionsRequest ReadPage(PageCursor& cursor, TimePoint now) const;

  const PositionTable& positions() const { return positions_; }
  size_t held_count() const { return entries_.size(); }

 private:
  enum class State : uint8_t { kBuffered, kReturned, kNacked, kReleased };

  struct Entry {
    InFlightEvent event;
    std::optional<int64_t> step;
    State state = State::kBuffered;
    bool is_rolled_back = false;
    bool is_exempt = false;
    bool is_inherited = false;
    std::optional<TimePoint> return_time;
  };
  using EntryMap = std::map<DeliveryId, Entry>;
  using Key = std::pair<std::string, Version>;

  static Key GetKey(const Entry& entry) { return {entry.event.name, entry.event.version}; }
  void ApplyWithdrawals(const WithdrawnEvents& withdrawn);
  Entry& AddEntry(DeliveryId id, InFlightEvent event);
  // Returns an id that both sides have withdrawn. A new one could be that of an unread reply.
  DeliveryId FindWithdrawnId();
  // Adds entries for the next `untracked_nacks_`, and returns their events.
  std::vector<InFlightEvent> RestoreUntrackedNacks();
  void EraseEntry(EntryMap::iterator entry);
  void RemoveUnreturnedId(DeliveryId id);
  // `state` is kNacked or kReleased.
  void ReleaseEntry(Entry& entry, State state);
  // Releases the buffered events that follow a nacked or released one of their name.
  void DiscardSuccessors();
  void RewindName(const InFlightEvent& event);
  DeliveryReport MakeReport(const std::vector<DeliveryId>& changed_ids);

  const bool is_group_member_;
  PositionTable positions_;
  PositionTable skipped_positions_;
  PositionTable untracked_positions_;  // The highest version that a node has stopped tracking.
  UntrackedVersions untracked_versions_;
  EntryMap entries_;
  std::optional<std::map<Key, DeliveryId>> ids_by_key_;  // Built at the first nack.
  std::deque<DeliveryId> unreturned_ids_;                // Sorted.
  std::set<Key> released_keys_;  // Of the entries that are kNacked or kReleased.
  std::vector<DeliveryId> unreported_ids_;
  std::deque<InFlightEvent> untracked_nacks_;
  DeliveryId last_id_ = 0;
  DeliveryId last_reused_id_ = 0;  // Of FindWithdrawnId.
  uint64_t report_count_ = 0;
  uint64_t discard_count_ = 0;
};

}  // namespace rostrum::client
