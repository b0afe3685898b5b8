#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "base/future.h"
#include "transfer/detour_set.h"
#include "transfer/fetch_path.h"

namespace rostrum {

// The sources of one Fetch call: which of them have paths, and what follows a failure.
class SourceSet {
 public:
  SourceSet(const FetchServices& services, std::shared_ptr<Copy> copy, FetchOptions options,
            ChunkQueue& queue, FetchPath::Listener& listener);

  // Replaces failed paths, and adds paths if the fetch, which needs `remaining_time`, is late.
  void ReviewPaths(Duration remaining_time);
  void AppendPaths(std::vector<FetchPath*>& paths);
  // Set to the last source's error once every source has failed.
  const Future<Status>& outcome() const { return outcome_; }

 private:
  ReadTarget MakeTarget(size_t position) const;
  void ReportActivity();
  void RemoveFailedPaths();
  void AddNextSource();
  bool HasUnusedHolder() const;
  void AddPathsIfLate(Duration remaining_time);
  void RetryDirectPaths();
  // Returns false if another round over the sources is not worth trying.
  bool BeginNextRound();

  const FetchServices& services_;
  const std::shared_ptr<Copy> copy_;
  const FetchOptions options_;
  ChunkQueue& queue_;
  FetchPath::Listener& listener_;
  const Future<Status> outcome_;
  const std::shared_ptr<void> registration_ =
      options_.IsUrgent() ? services_.routes.RegisterTransfer() : nullptr;
  size_t next_position_ = 0;
  Status error_{ErrorCode::kUnavailable, "the fetch has no source"};
  std::vector<ReadTarget> unreachable_targets_;  // In this round.
  uint64_t round_start_bytes_;
  uint64_t reported_bytes_ = listener_.GetReceivedBytes();
  TimePoint failure_time_;      // When a direct path last failed.
  uint64_t failure_bytes_ = 0;  // What was stored then.
  std::list<FetchPath> direct_paths_;
  std::optional<DetourSet> detours_;  // Empty if the fetch takes none. It refers to the paths.
};

}  // namespace rostrum
