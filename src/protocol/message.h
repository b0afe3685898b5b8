// A message is an aggregate with a static `kType`. A request also names its `Reply` type; a
// message without one is a notification.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/hash.h"

namespace rostrum {

// Each plane has its own connections. The first three also have their own event loop thread, so
// that heartbeats never queue behind commits, nor commits behind object data.
enum class Plane : uint8_t {
  kControl,    // Failure detection and dissemination of the cluster map.
  kConsensus,  // Raft, the controller and the directory shards.
  kData,       // Put and get coordination, and the store.
  kSession,    // A client's requests. The data plane's loop serves them.
  kBulk,       // Object chunks, on the transfer threads.
  kRelay,      // A connection that a node forwards to the data plane of a third one.
};

// What happens to the handler of a request when its caller stops waiting, or its connection closes.
enum class Abandonment : uint8_t {
  kRunsToEnd,
  kCancelsHandler,  // Only for a handler that changes nothing.
};

struct MessageType {
  constexpr MessageType(Plane plane, std::string_view name,
                        Abandonment abandonment = Abandonment::kRunsToEnd)
      : plane(plane),
        is_cancellable(abandonment == Abandonment::kCancelsHandler),
        id(static_cast<uint32_t>(HashText(name))),
        name(name) {}

  Plane plane;  // The plane that handles the message at its destination.
  bool is_cancellable;
  uint32_t id;
  std::string_view name;
};

template <typename T>
concept RequestMessage = requires { typename T::Reply; };

struct EmptyReply {};

}  // namespace rostrum
