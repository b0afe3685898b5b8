#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "protocol/records.h"

namespace rostrum {

// A subscription's position for each name, which is 0 by default. Beyond a few thousand names, each
// takes only the bytes in which it differs from its predecessor. See journal/name-reclamation.md.
class PositionTable {
 public:
  Version GetPosition(std::string_view name) const;
  void SetPosition(const std::string& name, Version position);
  // Returns the first `max_count` positions other than 0 whose names follow `start_after`.
  std::map<std::string, Version> ReadPage(std::string_view start_after, size_t max_count) const;

 private:
  // A block has the names from its key to the next key. The first key is empty.
  using BlockMap = std::map<std::string, Bytes, std::less<>>;

  // Moves the first of `recent_positions_`, and some that follow it, to their block.
  void CompactPositions();

  std::map<std::string, Version, std::less<>> recent_positions_;  // They override `blocks_`.
  BlockMap blocks_;
};

}  // namespace rostrum
