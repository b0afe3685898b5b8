#pragma once

#include <map>
#include <optional>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"
#include "protocol/reservation_messages.h"

namespace rostrum {

// Asks the shards to free `request.byte_count` bytes for a regeneration that a reader awaits.
// Returns whether they freed any.
Task<bool> RequestEviction(const LeaderContext& context, LeaderClient& leaders,
                           EvictOutputsRequest request);

// On the leader of an output's shard: deletes replicas of regenerated versions that can be
// regenerated again. After a failure the live nodes may be too small for one copy of every version,
// and each must still be readable (P1). It never deletes a copy that a producer has put.
//
// For an awaited version, it deletes only copies of the workers which that needs anyway. Other
// workers may leave once all their versions have a copy.
class OutputEvictor {
 public:
  OutputEvictor(const LeaderContext& context, LeaderClient& leaders)
      : context_(context), table_(context.state().lineage()), leaders_(leaders) {}

  // Exempts a version from eviction for as long as a reader needs to fetch it.
  void RecordLookup(const ObjectDescriptor& object, bool is_input);

  Task<Result<uint64_t>> Serve(EvictOutputsRequest request);
  Task<Result<uint64_t>> Serve(EvictCopyRequest request);
  Task<Result<bool>> Serve(CheckRegenerableRequest request);

 private:
  struct Exemption {
    TimePoint end_time;
    TimePoint read_end_time;  // Omits the lookups of the version as an input.
  };

  // Returns the newest candidate before `cursor`, because consumers read the oldest first.
  std::optional<LineageTable::Dependent> FindCandidate(const LineageTable::Dependent& cursor,
                                                       const EvictOutputsRequest& request) const;
  // Returns the record of `object` if it has a live replica and can rely on its lineage.
  std::optional<VersionRecord> FindEvictableRecord(ObjectId object) const;
  // Returns the freed bytes, or 0 if the replica has to stay.
  Task<uint64_t> EvictReplica(ObjectId object, const EvictOutputsRequest& request);
  Task<bool> CanRegenerate(OutputRow output, std::string awaited_stream, TimePoint deadline);
  TimePoint GetExemptionEnd(ObjectId object, const EvictOutputsRequest& request) const;

  const LeaderContext& context_;
  const LineageTable& table_;
  LeaderClient& leaders_;
  std::map<ObjectId, Exemption> exemptions_;  // By the original id.
  TimePoint next_cleanup_time_;
};

}  // namespace rostrum
