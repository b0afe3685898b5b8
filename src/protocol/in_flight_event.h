// How a group member's client and its node agree on the events that the client holds.
//
// The client's HeldEventTable owns that list. The node has a copy, which it receives at a
// resumption. The client reports what it does with each event, and the node withdraws events.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "protocol/recovery_generation.h"
#include "rostrum/types.h"

namespace rostrum {

// Numbers the events of a subscription's poll replies consecutively from 1, through resumptions.
using DeliveryId = uint64_t;

// An event that the client has received, and that no node has withdrawn.
struct InFlightEvent {
  DeliveryId id = 0;
  std::string name;
  Version version = 0;
  Version last_version = 0;
  Epoch epoch{};  // See ShardEvent.
  uint32_t delivery_count = 0;
  bool was_skipped = false;         // See ShardEvent.
  RecoveryGeneration generation{};  // Of its shard, at the delivery.
  Duration age{};                   // At a resumption, the time since a poll returned it.
  EventKind kind = EventKind::kData;
};

// The last event of a name that a node has stopped tracking. If its shard still has `generation`,
// no recovery has lost an acknowledgement up to `version` since its delivery.
struct UntrackedVersion {
  Version version = 0;
  RecoveryGeneration generation{};
};
using UntrackedVersions = std::map<std::string, UntrackedVersion>;

// The node ignores the ids that it has withdrawn, so a report can be repeated.
struct DeliveryReport {
  uint64_t sequence = 0;   // Orders the next two fields, since several threads send reports.
  DeliveryId last_id = 0;  // The last that the client has received.
  std::vector<DeliveryId> unreturned_ids;  // Sorted. Polls have returned the others.
  std::vector<DeliveryId> nacked_ids;
  // These are delivered again too, but never parked: the client has discarded them, or an earlier
  // node has already accepted their nacks.
  std::vector<DeliveryId> released_ids;
  std::vector<DeliveryId> rolled_back_ids;  // A rollback event has told the application of these.
  // The application cannot acknowledge these, so they neither count against `max_in_flight` nor
  // delay the end: a parent process has received them, or they could not be decoded.
  std::vector<DeliveryId> exempt_ids;
  // Nacked events that the node had stopped tracking, under withdrawn ids. Each is sent only once.
  std::vector<InFlightEvent> restored_events;
};

// The events that the client no longer holds.
struct WithdrawnEvents {
  std::vector<DeliveryId> finished_ids;   // Acknowledged, or of a deleted stream.
  std::vector<DeliveryId> repeated_ids;   // The position of each one's name falls below it.
  std::vector<DeliveryId> untracked_ids;  // The oldest of too many. The application has them.
};

}  // namespace rostrum
