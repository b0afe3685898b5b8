#pragma once

#include <vector>

#include "client/memory/object_encoding.h"
#include "client/memory/object_memory.h"
#include "rostrum/object.h"
#include "rostrum/status.h"

namespace rostrum::client {

// Matches GetOptions::out against `object`, whose header describes `arrays`. Makes the object's
// `bytes` or `arrays` refer to `out`, and returns the memory that receives the stored bytes.
// Fails with kInvalidArgument if the layouts differ.
Result<ObjectMemory> BindOutput(const Payload& out, const std::vector<StoredArray>& arrays,
                                Object& object);

// BindOutput for a range of a bytes object.
Result<ObjectMemory> BindBytes(const Payload& out, uint64_t offset, uint64_t size, Object& object);

// Copies an array that a get returned to `out`, which has its dtype and shape, and any strides.
Status CopyArray(const ArrayView& source, const ArrayView& out);

}  // namespace rostrum::client
