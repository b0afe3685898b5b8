#pragma once

#include <optional>
#include <string>

#include "cluster/leader_client.h"
#include "protocol/run_messages.h"
#include "protocol/step_messages.h"

namespace rostrum {

enum class StepStatus : uint8_t {
  kPending,     // Too few names have it so far.
  kComplete,    // Enough names have a live or lost version of it.
  kRetired,     // It was complete, and versions of it have retired.
  kIncomplete,  // It never completes.
  // Its run has had excess names, and it has fewer versions than all the names. They may still add
  // to it, may have omitted it, or have had their versions retired.
  kLacksNames,
};

// How to notice that a further step may have completed.
struct StepWatch {
  Revision known_revision = 0;
  bool needs_polling = false;  // No change of the home shard's record may announce it.
};

// The replies of all shards, which agree on the stream's incarnation and rollbacks. Its `progress`
// has what all of them have applied, except for the home shard's `record_revision`.
struct StreamSteps : ReadStepsReply {
  // What the shard that is furthest ahead has applied.
  std::optional<int64_t> max_complete_step;
  bool has_lagging_shard = false;  // It has not applied the home shard's record, or the reverse.

  // Uses `name_count` if the stream has had no run, and fails with kInvalidArgument if that is 0.
  Result<StepStatus> GetStatus(std::string_view stream, int64_t step, uint64_t name_count) const;
  StepWatch GetWatch(uint64_t name_count) const {
    return {progress.record_revision, has_lagging_shard || (progress.run == 0 && name_count > 0)};
  }
};

class SharedStepReads;

// Reads and acknowledges the steps of streams, with one request to each shard.
class StepDirectory {
 public:
  StepDirectory(EventLoop& loop, const ClusterView& view, LeaderClient& leaders,
                SharedStepReads& shared_reads)
      : loop_(loop), view_(view), leaders_(leaders), shared_reads_(shared_reads) {}

  Task<Result<StreamSteps>> ReadSteps(ReadStepsRequest request, TimePoint deadline);
  // Lists the versions of one step, in no order.
  Task<Result<StreamSteps>> LookUpStep(std::string stream, int64_t step, std::string group,
                                       TimePoint deadline);
  // Acknowledges the versions that LookUpStep has listed, except the lost ones.
  Task<Status> AckVersions(const StreamSteps& steps, const std::string& group, TimePoint deadline);
  // For a stream without a run: returns a step above which none was complete when the call began.
  Task<Result<std::optional<int64_t>>> FindNewestStep(std::string stream, uint64_t name_count,
                                                      TimePoint deadline);
  // Counts the names that have put `step`, whether or not their versions have retired.
  Task<Result<uint64_t>> CountPublishers(std::string stream, int64_t step, TimePoint deadline);
  // Returns when a step may have completed, and at the latest at about `deadline`. The caller has
  // been waiting since `start_time`.
  Task<> AwaitChange(std::string stream, StepWatch watch, TimePoint start_time, TimePoint deadline);

 private:
  Task<Result<StreamSteps>> ReadAllShards(ReadStepsRequest request, TimePoint deadline);
  // Reads every page of a shard's versions. Returns nothing if the step changed between two.
  Task<Result<std::optional<ReadStepsReply>>> ReadShard(ReadStepsRequest request,
                                                        TimePoint deadline);
  Task<Result<uint64_t>> CountShardPublishers(CountPublishersRequest request, TimePoint deadline);

  EventLoop& loop_;
  const ClusterView& view_;
  LeaderClient& leaders_;
  SharedStepReads& shared_reads_;
};

}  // namespace rostrum
