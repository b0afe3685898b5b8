// The operations that stop nodes.
#pragma once

#include "node/admin/admin_context.h"

namespace rostrum {

// Serves `rostrum down`. If a flush fails, no node stops and the space accepts puts again.
Task<Result<ShutdownReport>> ShutDownSpace(AdminContext context, session::ShutdownRequest request);

// Serves `rostrum drain`. After a timeout the node keeps draining, and a repeated request finishes.
Task<Result<EmptyReply>> DrainNode(AdminContext context, session::DrainRequest request);

// Serves `rostrum node-remove`.
Task<Result<EmptyReply>> RemoveNode(AdminContext context, session::RemoveNodeRequest request);

}  // namespace rostrum
