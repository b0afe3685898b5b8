#pragma once

#include "directory/leader_context.h"

namespace rostrum {

// Sends a FlushRolesNotice to the holders of the versions that the applied `request` offered.
void SendFlushRoles(const LeaderContext& context, const OfferReplicasRequest& request);

}  // namespace rostrum
