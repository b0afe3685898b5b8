#pragma once

#include <optional>
#include <utility>

#include "directory/runs/leader/floor_sweeper.h"
#include "directory/runs/leader/run_coordinator.h"
#include "directory/runs/leader/run_participant.h"
#include "directory/steps/step_service.h"

namespace rostrum {

// Routes a shard leader's requests and applied commands to the components of runs, for one term.
class RunService {
 public:
  RunService(const LeaderContext& context, LeaderClient& leaders)
      : context_(context),
        search_(context, leaders),
        coordinator_(context, leaders, search_),
        participant_(context, leaders),
        floor_sweeper_(context),
        steps_(context, leaders) {}

  auto Serve(GetRunRequest request) { return coordinator_.GetRun(std::move(request)); }
  auto Serve(BeginRunRequest request) { return coordinator_.BeginRun(std::move(request)); }
  auto Serve(RollBackRequest request) { return coordinator_.RollBack(std::move(request)); }
  auto Serve(FindCompleteStepRequest request) {
    return search_.FindCompleteStep(std::move(request));
  }
  auto Serve(SyncRunRecordRequest request) { return participant_.SyncRecord(std::move(request)); }
  auto Serve(CountStepsRequest request) { return participant_.CountSteps(std::move(request)); }
  auto Serve(CountPublishersRequest request) {
    return participant_.CountPublishers(std::move(request));
  }
  Task<Result<EmptyReply>> Serve(ReportStepsRequest request);
  auto Serve(ReadStepsRequest request) { return steps_.Serve(std::move(request)); }
  auto Serve(AwaitStepsRequest request) { return steps_.Serve(std::move(request)); }
  auto Serve(ReportStepCountRequest request) { return steps_.Serve(std::move(request)); }
  auto Serve(LeaseStepsRequest request) { return steps_.Serve(std::move(request)); }

  void OnCommandApplied(const ShardCommand& command);
  std::vector<std::string> ListProblems() const;

 private:
  bool IsHomeShard(const std::string& stream) const {
    return context_.state().runs().GetStream(stream).decided_record.revision != 0;
  }

  const LeaderContext& context_;
  StepSearch search_;
  RunCoordinator coordinator_;
  RunParticipant participant_;
  FloorSweeper floor_sweeper_;
  StepService steps_;
};

}  // namespace rostrum
