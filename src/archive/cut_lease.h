#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "archive/archive_options.h"
#include "protocol/cut_messages.h"

namespace rostrum {

// Keeps a cut's pins from a thread of its own, so that it also enforces their limit while the
// destination hangs. The destructor ends the cut.
class CutLease {
 public:
  CutLease(Client& client, const ArchiveOptions& options, std::vector<ShardCut> shards,
           uint64_t max_pinned_bytes);

  const std::vector<ShardCut>& shards() const { return shards_; }
  // Unpins the versions that were older than `age` at the cut.
  void set_max_age(Duration age) { max_age_ = age; }
  // Returns kBackpressure once the cut has ended because of `max_pinned_bytes`.
  Status CheckLimit() const;

 private:
  void RenewUntilStopped(const std::stop_token& stop);

  Client& client_;
  const ArchiveOptions& options_;
  const std::vector<ShardCut> shards_;
  const uint64_t max_pinned_bytes_;
  std::atomic<Duration> max_age_ = Duration::max();
  std::atomic<bool> has_exceeded_limit_ = false;
  std::jthread thread_;
};

}  // namespace rostrum
