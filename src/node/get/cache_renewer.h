#pragma once

#include <span>
#include <vector>

#include "cluster/leader_client.h"
#include "store/store.h"

namespace rostrum {

// Keeps the cache copies of batched reads from expiring before the reader's next epoch, which can
// be minutes away. No message reports a retirement to the holder of a cache copy, so it looks up a
// sample of the versions before each renewal. The store can still evict the copies.
class CacheRenewer {
 public:
  // The renewals end this long after the node's last batch.
  static constexpr Duration kIdleTimeout = std::chrono::minutes(5);

  CacheRenewer(EventLoop& loop, const ClusterView& view, LeaderClient& leaders, Store& store)
      : loop_(loop), view_(view), leaders_(leaders), store_(store) {}

  void RecordBatch() { idle_deadline_ = loop_.MakeDeadline(kIdleTimeout); }
  // Call it when a batch has fetched the version of `record`.
  void AddCopy(const VersionRecord& record);

 private:
  struct Entry {
    ObjectId object;
    Version version = 0;
  };

  Task<> RenewCopies();
  // Renews the copies of `entries`, and adds those that remain to `slices_`.
  Task<> RenewSlice(std::span<const Entry> entries);
  // Returns the entries that have a copy and a readable version.
  Task<std::vector<Entry>> SelectLiveEntries(std::span<const Entry> entries);
  void AppendEntry(Entry entry);
  bool ShouldRenew() const;

  EventLoop& loop_;
  const ClusterView& view_;
  LeaderClient& leaders_;
  Store& store_;
  std::vector<std::vector<Entry>> slices_;
  TimePoint idle_deadline_;
  uint64_t sample_count_ = 0;
  TaskGroup renewal_;
};

}  // namespace rostrum
