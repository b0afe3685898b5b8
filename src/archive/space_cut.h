// Copies streams as they were at one instant, while the stages run.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>

#include "archive/archive_file.h"
#include "archive/archive_options.h"
#include "archive/archive_task.h"

namespace rostrum {

class ShardState;

struct CutContents {
  std::map<std::string, ArchiveManifest> streams;
  std::set<std::string> omitted_streams;  // They exist, and were not selected.
  // The sum of the shards' log times in microseconds. It orders the cuts of one recovery
  // generation.
  uint64_t log_position = 0;
  std::map<std::string, RunId> last_deleted_runs;  // See RunTable.
  Epoch epoch{};                                   // Of the map whose streams it has.
};

// The destination of a cut.
class CutSink {
 public:
  using Holders = boost::container::small_vector<NodeId, 3>;
  // Receives the index of a version, and where it is stored. An error cancels the copy.
  using LocationRecorder = std::function<Status(size_t, PackLocation)>;

  virtual ~CutSink() = default;

  // It precedes the objects. An error cancels the copy.
  virtual Status CheckShard(RaftGroupId /*shard*/, const ShardState& /*state*/) { return {}; }
  // Likewise, for each stream whose import has stopped before its end.
  virtual Status CheckInterruptedImport(const std::string& stream) = 0;
  // Stores `versions`, about in order. `holders` has an entry for each. Fails with kRetired as
  // ReadCutVersions does. `record_location` is thread-safe.
  virtual Status WriteObjects(std::span<const CutVersion> versions,
                              std::span<const Holders> holders,
                              const LocationRecorder& record_location) = 0;
};

struct StoredObject {
  uint64_t checksum = 0;
  PackLocation location;
};

// The objects that a sink has.
using StoredObjects = boost::unordered_flat_map<ObjectId, StoredObject>;

// Takes a cut of `streams`, or of all streams if that is empty, and writes the objects that
// `stored_objects` lacks. It never omits a version of the cut, except with `options.skip_lost`.
Result<CutContents> CopyCut(Client& client, const std::set<std::string>& streams,
                            const ArchiveOptions& options, StoredObjects stored_objects,
                            CutSink& sink, ArchiveProgress& progress);

}  // namespace rostrum
