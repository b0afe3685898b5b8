#pragma once

#include "cluster/map_writer.h"

namespace rostrum {

// Runs on the controller's leader until it is cancelled. When every voter of a group runs ranks, it
// replaces one by a node that runs none, which then leads the group.
Task<> RecruitIdleVoters(Rpc& rpc, ClusterView& view, MapWriter& writer);

}  // namespace rostrum
