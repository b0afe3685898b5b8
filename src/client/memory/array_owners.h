// Lets a caller keep one of an object's arrays without keeping the pages of the others.
#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "rostrum/object.h"
#include "rostrum/status.h"

namespace rostrum::client {

struct OwnedArray {
  ByteView bytes;
  std::shared_ptr<const void> owner;  // It keeps only `bytes` valid.
};

inline ByteView GetArrayBytes(const ArrayView& array) {
  return {static_cast<const std::byte*>(array.data), array.GetByteCount()};
}

// Returns the contents of each of `object.arrays`. Those of a few small arrays beside large ones
// can be copies. Once no copy of `object` is left, the pages of a released array are freed by the
// next call, or after the idle time.
Result<std::vector<OwnedArray>> SeparateArrays(const Object& object);

}  // namespace rostrum::client
