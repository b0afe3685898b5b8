#pragma once

#include <functional>

#include "base/ids.h"
#include "raft/group.h"

namespace rostrum {

// Tells every node that this node leads `group` in `term`. Called on the consensus plane's loop.
using LeaderAnnouncer = std::function<void(RaftGroupId group, raft::Term term)>;

}  // namespace rostrum
