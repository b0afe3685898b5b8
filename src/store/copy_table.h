#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/partitioned_map.h"
#include "store/eviction_policy.h"
#include "store/stored_copy.h"

namespace rostrum {

using CopyList = std::vector<std::shared_ptr<StoredCopy>>;

// A stream's replicas on one node, in both tiers, and those that its versions with lineage lack.
struct StreamHolding {
  uint64_t byte_count = 0;
  uint64_t copy_count = 0;
};

// Indexes a store's copies by object, residency and name, accounts for their bytes, and removes
// idle cache copies. Only Find is thread-safe.
class CopyTable {
 public:
  using CopyFilter = std::function<bool(const StoredCopy&)>;

  // No message tells the holder of a cache copy that the version has retired.
  static constexpr Duration kCacheLifetime = std::chrono::seconds(10);

  CopyTable(EventLoop& loop, EvictionPolicy policy) : loop_(loop), policy_(policy) {}
  ~CopyTable();

  std::shared_ptr<StoredCopy> Find(ObjectId object) const;
  void Insert(const std::shared_ptr<StoredCopy>& copy);
  void Remove(ObjectId object);

  // Call after the tiers, the completeness or the disk operation of `copy` have changed.
  void UpdateResidency(StoredCopy& copy);
  // Sets `copy.disk_operation`.
  void BeginDiskOperation(StoredCopy& copy);
  // Resolves and clears `copy.disk_operation`.
  void FinishDiskOperation(StoredCopy& copy, const Status& status);
  void PromoteToReplica(StoredCopy& copy);
  void DemoteToCache(StoredCopy& copy);
  void AppendToBacklog(StoredCopy& copy);
  void RecordRead(StoredCopy& copy);
  void RecordPrefetch(StoredCopy& copy);
  void SetMissingReplicaCount(StoredCopy& copy, uint32_t count);

  // Returns the best quarter, in order, of a sample of the copies with `residencies` that pass
  // `filter`. Sampling needs no priority queue, whose keys would change with every step of a
  // consumer.
  std::vector<StoredCopy*> SampleVictims(std::initializer_list<Residency> residencies,
                                         const CopyFilter& filter);

  // In no order. A copy that leaves is replaced by the last one.
  const std::vector<StoredCopy*>& GetResidentCopies(Residency residency, bool are_inline) const {
    return resident_sets_[ToInteger(residency)].copies[are_inline ? 1 : 0];
  }

  Duration EstimateIdleTime(const StoredCopy& copy) const { return policy_(copy, loop_.GetTime()); }

  // True if evicting `copy` would not free its RAM.
  static bool IsInUse(const StoredCopy& copy);

  size_t GetCopyCount() const { return copies_.size(); }
  uint64_t GetResidentBytes(Residency residency) const;
  size_t replica_count() const { return copies_.size() - cache_copies_.size(); }
  const StreamHolding& charged() const { return charged_; }  // The sum of `stream_holdings()`.
  uint64_t missing_bytes() const {
    return missing_bytes_;
  }  // The part of that which is not stored.
  static StreamHolding GetCharge(const StoredCopy& copy);
  StreamHolding GetStreamHolding(std::string_view stream) const;
  void SetDurableStreams(std::set<std::string, std::less<>> streams);
  bool IsDurable(std::string_view stream) const { return durable_streams_.contains(stream); }
  const StreamHolding& durable_charged() const { return durable_charged_; }  // Of those streams.
  const auto& stream_holdings() const { return stream_holdings_; }
  size_t GetBacklogLength(std::string_view name) const;
  uint64_t incoming_bytes() const { return incoming_bytes_; }

 private:
  struct ResidentSet {
    uint64_t byte_count = 0;
    // Indexed by IsInline, so that a million small copies cannot crowd the large ones out of a
    // sample.
    std::array<std::vector<StoredCopy*>, 2> copies;
  };

  void AddToStream(const StoredCopy& copy);
  void SubtractFromStream(const StoredCopy& copy);
  void RemoveFromBacklog(StoredCopy& copy);
  void UpdateAccessTime(StoredCopy& copy);
  Task<> ExpireCacheCopies();

  EventLoop& loop_;
  EvictionPolicy policy_;
  mutable std::mutex mutex_;  // Held to change `copies_`, and by other threads to read it.
  PartitionedMap<ObjectId, std::shared_ptr<StoredCopy>> copies_;
  std::array<ResidentSet, kResidencyCount> resident_sets_;
  std::map<std::string, StreamHolding, std::less<>> stream_holdings_;
  // By the hash of the name. A collision only changes the eviction order.
  std::unordered_map<uint64_t, NameBacklog> backlogs_;
  boost::intrusive::list<CopyState> cache_copies_;  // By access time.
  StreamHolding charged_;
  std::set<std::string, std::less<>> durable_streams_;
  StreamHolding durable_charged_;
  uint64_t missing_bytes_ = 0;
  uint64_t incoming_bytes_ = 0;
  std::minstd_rand random_;
  TaskGroup cache_expiry_;
};

}  // namespace rostrum
