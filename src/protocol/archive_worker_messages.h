// Requests with which a checkpoint or restore runs its tasks on the nodes. All are idempotent.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "protocol/message.h"
#include "rostrum/types.h"

namespace rostrum {

// The hidden subcommand that reads a task from standard input, and writes an encoded Result of it
// to standard output. Its arguments are the space directory and the node's name.
inline constexpr const char* kArchiveWorkerCommand = "archive-worker";

// Starts the task unless it is running, renews its lease, and waits briefly for its output. Without
// `input`, it fails with kNotFound if the node has ended the task.
struct PollArchiveTaskRequest {
  static constexpr MessageType kType{Plane::kData, "PollArchiveTask"};
  using Reply = std::optional<Bytes>;

  uint64_t task_id = 0;  // Random.
  std::optional<Bytes> input;
};

// Kills the task's process, and discards its output.
struct EndArchiveTaskNotice {
  static constexpr MessageType kType{Plane::kData, "EndArchiveTask"};

  uint64_t task_id = 0;
};

// Returns whether a put or get is moving chunks to or from the node.
struct IsLinkBusyRequest {
  static constexpr MessageType kType{Plane::kData, "IsLinkBusy"};
  using Reply = bool;
};

namespace session {

struct IsLinkBusyRequest {
  static constexpr MessageType kType{Plane::kSession, "session.IsLinkBusy"};
  using Reply = bool;

  Duration timeout{};
};

struct PollArchiveTaskRequest {
  static constexpr MessageType kType{Plane::kSession, "session.PollArchiveTask"};
  using Reply = std::optional<Bytes>;

  NodeId node{};
  rostrum::PollArchiveTaskRequest node_request;
  Duration timeout{};
};

struct EndArchiveTaskRequest {
  static constexpr MessageType kType{Plane::kSession, "session.EndArchiveTask"};
  using Reply = EmptyReply;

  NodeId node{};
  EndArchiveTaskNotice notice;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
