#pragma once

#include <vector>

#include "cluster/leader_client.h"
#include "protocol/ack_messages.h"

namespace rostrum {

// Sends one request to each shard that has a name of `acknowledgements`, concurrently. Returns
// their statuses in order; the failure of a shard is that of each of its acknowledgements.
Task<std::vector<Status>> RouteAcknowledgements(EventLoop& loop, const ClusterView& view,
                                                LeaderClient& leaders,
                                                std::vector<AckRequest> acknowledgements,
                                                TimePoint deadline);

}  // namespace rostrum
