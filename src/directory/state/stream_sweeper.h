#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <utility>

#include "directory/state/retention.h"

namespace rostrum {

// Applies a stream's new options, or its deletion, to its existing versions. The work is spread
// over log entries, because millions of versions in one entry would stall the shard for seconds.
class StreamSweeper {
 public:
  // The number of versions and names per log entry. It takes about a millisecond.
  static constexpr size_t kStepSize = 512;

  // The next version to visit.
  struct Cursor {
    std::string name;
    Version version = 1;
  };
  using CursorMap = std::map<std::string, Cursor>;  // By stream.

  StreamSweeper(Catalog& catalog, ReplicaTracker& replicas, Retention& retention)
      : catalog_(catalog), replicas_(replicas), retention_(retention) {}

  const CursorMap& cursors() const { return cursors_; }
  bool HasWork() const { return !cursors_.empty() || catalog_.FindNextDeletedName(); }

  void StartSweep(const std::string& stream) { cursors_[stream] = {.name = stream}; }
  void RunStep(Duration now);

  void RestoreCursors(CursorMap cursors) { cursors_ = std::move(cursors); }

 private:
  // Visits one version or moves to the next name. Returns false after the stream's last name.
  bool AdvanceCursor(const std::string& stream, Cursor& cursor, Duration now);

  Catalog& catalog_;
  ReplicaTracker& replicas_;
  Retention& retention_;
  CursorMap cursors_;
};

}  // namespace rostrum
