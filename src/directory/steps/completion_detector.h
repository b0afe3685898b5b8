#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"
#include "protocol/step_messages.h"

namespace rostrum {

// Notices that a step of a run is complete one message after its last commit. The run's record says
// so only after two rate limits and two further commits.
//
// This is a hint, for which readers check again. If it is lost, the record wakes them. It is sent
// only for streams whose steps are being read.
class CompletionDetector {
 public:
  CompletionDetector(const LeaderContext& context, LeaderClient& leaders)
      : context_(context), leaders_(leaders) {}

  // Every reader calls every shard at least once per suspicion timeout.
  void RecordReader(const std::string& stream);
  void OnCommitApplied(std::string_view stream, int64_t step);
  // On the home shard. Returns true if the count completes its step.
  bool AddCount(const ReportStepCountRequest& report);

 private:
  struct WatchedStream {
    TimePoint read_time;
    std::optional<int64_t> unreported_step;
    bool is_reporting = false;
    // On the home shard: the latest counts of `run`, by step and shard.
    RunId run = 0;
    std::map<int64_t, std::map<RaftGroupId, uint64_t>> counts;
  };

  bool IsExpired(const WatchedStream& stream) const;
  Task<> SendReports(std::string stream, WatchedStream& watched);

  const LeaderContext& context_;
  LeaderClient& leaders_;
  std::map<std::string, WatchedStream, std::less<>> streams_;
  TimePoint next_removal_time_;
  TaskGroup tasks_;
};

}  // namespace rostrum
