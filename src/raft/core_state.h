// The state that a member keeps in every role.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "raft/entry_log.h"
#include "raft/group.h"
#include "raft/host_options.h"
#include "raft/messages.h"

namespace rostrum::raft {

inline constexpr uint32_t kHeartbeatsPerElectionTimeout = 4;

struct CoreState {
  const HostOptions& options;
  MemberId self;
  HardState hard_state;
  EntryLog log;
  LogIndex stored_commit_index{};  // In the latest log write, possibly of an earlier process.
  Placement placement;
  std::vector<Message> outbox;

  Duration GetElectionTimeout() const {
    return options.election_timeout * placement.timeout_factor;
  }
  void Send(MemberId recipient, Message::Body body) {
    outbox.push_back({self, recipient, hard_state.term, std::move(body)});
  }
};

}  // namespace rostrum::raft
