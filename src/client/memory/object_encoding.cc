#include "client/memory/object_encoding.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>

#include "base/errors.h"
#include "client/memory/block_geometry.h"
#include "client/memory/portable_dtype.h"
#include "protocol/codec.h"
#include "protocol/records.h"

namespace rostrum::client {
namespace {

constexpr std::array<char, 4> kMagic = {'R', 'S', 'T', 'A'};
constexpr uint32_t kFormatVersion = 1;
constexpr uint32_t kBlockFormatVersion = 2;  // The geometry of each array follows the entries.

struct Preamble {
  std::array<char, 4> magic;
  uint32_t format_version;
  uint64_t header_size;  // Includes the preamble, and excludes the padding.
};

Result<uint64_t> ComputeArraySize(const ArrayDescription& array) {
  if (array.dtype.empty() || array.shape.size() > kMaxDimensionCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "array has dtype {:?} and {} dimensions; it needs a dtype and at most {}",
                     array.dtype, array.shape.size(), kMaxDimensionCount);
  }
  if (std::ranges::count(array.shape, 0) > 0) return uint64_t{0};
  uint64_t size = array.item_size;
  bool has_overflowed = false;
  for (const uint64_t length : array.shape) {
    has_overflowed |= __builtin_mul_overflow(size, length, &size);
  }
  if (has_overflowed || size > kMaxObjectBytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "array with shape ({}) and item_size {} exceeds the limit of {} bytes",
                     fmt::join(array.shape, ", "), array.item_size, kMaxObjectBytes);
  }
  return size;
}

// Offsets follow from the descriptions, so a header cannot describe overlapping arrays.
Result<std::vector<StoredArray>> AssignOffsets(const std::vector<ArrayDescription>& descriptions,
                                               std::span<const StoredGeometry> geometries,
                                               uint64_t header_size) {
  std::vector<StoredArray> arrays;
  std::map<std::string_view, bool> is_block_by_name;
  uint64_t end = header_size;
  for (const ArrayDescription& description : descriptions) {
    const bool is_block = arrays.size() < geometries.size() && geometries[arrays.size()];
    const auto [entry, is_new] = is_block_by_name.try_emplace(description.name, is_block);
    if (!is_new && !(is_block && entry->second)) {
      return MakeError(ErrorCode::kInvalidArgument, "array name {:?} is repeated",
                       description.name);
    }
    const Result<uint64_t> size = ComputeArraySize(description);
    ROSTRUM_RETURN_IF_ERROR(size);
    arrays.push_back({description, AlignUp(end, kArrayAlignment), *size});
    arrays.back().description.dtype = ConvertToHostDtype(description.dtype);
    if (is_block) {
      Result<BlockGeometry> block = DecodeGeometry(description, geometries[arrays.size() - 1]);
      ROSTRUM_RETURN_IF_ERROR(block);
      arrays.back().block = *std::move(block);
    }
    end = arrays.back().offset + *size;
  }
  return arrays;
}

uint64_t GetObjectSize(const std::vector<StoredArray>& arrays, uint64_t header_size) {
  return arrays.empty() ? header_size : arrays.back().offset + arrays.back().size;
}

}  // namespace

std::vector<int64_t> ComputeContiguousStrides(const ArrayView& array) {
  std::vector<int64_t> strides(array.shape.size());
  uint64_t stride = array.item_size;
  for (size_t i = 0; i < strides.size(); ++i) {
    const size_t axis = array.is_column_major ? i : strides.size() - 1 - i;
    strides[axis] = static_cast<int64_t>(stride);
    stride *= array.shape[axis];
  }
  return strides;
}

PayloadKind GetPayloadKind(const Payload& payload) {
  if (std::holds_alternative<ByteView>(payload)) return PayloadKind::kBytes;
  return std::holds_alternative<ArrayView>(payload) ? PayloadKind::kArray
                                                    : PayloadKind::kNamedArrays;
}

std::span<const ArrayView> GetArrays(const Payload& payload) {
  if (const auto* array = std::get_if<ArrayView>(&payload)) return {array, 1};
  if (const auto* arrays = std::get_if<std::vector<ArrayView>>(&payload)) return *arrays;
  return {};
}

Status ValidateArrayMemory(const ArrayView& array, uint64_t size) {
  if (!array.strides.empty() && array.strides.size() != array.shape.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "array has {} strides for {} dimensions",
                     array.strides.size(), array.shape.size());
  }
  if (array.data == nullptr && size > 0) {
    return MakeError(ErrorCode::kInvalidArgument, "array of {} bytes has null data", size);
  }
  return {};
}

Result<EncodedPayload> EncodeHeader(PayloadKind kind, std::span<const ArrayView> arrays) {
  std::vector<ArrayDescription> descriptions;
  for (const ArrayView& array : arrays) {
    descriptions.push_back(DescribeArray(array));
    descriptions.back().dtype = ConvertToStoredDtype(array.dtype);
    if (kind != PayloadKind::kNamedArrays) descriptions.back().name.clear();
  }
  auto header = std::make_shared<Bytes>(sizeof(Preamble));
  // An object's checksum covers its header, and an archive encodes that header again.
  Encoder encoder(*header);
  encoder.Write(descriptions.size());
  for (const ArrayDescription& description : descriptions) {
    encoder.Write(ToVersion1Aggregate(description));
  }
  const std::vector<StoredGeometry> geometries = EncodeGeometries(arrays);
  if (!geometries.empty()) encoder.Write(geometries);
  if (header->size() > kMaxHeaderBytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the names, dtypes and shapes of {} arrays take {} bytes; the limit is {}",
                     arrays.size(), header->size(), kMaxHeaderBytes);
  }
  const Preamble preamble{kMagic, geometries.empty() ? kFormatVersion : kBlockFormatVersion,
                          header->size()};
  std::memcpy(header->data(), &preamble, sizeof(preamble));

  Result<std::vector<StoredArray>> stored_arrays =
      AssignOffsets(descriptions, geometries, header->size());
  ROSTRUM_RETURN_IF_ERROR(stored_arrays);
  EncodedPayload encoded{kind, GetObjectSize(*stored_arrays, header->size()), ObjectMemory(*header),
                         std::move(*stored_arrays)};
  encoded.memory.SetOwner(std::move(header));
  return encoded;
}

