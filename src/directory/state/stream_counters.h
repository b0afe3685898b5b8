#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "directory/state/catalog.h"
#include "protocol/directory_messages.h"

namespace rostrum {

// Incremental totals per stream, so that a status request visits no version. Which streams have
// their own entry differs between replicas, so no log entry's result may depend on them.
class StreamCounters {
 public:
  // Every name without '/' is a stream of its own. Undeclared streams beyond this count share the
  // key kOtherStreams.
  static constexpr size_t kMaxStreamCount = 1024;
  static constexpr std::string_view kOtherStreams = "*";

  StreamCounters(const ClusterMap& map, const Catalog& catalog) : map_(map), catalog_(catalog) {}

  // Omits streams without live versions.
  std::map<std::string, StreamStatus> GetTotals() const;

  void AddVersion(VersionId id, Health health);
  // Moves a version out of kOtherStreams once its stream is declared.
  void RecountVersion(VersionId id, Health health);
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

  std::string_view GetStreamKey(VersionId id) const;
  Totals& GetStreamTotals(VersionId id);
  void CountVersion(VersionId id, Health health, int64_t delta);

  const ClusterMap& map_;
  const Catalog& catalog_;
  std::map<std::string, Totals, std::less<>> totals_;
  std::vector<bool> has_own_entry_;  // By VersionId: false if counted in kOtherStreams.
};

}  // namespace rostrum
