#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "archive/archive_options.h"
#include "base/clock.h"
#include "protocol/cut_messages.h"

namespace rostrum {

// Keeps a cut's pins from a thread of its own, so that it also enforces their limit while the
// destination hangs. The destructor ends the cut.
class CutLease {
 public:
  // `capacity` is that of the space.
  CutLease(Client& client, const ArchiveOptions& options, std::vector<ShardCut> shards,
           ReplicaBytes capacity);

  const std::vector<ShardCut>& shards() const { return shards_; }
  // Lowers the default limits to a quarter of what `live_bytes` leave free.
  void SetLiveBytes(ReplicaBytes live_bytes);
  // Call it after each copied version. Unpins those that were older than `max_age` at the cut.
  void RecordProgress(Duration max_age);
  // Returns kBackpressure once the cut has ended because of its pins.
  Status CheckLimit() const;

 private:
  void RenewUntilStopped(const std::stop_token& stop);
  Status CheckPinnedBytes(ReplicaBytes pinned_bytes) const;
  Status CheckStall();

  Client& client_;
  const ArchiveOptions& options_;
  const std::vector<ShardCut> shards_;
  const ReplicaBytes capacity_;
  std::atomic<uint64_t> free_bytes_ = capacity_.total;
  std::atomic<uint64_t> free_disk_bytes_ = capacity_.durable;
  std::atomic<uint64_t> free_copy_count_ = capacity_.replica_count;
  std::atomic<bool> has_many_pinned_copies_ = false;  // Over a quarter of the free ones.
  std::atomic<TimePoint> stall_check_time_ = Clock::now() + kCutLifetime;
  Status limit_error_;  // Final once `has_exceeded_limit_` is set.
  std::atomic<Duration> max_age_ = Duration::max();
  std::atomic<bool> has_exceeded_limit_ = false;
  std::jthread thread_;
};

}  // namespace rostrum