Result<EncodedPayload> EncodePayload(const Payload& payload) {
  if (const auto* bytes = std::get_if<ByteView>(&payload)) {
    return EncodedPayload{PayloadKind::kBytes, bytes->size(), ObjectMemory(*bytes)};
  }
  const std::span<const ArrayView> arrays = GetArrays(payload);
  Result<EncodedPayload> encoded = EncodeHeader(GetPayloadKind(payload), arrays);
  ROSTRUM_RETURN_IF_ERROR(encoded);
  for (size_t i = 0; i < arrays.size(); ++i) {
    ROSTRUM_RETURN_IF_ERROR(ValidateArrayMemory(arrays[i], encoded->arrays[i].size));
    encoded->memory.AddSegment(encoded->arrays[i].offset,
                               ListElements(arrays[i], arrays[i].is_column_major));
  }
  return encoded;
}

Result<uint64_t> DecodeHeaderSize(ByteView prefix) {
  Preamble preamble{};
  if (prefix.size() >= sizeof(preamble)) std::memcpy(&preamble, prefix.data(), sizeof(preamble));
  if (preamble.magic != kMagic) return Status(ErrorCode::kCorruption, "array header is missing");
  if (preamble.format_version != kFormatVersion && preamble.format_version != kBlockFormatVersion) {
    return MakeError(ErrorCode::kCorruption,
                     "array header has format version {}; expected {} or {}",
                     preamble.format_version, kFormatVersion, kBlockFormatVersion);
  }
  if (preamble.header_size < sizeof(preamble) || preamble.header_size > kMaxHeaderBytes) {
    return MakeError(ErrorCode::kCorruption, "array header has size {}", preamble.header_size);
  }
  return preamble.header_size;
}

Result<std::vector<StoredArray>> DecodeHeader(PayloadKind kind, ByteView prefix,
                                              uint64_t object_size) {
  const Result<uint64_t> header_size = DecodeHeaderSize(prefix);
  ROSTRUM_RETURN_IF_ERROR(header_size);
  if (*header_size > prefix.size()) {
    return Status(ErrorCode::kCorruption, "array header is truncated");
  }
  Preamble preamble{};
  std::memcpy(&preamble, prefix.data(), sizeof(preamble));
  Decoder decoder(prefix.first(*header_size).subspan(sizeof(Preamble)));
  const auto descriptions = decoder.ReadValue<std::vector<ArrayDescription>>();
  std::vector<StoredGeometry> geometries;
  if (preamble.format_version == kBlockFormatVersion) decoder.Read(geometries);
  ROSTRUM_RETURN_IF_ERROR(decoder.Finish());
  Result<std::vector<StoredArray>> arrays = AssignOffsets(descriptions, geometries, *header_size);
  if (!arrays.ok()) return Status(ErrorCode::kCorruption, arrays.status().message());
  if (GetObjectSize(*arrays, *header_size) != object_size ||
      (kind != PayloadKind::kNamedArrays && arrays->size() != 1)) {
    return MakeError(ErrorCode::kCorruption,
                     "array header with {} arrays does not describe this object of {} bytes",
                     arrays->size(), object_size);
  }
  return arrays;
}

ArrayView MakeArrayView(ArrayDescription array, const void* data) {
  ArrayView view{.name = std::move(array.name),
                 .dtype = std::move(array.dtype),
                 .item_size = array.item_size,
                 .shape = std::move(array.shape),
                 .data = data,
                 .is_column_major = array.is_column_major};
  if (view.is_column_major) view.strides = ComputeContiguousStrides(view);
  return view;
}

ArrayDescription DescribeArray(const ArrayView& array) {
  return {array.name, array.dtype, array.item_size, array.shape, array.is_column_major};
}

StridedArray ListElements(ArrayView array, bool is_column_major) {
  if (array.strides.empty() && array.is_column_major != is_column_major)
    array.strides = ComputeContiguousStrides(array);
  if (is_column_major) {
    std::ranges::reverse(array.shape);
    std::ranges::reverse(array.strides);
  }
  return StridedArray(array);
}

Status DecodeStoredBytes(ByteView stored_bytes, Object& object) {
  if (object.kind == PayloadKind::kBytes) {
    object.bytes = stored_bytes;
    return {};
  }
  auto arrays = DecodeHeader(object.kind, stored_bytes, stored_bytes.size());
  ROSTRUM_RETURN_IF_ERROR(arrays);
  for (StoredArray& array : *arrays) {
    object.arrays.push_back(
        MakeArrayView(std::move(array.description), stored_bytes.data() + array.offset));
    object.arrays.back().block = std::move(array.block);
  }
  return {};
}

}  // namespace rostrum::client
