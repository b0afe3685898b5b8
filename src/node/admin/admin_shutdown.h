// The operations that stop nodes.
#pragma once

#include "node/admin/admin_context.h"

namespace rostrum {

// Serves `rostrum down`. If a flush fails, no node stops and the space accepts puts again.
Task<Result<ShutdownReport>> ShutDownSpace(AdminContext context, session::ShutdownRequest request);

}  // namespace rostrum
