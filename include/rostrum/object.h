// The payloads that a client puts and gets: bytes, one array, or several named arrays.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "rostrum/types.h"

namespace rostrum {

enum class PayloadKind : uint8_t { kBytes, kArray, kNamedArrays };

// Where an array lies in a global array, which Step::Read assembles. Each vector has one element
// for each axis. Empty ghost widths mean 0.
struct BlockGeometry {
  std::vector<uint64_t> start;  // The global index of the first element that is no ghost cell.
  std::vector<uint64_t> global_shape;
  // The array has this many further cells on each side, which Step::Read ignores.
  std::vector<uint64_t> ghost_before;
  std::vector<uint64_t> ghost_after;
};

// A non-owning view of an n-dimensional array.
struct ArrayView {
  std::string name;   // Empty unless the array is one of several named arrays.
  std::string dtype;  // NumPy type string, such as "<f8", or a structured dtype's dict as JSON.
  uint64_t item_size = 0;
  std::vector<uint64_t> shape;
  std::vector<int64_t> strides;  // In bytes. Empty means contiguous in the storage order.
  const void* data = nullptr;    // Address of the element at index (0, ..., 0).
  // The order in which a put stores the elements, and so in which a get returns them: the first
  // index varies fastest if this is true, and the last otherwise.
  bool is_column_major = false;
  std::optional<BlockGeometry> block;  // Several named arrays may share a name if they have it.

  // Returns the size of the elements, without the gaps that `strides` may leave.
  uint64_t GetByteCount() const {
    uint64_t byte_count = item_size;
    for (const uint64_t length : shape) byte_count *= length;
    return byte_count;
  }
};

// The non-owning argument of a put.
using Payload = std::variant<std::span<const std::byte>, ArrayView, std::vector<ArrayView>>;

// One whole, verified version. Copies of an Object share its memory.
struct Object {
  VersionInfo info;
  PayloadKind kind = PayloadKind::kBytes;
  std::span<const std::byte> bytes;  // Set for kBytes.
  std::vector<ArrayView> arrays;     // One element for kArray, any number for kNamedArrays.

  // Keeps `bytes` and `arrays` valid, even after retirement, Client::Close or the node's death.
  // Null if they refer to GetOptions::out.
  std::shared_ptr<const void> owner;
  bool writable = false;  // True if the memory is private to the caller.

  Payload GetPayload() const {
    if (kind == PayloadKind::kBytes) return bytes;
    return kind == PayloadKind::kArray ? Payload(arrays.front()) : Payload(arrays);
  }
};

}  // namespace rostrum
