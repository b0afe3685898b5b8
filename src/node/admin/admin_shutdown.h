// The operations that stop nodes.
#pragma once

#include "node/admin/admin_context.h"

namespace rostrum {

// Serves `rostrum down`. If a flush fails, no node stops and the space accepts puts again. So it
// does if the client disconnects before the nodes stop; `service_tasks` must outlive its session.
Task<Result<ShutdownReport>> ShutDownSpace(AdminContext context, TaskGroup* service_tasks,
                                           session::ShutdownRequest request);

}  // namespace rostrum
