// Assembles the global arrays of a step from the headers of its versions.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "client/get/array_selection.h"
#include "client/steps/box_index.h"
#include "rostrum/step.h"

namespace rostrum::client {

struct ArrayLayout {
  struct Source {
    size_t version_index = 0;
    StoredArray array;
    BoxMapping box;
  };

  // Returns the indexes of the sources that intersect the bounding box of `selection`.
  std::vector<size_t> FindSources(const ResolvedSelection& selection) const;

  Status status;  // If it is an error, the blocks form no array.
  GlobalArray global;
  std::vector<Source> sources;  // One for each of `global.blocks`.
  BoxIndex source_index;
};

struct StepLayout {
  std::map<std::string, ArrayLayout, std::less<>> arrays;
  // The error of a version whose header is lost or retired, and which may have had any block.
  Status unknown_blocks;
};

// Returns the layout of an array that consists of only `block`, without its ghost cells.
ArrayLayout IsolateBlock(const ArrayLayout::Source& block);

// `headers` has one element for each of `versions`.
StepLayout AssembleLayout(std::span<const VersionInfo> versions,
                          std::vector<Result<std::vector<StoredArray>>> headers);

}  // namespace rostrum::client
