// The stored form of BlockGeometry; see docs/formats/object-encoding.md.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "client/memory/object_encoding.h"

namespace rostrum::client {

// The fields of a BlockGeometry in their order, or nothing for a plain array. It is no aggregate,
// because an object's checksum covers its header, whose encoding therefore never changes.
using StoredGeometry = std::optional<std::array<std::vector<uint64_t>, 4>>;

// Returns one element for each array, or none if no array is a block.
std::vector<StoredGeometry> EncodeGeometries(std::span<const ArrayView> arrays);

// Fails with kInvalidArgument unless `geometry` puts `array` within its global shape.
Result<BlockGeometry> DecodeGeometry(const ArrayDescription& array, const StoredGeometry& geometry);

}  // namespace rostrum::client
