#pragma once

#include <utility>

#include "base/notifier.h"
#include "net/rpc.h"
#include "raft/core.h"
#include "raft/storage.h"

namespace rostrum::raft {

// The state that a Member shares with its SnapshotManager.
struct MemberContext {
  Rpc& rpc;
  Storage& storage;
  const HostOptions& options;
  RaftGroupId group;
  Core core;
  Notifier changed;
  bool has_changed = false;
  StateMachine* state_machine = nullptr;  // Null while the group is not open.
  LogIndex applied_index{};
  Status failure;  // An error stops the member.

  TimePoint GetTime() const { return rpc.loop().GetTime(); }

  // Call it after every input to `core`, so that the Member processes the outputs.
  void NotifyChange() {
    has_changed = true;
    changed.NotifyAll();
  }

  void ReportFailure(Status error) {
    if (failure.ok()) failure = std::move(error);
    NotifyChange();
  }
};

}  // namespace rostrum::raft
