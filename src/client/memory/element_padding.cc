#include "client/memory/element_padding.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "client/memory/memory_region.h"

namespace rostrum::client {
namespace {

// For each byte of an element, whether it belongs to a value.
using ValueMask = std::vector<bool>;

constexpr uint64_t kLongDoubleBytes = 16;
constexpr uint64_t kX87ValueBytes = 10;
constexpr int kMaxDtypeDepth = 64;

std::optional<uint64_t> ParseScalarSize(std::string_view dtype) {
  if (dtype == "bfloat16") return 2;
  if (dtype.starts_with("float8_")) return 1;
  uint32_t count = 0;
  if (dtype.size() < 3 || std::from_chars(&dtype[2], dtype.end(), count).ec != std::errc())
    return std::nullopt;
  return uint64_t{count} * (dtype[1] == 'U' ? sizeof(char32_t) : 1);
}

class ValueMaskBuilder {
 public:
  ValueMaskBuilder(uint64_t item_size, bool has_x87_format)
      : item_size_(item_size), has_x87_format_(has_x87_format) {}

  // Returns nothing if `dtype` is invalid or exceeds the item size. Throws if a JSON type is wrong.
  std::optional<ValueMask> BuildMask(const nlohmann::json& dtype, int depth = 0) const {
    if (depth > kMaxDtypeDepth) return std::nullopt;
    if (dtype.is_string()) return BuildScalarMask(dtype.get<std::string>());
    return dtype.is_array() ? BuildSubarrayMask(dtype, depth) : BuildStructMask(dtype, depth);
  }

 private:
  std::optional<ValueMask> BuildScalarMask(std::string_view dtype) const {
    const std::optional<uint64_t> size = ParseScalarSize(dtype);
    if (!size || *size > item_size_) return std::nullopt;
    ValueMask mask(*size, true);
    if (!has_x87_format_ || (dtype.substr(1) != "f16" && dtype.substr(1) != "c32")) return mask;
    for (uint64_t index = 0; index < *size; ++index) {
      const uint64_t significance = dtype[0] == '>' ? *size - 1 - index : index;
      mask[index] = significance % kLongDoubleBytes < kX87ValueBytes;
    }
    return mask;
  }

  std::optional<ValueMask> BuildSubarrayMask(const nlohmann::json& dtype, int depth) const {
    std::optional<ValueMask> mask = BuildMask(dtype.at(0), depth + 1);
    for (const uint64_t length : dtype.at(1).get<std::vector<uint64_t>>()) {
      if (!mask || mask->empty()) break;
      if (length > item_size_ / mask->size()) return std::nullopt;
      ValueMask repeated(length * mask->size());
      for (uint64_t index = 0; index < repeated.size(); ++index)
        repeated[index] = (*mask)[index % mask->size()];
      mask = std::move(repeated);
    }
    return mask;
  }

  std::optional<ValueMask> BuildStructMask(const nlohmann::json& dtype, int depth) const {
    const auto size = dtype.at("itemsize").get<uint64_t>();
    if (size > item_size_) return std::nullopt;
    ValueMask mask(size, false);
    for (size_t field = 0; field < dtype.at("formats").size(); ++field) {
      const std::optional<ValueMask> field_mask =
          BuildMask(dtype.at("formats").at(field), depth + 1);
      const auto offset = dtype.at("offsets").at(field).get<uint64_t>();
      if (!field_mask || offset > size || field_mask->size() > size - offset) return std::nullopt;
      for (uint64_t index = 0; index < field_mask->size(); ++index) {
        if ((*field_mask)[index]) mask[offset + index] = true;  // Fields can overlap.
      }
    }
    return mask;
  }

  const uint64_t item_size_;
  const bool has_x87_format_;
};

// Returns the offsets of the padding bytes within an element.
std::vector<uint64_t> ListPaddingOffsets(const StoredArray& array) {
  if (array.size == 0) return {};
  const std::string_view dtype = array.description.dtype;
  // The suffix of another long double format follows the closing brace of a structured dtype.
  const bool is_structured = dtype.starts_with('{');
  const std::string_view type =
      dtype.substr(0, is_structured ? dtype.rfind('}') + 1 : dtype.find('@'));
  const ValueMaskBuilder builder(array.description.item_size, /*has_x87_format=*/type == dtype);
  std::optional<ValueMask> mask;
  try {
    mask = builder.BuildMask(is_structured ? nlohmann::json::parse(type) : nlohmann::json(type));
  } catch (const nlohmann::json::exception&) {
    return {};
  }
  if (!mask || mask->size() != array.description.item_size) return {};
  std::vector<uint64_t> offsets;
  for (uint64_t offset = 0; offset < mask->size(); ++offset) {
    if (!(*mask)[offset]) offsets.push_back(offset);
  }
  return offsets;
}

}  // namespace

bool HasElementPadding(std::span<const StoredArray> arrays) {
  return std::ranges::any_of(
      arrays, [](const StoredArray& array) { return !ListPaddingOffsets(array).empty(); });
}

void ClearElementPadding(std::span<const StoredArray> arrays, MutableByteView stored_bytes) {
  for (const StoredArray& array : arrays) {
    const std::vector<uint64_t> offsets = ListPaddingOffsets(array);
    if (offsets.empty()) continue;
    const MutableByteView elements = stored_bytes.subspan(array.offset, array.size);
    for (uint64_t begin = 0; begin < elements.size(); begin += array.description.item_size) {
      for (const uint64_t offset : offsets) elements[begin + offset] = std::byte{0};
    }
  }
}

Result<EncodedPayload> CopyWithClearedPadding(EncodedPayload payload) {
  const Result<MemoryRegion> region = AllocatePrivateMemory(payload.size);
  ROSTRUM_RETURN_IF_ERROR(region);
  payload.memory.Read(0, region->bytes);
  ClearElementPadding(payload.arrays, region->bytes);
  payload.memory = ObjectMemory(region->bytes);
  payload.memory.SetOwner(region->owner);
  return payload;
}

}  // namespace rostrum::client
