#pragma once

#include "node/admin/admin_context.h"

namespace rostrum {

// Serves `rostrum drain`. After a timeout the drain continues.
Task<Result<EmptyReply>> DrainNode(AdminContext context, session::DrainRequest request);

// Serves `rostrum node-remove`.
Task<Result<EmptyReply>> RemoveNode(AdminContext context, session::RemoveNodeRequest request);

// Removes the local node from the space once it is draining and nothing depends on it. It runs for
// the process's lifetime, because the node that started the drain may stop first.
Task<> CompleteLocalDrain(AdminContext context);

}  // namespace rostrum
