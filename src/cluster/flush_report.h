#pragma once

#include "cluster/leader_client.h"

namespace rostrum {

// Has the controller set this node's NodeEntry::has_flushed. Gives up after `failure_timeout`, or
// once the controller seems to lack a quorum, without which it declares no node dead either.
Task<> ReportFlush(EventLoop& loop, ClusterView& view, LeaderClient& leaders);

}  // namespace rostrum
