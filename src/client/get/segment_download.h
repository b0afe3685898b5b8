#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "client/get/object_source.h"

namespace rostrum::client {

// Downloads an object at a RemoteLocation from the nodes that relay its segments, if it has many
// readers or earlier attempts have failed. Sets the checksums of the chunks that it receives, and
// returns the ranges that remain for the holders. Fails only with kCancelled.
Result<std::vector<ChunkRange>> DownloadSegments(Session& session, const ReceivedObject& reply,
                                                 uint32_t attempt_number,
                                                 const ObjectMemory& destination,
                                                 std::span<uint64_t> checksums, CallContext& call);

}  // namespace rostrum::client
