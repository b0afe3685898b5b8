#pragma once

#include "client/get/object_source.h"
#include "rostrum/client.h"

namespace rostrum::client {

// A reader of an array's header first asks for this much, which has about 20 short names.
inline constexpr uint64_t kHeaderPrefixBytes = 512;

// Reads and verifies only `options.part`, into `options.out` or private memory, and makes `object`
// refer to that part.
Status LoadPart(ObjectSource& source, const GetOptions& options, Object& object);

}  // namespace rostrum::client
