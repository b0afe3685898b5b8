#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "node/session/session_context.h"

namespace rostrum {

// Reads ahead of each name that one session gets in order. The next versions come to this node.
// Those after them go from disk to their holders' RAM, because one arena cannot take enough of them
// to keep every disk busy.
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
  std::optional<ReplicaId> ChooseHolder(const VersionRecord& record);
  Task<Result<bool>> LoadAtHolder(NodeId holder, const VersionRecord& record);

  SessionContext& context_;
  const uint64_t arena_bytes_ = context_.store.GetUsage().ram_capacity_bytes;
  std::unordered_map<std::string, Position> positions_;
  std::map<NodeId, size_t> load_counts_;  // Unanswered LoadCopyRequests.
  Notifier advanced_{context_.loop};
  TaskGroup prefetches_;
};

}  // namespace rostrum
