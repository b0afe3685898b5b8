#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>

#include "directory/state/catalog.h"
#include "protocol/directory_messages.h"

namespace rostrum {

// Incremental totals per stream, so that a status request visits no version.
class StreamCounters {
 public:
  // Every name without '/' is a stream of its own. Undeclared streams beyond this count share the
  // key kOtherStreams.
  static constexpr size_t kMaxStreamCount = 1024;
  static constexpr std::string_view kOtherStreams = "*";

  StreamCounters(const ClusterMap& map, const Catalog& catalog) : map_(map), catalog_(catalog) {}

  // Omits streams without live versions.
  std::map<std::string, StreamStatus> GetTotals() const;
  // Counts the versions in the stream of `name`. All undeclared streams count as one, so that the
  // result is the same on every replica.
  uint64_t CountLiveVersions(std::string_view name) const;

  // Call before `stream` enters the map. It moves the stream's versions out of kOtherStreams.
  void DeclareStream(const std::string& stream, const std::function<Health(VersionId)>& get_health);

  void AddVersion(VersionId id, Health health) { CountVersion(id, health, 1); }
  void SubtractVersion(VersionId id, Health health) { CountVersion(id, health, -1); }
  void ChangeHealth(VersionId id, Health old_health, Health new_health);
  // Call before the acknowledgement is recorded.
  void CountAcknowledgement(NameId name, const std::string& group, VersionRange range);

 private:
  // Independent of the stream's options, so that a change of those needs no recount.
  struct Totals {
    StreamStatus status;                              // Without `unacknowledged`.
    std::map<std::string, StreamUsage> acknowledged;  // Live versions, by group.
  };

  Totals& GetStreamTotals(std::string_view name);
  void CountVersion(VersionId id, Health health, int64_t delta);

  const ClusterMap& map_;
  const Catalog& catalog_;
  std::map<std::string, Totals, std::less<>> totals_;
};

}  // namespace rostrum
