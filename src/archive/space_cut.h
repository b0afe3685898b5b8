// Copies streams as they were at one instant, while the stages run.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "archive/archive_file.h"
#include "archive/archive_options.h"

namespace rostrum {

class ShardState;

struct CutContents {
  std::map<std::string, ArchiveManifest> streams;
  std::set<std::string> omitted_streams;  // They exist, and were not selected.
  // The sum of the shards' log times in microseconds. It orders the cuts of one recovery
  // generation.
  uint64_t log_position = 0;
  std::map<std::string, RunId> last_deleted_runs;  // See RunTable.
};

// The destination of a cut.
class CutSink {
 public:
  virtual ~CutSink() = default;

  // It precedes the objects. An error cancels the copy.
  virtual Status CheckShard(GroupId /*shard*/, const ShardState& /*state*/) { return {}; }
  // Likewise, for each stream whose import has stopped before its end.
  virtual Status CheckInterruptedImport(const std::string& stream) = 0;
  // Stores `object`, and sets the location in `version`. Thread-safe.
  virtual Status WriteObject(const Object& object, ArchivedVersion& version) = 0;
};

// The objects that a sink has, with their locations.
using StoredObjects = std::map<ObjectId, ArchivedVersion>;

// Takes a cut of `streams`, or of all streams if that is empty, and writes the objects that
// `stored_objects` lacks. It never omits a version of the cut, except with `options.skip_lost`.
Result<CutContents> CopyCut(Client& client, const std::set<std::string>& streams,
                            const ArchiveOptions& options, StoredObjects stored_objects,
                            CutSink& sink, ArchiveProgress& progress);

}  // namespace rostrum
