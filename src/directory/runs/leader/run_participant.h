#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"
#include "directory/runs/leader/retirement_log.h"
#include "protocol/run_messages.h"

namespace rostrum {

// Every shard's part in the runs of a stream: it carries out the records of the stream's home
// shard, and reports its step counts there.
class RunParticipant {
 public:
  RunParticipant(const LeaderContext& context, LeaderClient& leaders);

  Task<Result<SyncRunRecordReply>> SyncRecord(SyncRunRecordRequest request);
  Task<Result<StepCounts>> CountSteps(CountStepsRequest request);
  Task<Result<CountPublishersRequest::Reply>> CountPublishers(CountPublishersRequest request);
  // Call after each log entry.
  void RecordRetirements();
  void ScheduleReport(std::string_view stream);

 private:
  Task<Status> RetireRolledBackVersions(const Rollback& rollback);
  Task<> SendReports(std::string stream);

  const LeaderContext& context_;
  LeaderClient& leaders_;
  // Has the streams for which SendReports runs. The value is true if another report is due.
  std::map<std::string, bool, std::less<>> due_reports_;
  RetirementLog retirements_{context_.state().time()};
  TaskGroup tasks_;
};

}  // namespace rostrum
