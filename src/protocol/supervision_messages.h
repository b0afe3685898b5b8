// Session messages of `rostrum run`. They carry soft state that affects only when a run begins:
// the compare-and-swap of begin_run decides which process owns it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/message.h"
#include "rostrum/types.h"

namespace rostrum {

// The process that supervises `run`, or is about to begin it, repeats this.
struct RunHeartbeat {
  RunId run = 0;
  std::optional<int32_t> exit_code;  // Set once the stage has finished, or has used its attempts.
  bool is_released = false;  // The process has ended the command, and exits without an exit code.
};

// A TCP client that has put in `run`, and whose host has stopped answering its node.
struct SilentWriter {
  RunId run = 0;
  std::string host;
  std::string address;  // Of the client's end of the connection.
  uint16_t port = 0;

  auto operator<=>(const SilentWriter&) const = default;
};

// The writer's node repeats it to the node that leads the controller.
struct SilentWriterNotice {
  static constexpr MessageType kType{Plane::kData, "admin.SilentWriter"};

  std::string stream;
  SilentWriter writer;
};

// False after `node-remove`, whose node has died first and may have taken writers with it.
inline bool HasLeftByDrain(const NodeEntry& entry) {
  return entry.was_drained && entry.process != ProcessId{};
}

struct RunObservation {
  std::optional<RunHeartbeat> heartbeat;  // The stream's latest. A change of leader forgets it.
  Duration heartbeat_age{};
  std::vector<std::string> dead_node_names;
  std::vector<SilentWriter> silent_writers;
};

namespace session {

// Stores `heartbeat`, if it is set, on the node that leads the controller.
struct ObserveRunRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ObserveRun"};
  using Reply = RunObservation;

  std::string stream;
  std::optional<RunHeartbeat> heartbeat;
  Duration timeout{};
};

// Returns the number of names that clients on the hosts of live nodes have put in `run`. Half of
// `timeout` is for asking through relays.
struct CountLiveWritersRequest {
  static constexpr MessageType kType{Plane::kSession, "session.CountLiveWriters"};
  using Reply = uint64_t;

  std::string stream;
  RunId run = 0;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
