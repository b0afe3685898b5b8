#pragma once

#include "client/get/object_source.h"
#include "rostrum/client.h"

namespace rostrum::client {

// Reads and verifies only the chunks that `options.part` needs, into `options.out` or private
// memory, and makes `object` refer to that part.
Status LoadPart(ObjectSource& source, const GetOptions& options, Object& object);

}  // namespace rostrum::client
