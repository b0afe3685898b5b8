#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/notifier.h"
#include "directory/subscription/failed_deliveries.h"
#include "directory/subscription/name_scanner.h"
#include "directory/subscription/pattern_index.h"
#include "directory/subscription/pending_rollbacks.h"
#include "directory/subscription/step_gate.h"
#include "protocol/position_table.h"
#include "protocol/subscription_messages.h"

namespace rostrum {

// One registration on a shard leader: a cursor for each name, from which it builds event batches.
// A cursor only moves back to what the node reports that its client has received, so a subscription
// never repeats or reorders a version (P3).
class Subscriber {
 public:
  struct FormerPositions;

  // What a group member's events of one name carry, and where they end.
  struct Grant {
    ByteRate rate = 0;
    NodeId producer{};
    uint32_t move_count = 0;
    Version max_version = std::numeric_limits<Version>::max();
  };

  // What is new in a request.
  struct RequestEffects {
    std::vector<std::string> released_names;
    std::vector<NameChange> changes;
  };

  Subscriber(EventLoop& loop, const EventSource& source, PendingRollbacks& pending_rollbacks,
             const FailedDeliveries& failures, const RegisterSubscriberRequest& request);
  Subscriber(const Subscriber&) = delete;
  Subscriber& operator=(const Subscriber&) = delete;
  ~Subscriber();

  const SubscriptionSpec& spec() const { return spec_; }
  NodeId node() const { return node_; }
  Incarnation incarnation() const { return incarnation_; }
  SubscriberToken token() const { return token_; }
  uint64_t registration_sequence() const { return registration_sequence_; }
  const FetchEventsRequest& last_request() const { return last_request_; }
  TimePoint last_request_time() const { return last_request_time_; }
  uint32_t weight() const { return std::max(last_request_.weight, 1U); }
  uint64_t page_count() const { return page_count_; }

  // Stores the positions and claims of the registration's next page.
  void AddPage(const RegisterSubscriberRequest& page, TimePoint now);

  bool MatchesName(std::string_view name) const;
  // Returns the highest version of `name` that the node may have.
  Version GetPosition(std::string_view name) const;
  // Returns the highest version of `name` that a group member has skipped at its start.
  Version GetSkippedPosition(std::string_view name) const;
  // Returns the event that this subscriber would receive next for `name`.
  std::optional<VersionEvent> FindNextEvent(std::string_view name) const;
  // Returns the group's first unacknowledged event after those that this member has skipped.
  std::optional<VersionEvent> FindFirstUnskippedEvent(std::string_view name) const {
    return source_.FindNextEvent(name, spec_.group, GetSkippedPosition(name));
  }
  // True if the node or its client has an unacknowledged version of `name`.
  bool HoldsVersion(std::string_view name) const;
  // Returns the first version that has returned behind the subscriber's position, unless the
  // subscriber may still be processing a version of `name`.
  std::optional<Version> FindMissedVersion(std::string_view name) const;

  // Sends the new events of `name`.
  void GrantName(std::string_view name, const Grant& grant);
  // Stops sending the events of `name`, and has the node discard those that it has queued.
  void RevokeName(std::string_view name);
  void RevokeAllNames();
  // Has the node discard them only if its client has received no version above `max_position`.
  void RequestRelease(std::string_view name, Version max_position);
  // True if the node has been sent an event of `name` since it last released the name.
  bool HasClaim(std::string_view name) const;
  // These four add to the next batch.
  void ReportAcknowledgement(AckNotice notice);
  void ReportWithholding(std::string_view name, bool is_withheld);
  void AnnounceVersion(VersionRecord record);
  void AnnouncePlan();

  // Outside a group: reports the undelivered versions of `pattern` as retired, and then ignores it.
  void RemoveDeletedPattern(const std::string& pattern);
  // Outside a group, if `next_spec` may lack a deleted stream: moves the positions to the result.
  // Only the destructor and the removal from the indexes may follow.
  std::list<FormerPositions> TakeFormerPositions(const SubscriptionSpec& next_spec);
  // Reports as retired the versions in `positions` that match no pattern and that the node lacks.
  void InheritFormerPositions(std::list<FormerPositions> positions);
  void OnRunRecordApplied(std::string_view stream);
  void OnPendingRollbackEnded();

  RequestEffects AcceptRequest(FetchEventsRequest request, TimePoint now);
  // The last batch, until a request confirms that it arrived.
  const std::optional<EventBatch>& unconfirmed_batch() const { return unconfirmed_batch_; }
  // Collects the events and releases that the last request has credit for.
  EventBatch CollectBatch();
  void RetainBatch(EventBatch batch);
  // True if some name may have events that have not been collected.
  bool HasReadyNames() const {
    return !ready_names_.empty() || !deferred_names_.empty() || next_revoked_name_ ||
           !existing_names_.IsFinished() || !former_positions_.empty() || !pending_acks_.empty() ||
           !unfinished_versions_.empty() || step_gate_.IsHoldingEvents();
  }
  // True if CollectBatch stopped at its work limit.
  bool CanCollectMore() const {
    const bool has_names =
        !ready_names_.empty() || !existing_names_.IsFinished() || next_revoked_name_;
    return ((has_names && last_request_.credit_bytes > 0) || !former_positions_.empty()) &&
           step_gate_.HasSameRollbacks();
  }
  // True if `batch` tells the node something that the last batch did not.
  bool HasUpdate(const EventBatch& batch) const;

