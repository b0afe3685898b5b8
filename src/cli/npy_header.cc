#include "cli/npy_header.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/bytes.h"
#include "base/errors.h"

namespace rostrum {
namespace {

// A dtype as a Python literal, and its item size.
struct NpyType {
  std::string literal;
  uint64_t size = 0;
};

// A JSON string without ASCII escaping is also a Python literal.
NpyType DescribeScalarType(const std::string& type) {
  if (type == "bfloat16") return {"[('bfloat16', '<u2')]", 2};
  if (type.starts_with("float8_"))
    return {fmt::format("[({}, '|u1')]", nlohmann::json(type).dump()), 1};
  const size_t digit_index = type.find_first_of("0123456789");
  const uint64_t count =
      digit_index == std::string::npos ? 0 : std::stoull(type.substr(digit_index));
  return {nlohmann::json(type).dump(), type.find('U') < digit_index ? 4 * count : count};
}

NpyType DescribeType(const nlohmann::json& type);

// The format lists fields in the order of their offsets, with unnamed ones as padding.
NpyType DescribeStructuredType(const nlohmann::json& type) {
  std::multimap<uint64_t, size_t> indexes_by_offset;
  for (const nlohmann::json& offset : type.at("offsets"))
    indexes_by_offset.emplace(offset, indexes_by_offset.size());
  NpyType result{"["};
  const auto pad_to = [&](uint64_t offset) {
    if (offset < result.size) throw std::invalid_argument("its fields overlap");
    if (offset > result.size) result.literal += fmt::format("('', '|V{}'), ", offset - result.size);
    result.size = offset;
  };
  for (const auto& [offset, index] : indexes_by_offset) {
    pad_to(offset);
    std::string name = type.at("names").at(index).dump();
    if (type.contains("titles") && !type["titles"].at(index).is_null()) {
      name = fmt::format("({}, {})", type["titles"][index].dump(), name);
    }
    const NpyType field = DescribeType(type.at("formats").at(index));
    result.literal += fmt::format("({}, {}), ", name, field.literal);
    result.size += field.size;
  }
  pad_to(type.at("itemsize"));
  result.literal += "]";
  return result;
}

NpyType DescribeType(const nlohmann::json& type) {
  if (type.is_string()) return DescribeScalarType(type);
  if (type.is_object()) return DescribeStructuredType(type);
  NpyType subarray = DescribeType(type.at(0));
  const std::vector<uint64_t> shape = type.at(1);
  for (const uint64_t length : shape) subarray.size *= length;
  subarray.literal = fmt::format("({}, ({},))", subarray.literal, fmt::join(shape, ", "));
  return subarray;
}

std::string DescribeDtype(const std::string& dtype) {
  if (!dtype.ends_with('}') && dtype.find('@') != std::string::npos) {
    throw std::invalid_argument("it is the long double of another kind of processor");
  }
  return DescribeType(dtype.starts_with('{') ? nlohmann::json::parse(dtype) : nlohmann::json(dtype))
      .literal;
}

}  // namespace

Result<std::string> MakeNpyHeader(const ArrayView& array) {
  std::string fields;
  try {
    fields = fmt::format("{{'descr': {}, 'fortran_order': {}, 'shape': ({}{})}}",
                         DescribeDtype(array.dtype), array.is_column_major ? "True" : "False",
                         fmt::join(array.shape, ", "), array.shape.size() == 1 ? "," : "");
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "a .npy file cannot have the dtype {:?}: {}",
                     array.dtype, error.what());
  }
  // Version 3.0 adds UTF-8 and a longer header, but more programs read version 1.0.
  const bool is_version_1 = fields.size() < 60 * kKiB && std::ranges::all_of(fields, isascii);
  const size_t length_size = is_version_1 ? sizeof(uint16_t) : sizeof(uint32_t);
  std::string header = {'\x93', 'N', 'U', 'M', 'P', 'Y', is_version_1 ? '\1' : '\3', '\0'};
  const size_t prefix_size = header.size() + length_size;
  const size_t length = AlignUp(prefix_size + fields.size() + 1, 64) - prefix_size;
  for (size_t index = 0; index < length_size; ++index)
    header += static_cast<char>(length >> (8 * index));
  fields.resize(length - 1, ' ');
  return header + fields + '\n';
}

}  // namespace rostrum
