#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/event_loop.h"
#include "base/task.h"
#include "cluster/recovery_messages.h"
#include "protocol/space_directory.h"

namespace rostrum {

// What a node can learn about its space before it reaches another node. The space directory and
// the simulator implement it. It runs on the control plane's loop, and must not block that loop.
class SeedSource {
 public:
  virtual ~SeedSource() = default;

  // Returns the --join endpoints, and a random sample of up to `max_count` other endpoints at which
  // nodes have listened. Any of them may be stale.
  virtual Task<std::vector<Endpoint>> LoadEndpoints(size_t max_count) = 0;

  // Records, outside every node's data directory, that the space has a controller. Fails with
  // kAlreadyExists if that was recorded before.
  virtual Task<Status> MarkInitialized() = 0;

  // Returns what RecordGenerations had stored, on this node or another, when the process started.
  virtual RaftGroupGenerations GetRecordedGenerations() const = 0;
  // Durably stores the generations of a committed map.
  virtual Task<Status> RecordGenerations(RaftGroupGenerations generations) = 0;

  // These keep a copy of the committed streams outside every node's data directory.
  virtual Task<Status> SaveStreamTable(StreamTable table) = 0;
  virtual Task<Result<StreamTable>> LoadStreamTable() = 0;
};

// `loop` must outlive the result.
Result<std::unique_ptr<SeedSource>> OpenSeedSource(EventLoop& loop, SpaceDirectory space,
                                                   const std::filesystem::path& node_directory,
                                                   std::vector<Endpoint> join_endpoints);

}  // namespace rostrum
