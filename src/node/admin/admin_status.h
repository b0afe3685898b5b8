#pragma once

#include "node/admin/admin_context.h"

namespace rostrum {

// Asks every group and every responsive node for its state. Requires a cluster map.
Task<SpaceStatus> CollectStatus(AdminContext context, TimePoint call_deadline);

// Serves `rostrum init`.
Task<Result<SpaceStatus>> InitializeSpace(AdminContext context, session::InitRequest request);

}  // namespace rostrum
