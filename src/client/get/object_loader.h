#pragma once

#include <cstdint>

#include "client/get/object_source.h"
#include "rostrum/client.h"

namespace rostrum::client {

// Turns a node's reply into an Object, as `options.copy` and `options.out` specify, and verifies
// its bytes against the record's checksum (I6). `attempt_number` counts from 1.
//
// Fails with kUnavailable if the bytes are unreachable or corrupt. It has then reported any
// corruption, so a new request for the version gets another location.
Result<Object> LoadObject(Session& session, const ReceivedObject& reply, const GetOptions& options,
                          uint32_t attempt_number, CallContext& call);

// Remembers a version that the application has read, for its acknowledgement and for lineage.
void RecordRead(Session& session, const VersionInfo& info, ObjectId object);

// Requests and loads an object, through failovers and corrupt copies.
Result<Object> GetObject(Session& session, std::string_view name, const GetOptions& options,
                         CallContext& call);
// For the library's own reads, which `session` does not record. On success, sets `*object_id`.
Result<Object> GetObject(Session& session, std::string_view name, const GetOptions& options,
                         CallContext& call, std::optional<ObjectId> pinned_input,
                         ObjectId* object_id = nullptr);

}  // namespace rostrum::client
