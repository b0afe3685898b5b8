// What a writer's rank stores about a step besides its arrays. All dimensions are in row-major
// order.
#pragma once

#include <adios2/common/ADIOSTypes.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "rostrum/c.h"

namespace rostrum::adios2_engine {

// The name of the byte array that has the encoded RankMetadata.
inline constexpr const char* kMetadataArray = ".adios2";

struct BlockRecord {
  adios2::Dims start;  // Empty unless the variable is a global array.
  adios2::Dims count;
  std::string value;  // Of a variable that is no array.
  std::string min;    // These two are empty without statistics.
  std::string max;
  bool is_packed = false;  // See packed_blocks.h. Never in format 1.
  size_t packed_offset = 0;
};

struct VariableRecord {
  adios2::DataType type = adios2::DataType::None;
  adios2::ShapeID kind = adios2::ShapeID::Unknown;
  adios2::Dims shape;
  std::vector<BlockRecord> blocks;  // The version's arrays with this name have this order.

  bool IsValue() const {
    return kind == adios2::ShapeID::GlobalValue || kind == adios2::ShapeID::LocalValue;
  }
};

struct AttributeRecord {
  adios2::DataType type = adios2::DataType::None;
  bool is_single_value = false;
  std::vector<std::string> elements;
  uint64_t change_step = 0;  // In which its rank defined or last modified it. 0 in format 1.

  bool HasSameValue(const AttributeRecord& other) const {
    return type == other.type && is_single_value == other.is_single_value &&
           elements == other.elements;
  }
};

struct RankMetadata {
  bool is_column_major = false;  // The writer's own order.
  std::map<std::string, VariableRecord> variables;
  std::map<std::string, AttributeRecord> attributes;  // Without those that rank 0 has too.
};

std::string EncodeMetadata(const RankMetadata& metadata);
// Decodes a concatenation of encodings. Throws std::runtime_error if `bytes` is none.
std::vector<RankMetadata> DecodeMetadata(std::string_view bytes);
// Reads the encodings of all ranks, with the errors of rostrum_read_step.
rostrum_status ReadMetadata(rostrum_step* step, double timeout, std::string& bytes);

}  // namespace rostrum::adios2_engine
