#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <utility>

#include "directory/state/retention.h"
#include "directory/state/version_scan.h"

namespace rostrum {

// Applies a stream's new options, or its deletion, to its existing versions. The work is spread
// over log entries, because millions of versions in one entry would stall the shard for seconds.
class StreamSweeper {
 public:
  using CursorMap = std::map<std::string, ScanCursor>;  // By stream.

  StreamSweeper(Catalog& catalog, StreamCounters& counters, ReplicaTracker& replicas,
                Retention& retention)
      : catalog_(catalog), counters_(counters), replicas_(replicas), retention_(retention) {}

  const CursorMap& cursors() const { return cursors_; }
  bool HasWork() const {
    return !cursors_.empty() || catalog_.FindNextDeletedName() ||
           !catalog_.reclaimed_names().header().deleted_streams.empty();
  }

  void StartSweep(const std::string& stream) { cursors_[stream] = {.name = stream}; }
  void RunStep(Duration now);

  void RestoreCursors(CursorMap cursors) { cursors_ = std::move(cursors); }

 private:
  void ApplyOptions(VersionId id, Duration now);

  Catalog& catalog_;
  StreamCounters& counters_;
  ReplicaTracker& replicas_;
  Retention& retention_;
  CursorMap cursors_;
};

}  // namespace rostrum
