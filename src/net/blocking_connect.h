// Opens authenticated connections without an event loop, for the client library. The sockets are
// non-blocking and close on exec.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "protocol/contact.h"
#include "protocol/message.h"
#include "rostrum/status.h"

namespace rostrum {

struct LocalConnection {
  FileDescriptor socket;
  FileDescriptor arena;  // A memfd; its file size is the arena's size.
};

// These fail with kPermissionDenied if the peer has another token, and with kUnavailable if `node`
// does not answer at its contact address by `deadline`.
Result<LocalConnection> ConnectLocal(const NodeContact& node, const SpaceToken& token,
                                     TimePoint deadline);
// If set, `check_interruption` is evaluated while the node is silent, and its error ends the call.
Result<FileDescriptor> ConnectTcp(const NodeContact& node, Plane plane, const SpaceToken& token,
                                  TimePoint deadline,
                                  const std::function<Status()>& check_interruption = {});

}  // namespace rostrum
