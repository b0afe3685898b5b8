// Objects with reproducible, incompressible contents, for tests of the store and its users.
#pragma once

#include <cstdint>
#include <string>

#include "store/store.h"

namespace rostrum {

ObjectDescriptor MakeTestObject(uint64_t number, uint64_t size, std::string name = "stream/0");

// The contents depend only on the object's id and size.
Bytes MakeTestContents(const ObjectDescriptor& object);

// Creates a copy without waiting for capacity, and fills it with the object's test contents.
Task<Result<std::shared_ptr<Copy>>> StoreTestObject(EventLoop& loop, Store& store,
                                                    ObjectDescriptor object, CopyPurpose purpose);

// Reads `copy` chunk by chunk, as a transfer does.
Task<Result<Bytes>> ReadAllChunks(EventLoop& loop, std::shared_ptr<Copy> copy);

}  // namespace rostrum
