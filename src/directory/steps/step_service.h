#pragma once

#include <map>
#include <string>
#include <utility>

#include "base/notifier.h"
#include "directory/leader_context.h"
#include "directory/steps/completion_detector.h"
#include "protocol/step_messages.h"

namespace rostrum {

// Serves the readers of whole steps, for one term. Its leases are soft state: after their loss,
// members send theirs again, and at worst a step is delivered once more.
class StepService {
 public:
  StepService(const LeaderContext& context, LeaderClient& leaders)
      : context_(context), detector_(context, leaders) {}

  Task<Result<ReadStepsReply>> Serve(ReadStepsRequest request);
  Task<Result<EmptyReply>> Serve(AwaitStepsRequest request);
  Task<Result<EmptyReply>> Serve(ReportStepCountRequest request);
  Task<Result<LeaseStepsRequest::Reply>> Serve(LeaseStepsRequest request);

  void OnCommitApplied(std::string_view stream, int64_t step) {
    detector_.OnCommitApplied(stream, step);
  }
  // Call it when the stream's record has changed.
  void WakeReaders(const std::string& stream);

 private:
  struct Lease {
    uint64_t member = 0;
    TimePoint expiry_time;
  };

  struct Group {
    Epoch deletion_epoch{};
    TimePoint request_time;
    std::map<StepKey, Lease> leases;
  };

  // Fails with kNotFound if the stream was deleted after `epoch`.
  Result<Group*> OpenGroup(const StepGroupMemberId& member, Epoch epoch);
  void RemoveExpiredState();

  const LeaderContext& context_;
  CompletionDetector detector_;
  const TimePoint start_time_ = context_.loop().GetTime();
  uint64_t table_id_ = 0;
  TimePoint next_removal_time_;
  std::map<std::pair<std::string, std::string>, Group> groups_;  // By stream and name.
  std::map<std::string, Notifier> notifiers_;                    // By stream, while a reader waits.
};

}  // namespace rostrum
