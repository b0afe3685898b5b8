#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/leader_client.h"
#include "store/store.h"

namespace rostrum {

// Adjusts how much capacity a put must leave free, so that its stream can always reach its next
// retirement (I19): a put that replaces a version may use the reserve, and a name that is ahead in
// its run leaves capacity to the slower names. It asks the shards only when this node is short of
// capacity.
class RetentionAdmission {
 public:
  RetentionAdmission(EventLoop& loop, ClusterView& view, LeaderClient& leaders, Store& store)
      : loop_(loop), view_(view), leaders_(leaders), store_(store) {}

  // If `keep_last` retires a version of `name` as soon as its next one commits, returns the size of
  // the latest one.
  Task<std::optional<uint64_t>> FindReplacedBytes(const std::string& name);

  // If the name of `object` is ahead in its run, returns how many objects of that size each node
  // keeps for the slower names. Otherwise returns 0.
  Task<uint64_t> GetRunReserve(const ObjectDescriptor& object);

 private:
  struct CachedCount {
    uint64_t value = 0;
    TimePoint expiry_time;
  };

  struct RunSummary {
    CachedCount name_count;
    CachedCount live_version_count;
  };

  // Returns true if the caller has to refresh `count`. Other puts use its value meanwhile.
  bool BeginRefresh(CachedCount& count) const;
  Task<uint64_t> FetchNameCount(std::string stream);
  Task<uint64_t> FetchLiveVersionCount(std::string stream);
  uint64_t CountUpNodes();
  bool HasCapacityFor(const ObjectDescriptor& object, uint64_t reserved_count) const;
  TimePoint MakeDeadline() const;

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  Store& store_;
  Epoch counted_epoch_{};
  uint64_t up_node_count_ = 1;
  std::map<std::string, RunSummary> summaries_;  // Of declared streams.
};

}  // namespace rostrum
