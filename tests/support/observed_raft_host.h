#pragma once

#include <functional>
#include <memory>

#include "raft/host.h"

namespace rostrum {

struct AppliedCommand {
  RaftGroupId group{};
  raft::LogIndex index{};
  ByteView command;
  ByteView result;
};

using ApplyObserver = std::function<void(const AppliedCommand&)>;

// Returns a Host that forwards to `host`, and reports each command that a state machine applies.
std::unique_ptr<raft::Host> ObserveRaftHost(std::unique_ptr<raft::Host> host,
                                            ApplyObserver observer);

}  // namespace rostrum
