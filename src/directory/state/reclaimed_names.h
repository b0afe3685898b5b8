#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "directory/state/catalog_rows.h"
#include "directory/state/delta_coded_map.h"

namespace rostrum {

// The rows of names without live versions, compressed. They lose no information, so version numbers
// and sequences never repeat.
class ReclaimedNames {
 public:
  // The replicated state besides the rows.
  struct Header {
    uint32_t reclaim_count = 0;  // Wraps around.
    // The memory that counts against the budget. The leader measures it and writes it to the log,
    // because the size of an encoded row may differ between builds.
    uint64_t charged_bytes = 0;
    std::set<std::string, std::less<>> deleted_streams;  // Their rows have not all been erased.
  };

  const Header& header() const { return header_; }
  const DeltaCodedMap& rows() const { return rows_; }

  std::optional<NameRow> FindRow(std::string_view name) const;
  // Visits the matching names after `start_after` in order, until `visit` returns false. `pattern`
  // must be within one stream.
  void VisitNames(std::string_view pattern, std::string_view start_after,
                  const std::function<bool(std::string_view)>& visit) const;

  // True while no row of the stream of `name` can be added.
  bool IsBeingDeleted(std::string_view name) const;
  void AddRow(NameRow row);
  std::optional<NameRow> TakeRow(std::string_view name);
  void SetChargedBytes(uint64_t byte_count) { header_.charged_bytes = byte_count; }

  // Hides the stream's names at once.
  void DeleteStream(const std::string& stream);
  // Erases one block of hidden names. Requires a deleted stream.
  void EraseDeletedBlock();

  void RestoreHeader(Header header) { header_ = std::move(header); }
  bool RestoreBlock(DeltaCodedMap::BlockId id, DeltaCodedMap::Block block) {
    return rows_.RestoreBlock(id, std::move(block));
  }

 private:
  Header header_;
  DeltaCodedMap rows_;
};

}  // namespace rostrum
