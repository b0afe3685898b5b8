#pragma once

#include "node/admin/admin_context.h"

namespace rostrum {

// Serves the requests of protocol/recovery_plan.h, as the coordinator of `rostrum recover`.
void RegisterRecoveryHandlers(const AdminContext& context, RpcHandlers& handlers);

void AddRecoveryProblems(SpaceStatus& status);

}  // namespace rostrum
