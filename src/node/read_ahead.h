#pragma once

#include <string>
#include <unordered_map>

#include "node/session_context.h"

namespace rostrum {

// Prefetches the next versions of each name that one session gets in order, so that a consumer that
// pulls a backlog keeps the holders' disks busy. Subscriptions prefetch by themselves.
class ReadAhead {
 public:
  explicit ReadAhead(SessionContext& context) : context_(context) {}

  // Call it after a get by version or by step.
  void RecordGet(const VersionRecord& record);

 private:
  struct Position {
    Version read_version = 0;
    Version requested_version = 0;  // The highest that a get or a prefetch has asked for.
    Version resume_version = 0;     // The consumer had caught up, so earlier gets prefetch nothing.
    uint64_t window = 0;            // In versions.
  };

  Task<> PrefetchVersion(std::string name, Version version);

  SessionContext& context_;
  std::unordered_map<std::string, Position> positions_;
  TaskGroup prefetches_;
};

}  // namespace rostrum
