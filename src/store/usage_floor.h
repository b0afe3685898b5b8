// Keeps puts from taking the capacity of a new, empty node, which repair needs.
//
// The limits of puts normally leave capacity for every replica of a space. That fails once a node
// has lost its replicas: it looks empty, but its capacity belongs to the versions that lack a
// replica. So admission treats a node that has joined a running space as at least as full as the
// space's versions would make an average node. This *floor* ends once the space is fully protected
// and at most half full. See journal/capacity-rule.md.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

namespace rostrum {

struct ResourceState;

// What the live versions of a stream need in the whole space.
struct StreamDemand {
  uint64_t replica_count = 0;
  uint64_t missing_count = 0;  // Those that await repair.
  uint64_t mean_footprint = 0;
};

struct SpaceDemand {
  std::map<std::string, StreamDemand> streams;
  // This node's part of the sum of all limits, for each resource.
  double byte_fraction = 0;
  double disk_fraction = 0;
  double copy_count_fraction = 0;
  bool is_complete = true;  // Every shard has answered.
  // The store calls it when it relies on this demand, or when a retirement has outdated it.
  std::function<void()> request_update;
};

// The floor for one resource. It is 0 until SetDemand.
class UsageFloor {
 public:
  // Returns what one replica of a stream takes of the resource.
  using ReplicaMeasure = std::function<uint64_t(std::string_view, const StreamDemand&)>;

  // The node holds `used` of the resource, of which `incoming` has not arrived yet.
  void SetDemand(const SpaceDemand& demand, double fraction, const ReplicaMeasure& measure_replica,
                 uint64_t used, uint64_t incoming);
  // This node's part of the whole demand.
  uint64_t share() const { return share_; }
  uint64_t put_total() const { return put_total_; }
  // False if the node's own `limit` suffices again.
  bool IsNeeded(uint64_t limit) const;

  // Raises `used`, `missing`, `stream_used` and `peer_used`. Call it before computing `excess`.
  void RaiseUsage(std::string_view stream, ResourceState& state) const;
  void RecordPut(std::string_view stream, uint64_t size);

 private:
  std::map<std::string, uint64_t, std::less<>> stream_shares_;
  uint64_t share_ = 0;
  uint64_t missing_ = 0;
  uint64_t level_ = 0;
  uint64_t put_total_ = 0;
};

}  // namespace rostrum
