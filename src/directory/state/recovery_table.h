#pragma once

#include <optional>
#include <string_view>

#include "directory/state/catalog.h"
#include "protocol/cluster_map.h"

namespace rostrum {

// Tracks which versions `rostrum recover` may have lost. The lost log entries may have given any
// name further versions. Their numbers are skipped and read as lost, and so does the latest version
// until the name's next put (P2, P5). That put updates the name, so a recovery visits none.
class RecoveryTable {
 public:
  // Snapshots store it, so only append to it.
  struct Header {
    RecoveryGeneration generation{};
    bool is_open = true;  // False while the uncommitted entries of the surviving log apply.
  };

  explicit RecoveryTable(const ClusterMap& map) : map_(map) {}

  const Header& header() const { return header_; }
  void SetHeader(Header header) { header_ = header; }

  // Records the numbers up to FindUnknownLatest as skipped. Call before a version is appended.
  void SkipUnknownVersions(NameRow& row) const;
  // Call afterwards. The map forgets old deletions, which FindUnknownLatest would then miss.
  void RecordGeneration(NameRow& row) const;

  // If the lost entries may have a later version than `row`, returns the highest number that it can
  // have. `row` is null for a name that the shard does not know.
  std::optional<Version> FindUnknownLatest(std::string_view name, const NameRow* row) const;
  // Like FindUnknownLatest, but also after an acknowledgement or an import has recorded the skip.
  std::optional<Version> FindLostLatest(std::string_view name, const NameRow* row) const;
  // Fails with kLost if `selector` may select a version of the lost entries.
  Status CheckIsKnown(std::string_view name, const NameRow* row,
                      const VersionSelector& selector) const;

 private:
  const ClusterMap& map_;
  Header header_;
};

}  // namespace rostrum
