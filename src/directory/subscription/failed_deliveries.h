#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "directory/subscription/event_source.h"
#include "protocol/parking_messages.h"

namespace rostrum {

// The number of failed deliveries of each unacknowledged version, and which ones are parked.
// It starts with the parked versions in the shard's log. The other counts end with the term.
class FailedDeliveries {
 public:
  explicit FailedDeliveries(const EventSource& source);

  // Returns false, and does nothing, unless the version awaits the group's acknowledgement. Only
  // a data event can be parked.
  bool RecordFailure(const ParkedVersion& failure, bool is_parked);
  // Returns true if one of the versions was parked.
  bool ForgetVersions(std::string_view group, std::string_view name, VersionRange range);
  void ForgetDeletedStreams();

  uint32_t GetDeliveryCount(std::string_view group, std::string_view name, Version version) const;
  bool IsParked(std::string_view group, std::string_view name, const VersionEvent& event) const;
  bool HasParkedVersions() const { return !parked_.empty(); }
  // Lists those of all groups if `group` is empty.
  std::vector<ParkedVersion> ListParkedVersions(std::string_view group) const;
  // Returns the next few that have since retired or been lost, whose events are due.
  std::vector<ParkedVersion> FindExpiredVersions();

 private:
  using Key = std::tuple<std::string, std::string, Version>;  // Group, name and version.
  struct Record {
    uint32_t delivery_count = 0;
    Epoch epoch{};
  };
  using Table = std::map<Key, Record, std::less<>>;

  // Returns no value if the group has acknowledged the version.
  std::optional<EventKind> FindPendingKind(std::string_view group, std::string_view name,
                                           Version version) const;

  const EventSource& source_;
  Table retried_;  // These are delivered again.
  Table parked_;
  Key next_inspected_key_;
  Epoch checked_epoch_{};  // No record is of a stream that was deleted up to this epoch.
};

}  // namespace rostrum