  Notifier::Waiter WaitForChange(TimePoint deadline) { return changed_.Wait(deadline); }
  void NotifyChange() { changed_.NotifyAll(); }

 private:
  struct Cursor {
    Version position = 0;
    Version skipped_position = 0;
    Version latest_version = 0;  // At the last grant, outside a group. It outlasts a deletion.
    Grant grant;
    bool is_granted = false;
    bool is_claimed = false;
    bool is_held = false;   // The node has listed the name in `held_names` since its last claim.
    bool is_ready = false;  // The name is in `ready_names_` or `deferred_names_`.
    uint32_t revocation_count = 0;  // The calls of RevokeAllNames that it reflects.
  };
  using CursorMap = std::map<std::string, Cursor, std::less<>>;

  // Returns the cursor of `name`, after ApplyRevocation. Adds one if there is none.
  CursorMap::iterator GetCursor(std::string_view name);
  // RevokeAllNames visits no cursor, so this precedes each use of `is_granted`.
  void ApplyRevocation(CursorMap::iterator cursor);
  void ContinueRevocation();
  void ScanFormerPositions();
  void GrantDeletedVersions(std::string_view name, Version latest_version);
  // Erases some cursors of names that the group has finished, and reports them in `batch`.
  void CollectFinishedNames(EventBatch& batch);
  void ResumeDeferredNames();
  void MarkReady(CursorMap::iterator cursor);
  // May erase `cursor`.
  void MarkIdle(CursorMap::iterator cursor);
  // Returns true if the name has no further event.
  bool CollectEvents(CursorMap::iterator cursor, uint64_t& batch_cost, EventBatch& batch);
  void ForgetReturnedVersions(const std::string& name, VersionRange range);
  void FindUnfinishedVersion(const std::string& name, const std::vector<VersionRange>& ranges);
  // Returns false if acknowledgements remain for the next batch.
  bool CollectNotices(EventBatch& batch);
  void CollectDeletedVersions(CursorMap::iterator cursor, uint64_t& batch_cost, EventBatch& batch);

  EventLoop& loop_;
  const EventSource& source_;
  PendingRollbacks& pending_rollbacks_;
  const FailedDeliveries& failures_;
  SubscriptionSpec spec_;
  PatternIndex patterns_;
  NodeId node_;
  Incarnation incarnation_;
  SubscriberToken token_;
  uint64_t registration_sequence_;
  uint64_t page_count_ = 0;
  bool has_deleted_pattern_ = false;
  StepGate step_gate_{source_, spec_};

  NameScanner existing_names_;  // Outside a group, the names that have not been granted yet.
  CursorMap cursors_;
  PositionTable idle_positions_;  // Outside a group, only lagging names have a cursor.
  std::list<FormerPositions> former_positions_;     // Those that have not been scanned yet.
  Epoch deleted_stream_epoch_ = spec_.start_epoch;  // Precedes each deletion that it reports.
  uint32_t revocation_count_ = 0;
  std::optional<std::string>
      next_revoked_name_;                        // Set until a revocation has reached every cursor.
  std::string next_inspected_name_;              // Of CollectFinishedNames.
  std::deque<CursorMap::iterator> ready_names_;  // Served round-robin.
  std::vector<CursorMap::iterator> deferred_names_;  // Ready again with the next request.
  bool awaits_rollback_ = false;                     // A pending rollback has deferred a name.
  std::map<std::string, Version> pending_releases_;
  std::deque<AckNotice> pending_acks_;
  std::map<std::string, bool> pending_withholdings_;
  std::map<std::string, Version> unfinished_versions_;  // See EventBatch.
  // The returned versions that it has sent, until they are acknowledged or their names released.
  std::set<std::pair<std::string, Version>> sent_returned_versions_;
  std::vector<VersionRecord> pending_announcements_;
  bool has_new_plan_ = false;
  uint64_t change_count_ = 0;

  FetchEventsRequest last_request_;
  TimePoint last_request_time_;
  std::optional<EventBatch> unconfirmed_batch_;
  EventBatch last_summary_;  // The last batch, without its events and releases.
  Notifier changed_;
};

// The versions that a replaced registration has sent, or still had to send.
struct Subscriber::FormerPositions {
  CursorMap cursors;
  PositionTable idle_positions;
  Epoch deleted_stream_epoch{};
  std::string last_scanned_name;  // Of `idle_positions`.
};

}  // namespace rostrum
