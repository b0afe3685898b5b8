#pragma once

#include "node/admin/admin_context.h"

namespace rostrum {

// Serves a session's requests that read, change or check a stream.
void RegisterStreamHandlers(const AdminContext& context, RpcHandlers& handlers);

// Marks the closed streams, and reports the versions that a group must read again.
void DescribeStreams(const ClusterMap& map, SpaceStatus& status);

}  // namespace rostrum
