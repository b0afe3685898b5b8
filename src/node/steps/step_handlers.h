#pragma once

#include <optional>

#include "net/dispatcher.h"
#include "node/session/session_context.h"
#include "node/steps/step_directory.h"
#include "protocol/step_session_messages.h"

namespace rostrum {

// Serves the requests of one client session about whole steps.
class StepHandlers {
 public:
  explicit StepHandlers(SessionContext& context);

 private:
  Task<Result<session::StepReply>> GetStep(session::GetStepRequest request);
  // These two set `watch`.
  Task<Result<int64_t>> FindNewestStep(const session::GetStepRequest& request, TimePoint deadline,
                                       StepWatch& watch);
  Task<Result<session::StepReply>> LookUpCompleteStep(const session::GetStepRequest& request,
                                                      int64_t step, TimePoint deadline,
                                                      StepWatch& watch);
  Task<Result<session::LocatedVersions>> LocateKeys(session::LocateVersionsRequest request);

  Task<Result<session::StepCursor>> BeginSteps(session::BeginStepsRequest request);
  Task<Result<session::PollStepRequest::Reply>> PollStep(session::PollStepRequest request);
  Task<Result<LeaseStepsRequest::Reply>> LeaseSteps(session::LeaseStepsRequest request);
  Task<Result<ReportReaderRequest::Reply>> ReportReader(session::ReportReaderRequest request);

  TimePoint MakeDeadline(Duration timeout) const;

  SessionContext& context_;
  StepDirectory directory_{context_.loop, context_.view, context_.leaders,
                           context_.shared_step_reads};
  RpcHandlers handlers_;
};

}  // namespace rostrum
