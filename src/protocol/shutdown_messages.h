// The session message of `rostrum down`.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/message.h"
#include "rostrum/types.h"

namespace rostrum {

// A member that did not confirm its flush, and may have replicas that exist only in its RAM.
struct UnconfirmedNode {
  std::string name;
  DomainId domain{};
  Incarnation incarnation{};
};

struct ShutdownReport {
  // These accept no more replicas, have synced all that they hold (or are deleting them), and exit.
  std::vector<std::string> stopped_names;
  Epoch epoch{};  // Of the coordinator's map. If it is 0, the members are unknown.
  std::vector<UnconfirmedNode> unconfirmed_nodes;
  // Every version has a replica outside any set of this many domains, as all shards have reported.
  uint32_t tolerated_domain_count = 0;
  // The members among `stopped_names`. They may still fail before they have saved their logs.
  std::vector<UnconfirmedNode> stopped_nodes;
};

namespace session {

// Stops every node that answers, after it has flushed its replicas to disk or, with `discard`,
// deleted its data.
struct ShutdownRequest {
  static constexpr MessageType kType{Plane::kSession, "session.Shutdown"};
  using Reply = ShutdownReport;

  bool discard = false;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
