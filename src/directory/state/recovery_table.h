#pragma once

#include <optional>
#include <string_view>

#include "directory/state/catalog.h"
#include "protocol/cluster_map.h"

namespace rostrum {

// What a shard cannot know after `rostrum recover`: the lost entries may have given any name
// further versions. Their numbers are skipped and read as lost, and so does the latest version
// until the name's next put (P2, P5). A name is updated by that put, so a recovery visits none.
class RecoveryTable {
 public:
  // Snapshots store it, so only append to it.
  struct Header {
    RecoveryGeneration generation{};
    bool is_open = true;  // False while the uncommitted entries of the surviving log apply.
  };

  RecoveryTable(const ClusterMap& map, Catalog& catalog) : map_(map), catalog_(catalog) {}

  const Header& header() const { return header_; }
  void SetHeader(Header header) { header_ = header; }

  // Call before a version is appended to `name`.
  void SkipUnknownVersions(NameId name);

  // If the lost entries may have a later version than `row`, returns the highest number that it can
  // have. `row` is null for a name that the shard does not know.
  std::optional<Version> FindUnknownLatest(std::string_view name, const NameRow* row) const;
  // Fails with kLost if `selector` may select a version of the lost entries.
  Status CheckIsKnown(std::string_view name, const NameRow* row,
                      const VersionSelector& selector) const;

 private:
  const ClusterMap& map_;
  Catalog& catalog_;
  Header header_;
};

}  // namespace rostrum
