#pragma once

#include <string>
#include <unordered_map>

#include "node/session/session_context.h"

namespace rostrum {

// Reads ahead of each name that one session gets in order. The next versions come to this node.
// Those after them go from disk to their holders' RAM.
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
  bool IsBeyondLocalWindow(const VersionRecord& record) const;
  uint64_t GetLocalWindow(uint64_t object_size) const;
  void ShrinkWindow(const std::string& name);

  SessionContext& context_;
  const uint64_t arena_bytes_ = context_.store.GetUsage().ram_capacity_bytes;
  std::unordered_map<std::string, Position> positions_;
  Notifier advanced_{context_.loop};
  TaskGroup prefetches_;
};

}  // namespace rostrum
