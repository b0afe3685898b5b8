// The bytes of an element that belong to no value: the gaps of a structured dtype, and the last six
// bytes of an x87 long double. Equal values can differ in them, and so in their checksum.
#pragma once

#include <span>

#include "base/bytes.h"
#include "client/memory/object_encoding.h"
#include "rostrum/status.h"

namespace rostrum::client {

// A dtype that is not in the format of docs/formats/object-encoding.md has no padding.
bool HasElementPadding(std::span<const StoredArray> arrays);

// Sets the padding of `arrays` in their object's `stored_bytes` to zero.
void ClearElementPadding(std::span<const StoredArray> arrays, MutableByteView stored_bytes);

// Returns `payload` with a private copy of its memory, in which the padding is zero.
Result<EncodedPayload> CopyWithClearedPadding(EncodedPayload payload);

}  // namespace rostrum::client
