// The variables and attributes of a step, merged from the metadata of all its writers.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "adios2_engine/step_metadata.h"

namespace rostrum::adios2_engine {

struct IndexedBlock : BlockRecord {
  int writer_rank = 0;
  uint64_t array_index =
      0;  // Among the step's arrays with the variable's name, unless it is packed.
  // In the reader's order. ADIOS2 keeps pointers to these.
  adios2::Dims reader_start;
  adios2::Dims reader_count;
  const char* text = nullptr;  // Of a string value.
};

// Joined arrays are global ones here. Local values have the shape (writer count).
struct IndexedVariable {
  adios2::DataType type = adios2::DataType::None;
  adios2::ShapeID kind = adios2::ShapeID::Unknown;
  adios2::Dims shape;
  adios2::Dims reader_shape;
  bool is_reversed = false;  // The writer and the reader have different orders.
  std::vector<IndexedBlock> blocks;

  // ADIOS2 asks for it at each block selection.
  std::optional<adios2::MinVarInfo> block_list;

  // The result points to this object. Without statistics, minima and maxima are 0.
  const adios2::MinVarInfo& DescribeBlocks();
  adios2::MinMaxStruct ComputeMinMax() const;
};

struct StepIndex {
  std::map<std::string, IndexedVariable> variables;
  std::map<std::string, AttributeRecord> attributes;
};

// The latest change of an attribute counts, and within one step, that of the highest rank.
std::map<std::string, AttributeRecord> MergeAttributes(const std::vector<RankMetadata>& ranks);
// Throws std::runtime_error if two ranks have defined a variable differently.
StepIndex BuildStepIndex(std::vector<RankMetadata> ranks, bool is_reader_column_major);

}  // namespace rostrum::adios2_engine
