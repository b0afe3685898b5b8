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

// BindOutput for `size` bytes of a bytes object.
Result<ObjectMemory> BindBytes(const Payload& out, uint64_t size, Object& object);

// Returns `out`, or else `size` bytes of private memory, which `object` then owns.
Result<Payload> ProvideOutput(const std::optional<Payload>& out, uint64_t size, Object& object);

// Makes `object` one array like `result`, in `out` or in private memory.
Status BindResultArray(const std::optional<Payload>& out, const ArrayDescription& result,
                       Object& object);

// Copies an array that a get returned to `out`, which has its dtype and shape, and any strides.
Status CopyArray(const ArrayView& source, const ArrayView& out);

}  // namespace rostrum::client
