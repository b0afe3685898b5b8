// The stored form of arrays; see docs/formats/object-encoding.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "client/memory/object_memory.h"
#include "rostrum/object.h"
#include "rostrum/status.h"

namespace rostrum::client {

inline constexpr uint64_t kArrayAlignment = 64;
inline constexpr uint64_t kMaxHeaderBytes = 4 * kMiB;
inline constexpr size_t kMaxDimensionCount = 64;

// An array's entry in the header.
struct ArrayDescription {
  std::string name;
  std::string dtype;
  uint64_t item_size = 0;
  std::vector<uint64_t> shape;
  bool is_column_major = false;

  bool operator==(const ArrayDescription&) const = default;
};

struct StoredArray {
  ArrayDescription description;
  uint64_t offset = 0;  // Of its elements, in the stored bytes.
  uint64_t size = 0;
  std::optional<BlockGeometry> block;  // Its ghost widths are not empty, unless the rank is 0.
};

// A payload as a sequence of stored bytes. `memory` refers to the payload's memory.
struct EncodedPayload {
  PayloadKind kind = PayloadKind::kBytes;
  uint64_t size = 0;
  ObjectMemory memory;
  std::vector<StoredArray> arrays;
};

PayloadKind GetPayloadKind(const Payload& payload);
// Returns no array for bytes.
std::span<const ArrayView> GetArrays(const Payload& payload);

// Checks the `strides` and `data` of an array whose elements take `size` bytes.
Status ValidateArrayMemory(const ArrayView& array, uint64_t size);

// These fail with kInvalidArgument.
Result<EncodedPayload> EncodePayload(const Payload& payload);
// Like EncodePayload, but `memory` covers only the header.
Result<EncodedPayload> EncodeHeader(PayloadKind kind, std::span<const ArrayView> arrays);

// These read a prefix of the stored bytes of an array object, and fail with kCorruption.
Result<uint64_t> DecodeHeaderSize(ByteView prefix);
Result<std::vector<StoredArray>> DecodeHeader(PayloadKind kind, ByteView prefix,
                                              uint64_t object_size);

// Returns a view of `array` with its C-contiguous elements at `data`.
ArrayView MakeArrayView(ArrayDescription array, const void* data);

ArrayDescription DescribeArray(const ArrayView& array);

// Returns the strides that an empty `array.strides` stands for.
std::vector<int64_t> ComputeContiguousStrides(const ArrayView& array);
// Returns the elements of `array` in row-major or column-major order.
StridedArray ListElements(ArrayView array, bool is_column_major);

// Makes the `bytes` or `arrays` of `object`, according to its kind, refer to its stored bytes.
Status DecodeStoredBytes(ByteView stored_bytes, Object& object);

}  // namespace rostrum::client
