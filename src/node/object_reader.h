#pragma once

#include <memory>
#include <variant>

#include "base/clock.h"
#include "base/task.h"
#include "protocol/session_messages.h"
#include "store/copy.h"

namespace rostrum {

// A version that is ready to be handed to a client.
struct OpenedObject {
  VersionRecord record;
  std::variant<Bytes, std::shared_ptr<ArenaBuffer>, session::RemoteLocation> data;
};

// Makes committed versions readable for this node's clients.
class ObjectReader {
 public:
  // Tries the holders, and looks up the record again, until `deadline`. Fails with kRetired, kLost,
  // kNotFound after the stream's deletion, or kUnavailable.
  Task<Result<OpenedObject>> Open(VersionRecord record, bool is_local_client, TimePoint deadline);

  // Makes one attempt to bring the version into RAM, without pinning it or waiting for capacity.
  Task<> Prefetch(VersionRecord record);
};

}  // namespace rostrum
