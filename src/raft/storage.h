#pragma once

#include <filesystem>
#include <memory>

#include "base/event_loop.h"
#include "rostrum/status.h"

namespace rostrum::raft {

// The logs and snapshots of one node's groups. Files and the simulator implement it.
class Storage {
 public:
  virtual ~Storage() = default;
};

// Completions run on `loop`.
Result<std::unique_ptr<Storage>> OpenFileStorage(EventLoop& loop,
                                                 const std::filesystem::path& directory);

}  // namespace rostrum::raft
