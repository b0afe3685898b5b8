#pragma once

#include <optional>
#include <vector>

#include "node/session/session_context.h"
#include "node/steps/step_directory.h"
#include "protocol/step_session_messages.h"

namespace rostrum {

// One poll of a step subscription. It scans the steps above the cursor in order, and returns the
// first complete one that the group has not consumed and no other member holds.
class StepPoll {
 public:
  StepPoll(SessionContext& context, StepDirectory& directory, session::PollStepRequest request);

  Task<Result<session::PollStepRequest::Reply>> Run();

 private:
  // What a scan has found so far.
  struct Scan {
    StreamProgress progress;
    StepWatch watch;
    bool has_open_step = false;  // A complete step is not consumed, so the cursor stays below it.
    bool has_foreign_step = false;  // Another member holds one.
    bool has_pending_step = false;  // The scan ended at one that the run has not decided.
    bool must_repeat = false;       // The steps have changed since they were read.
  };

  Task<Status> ScanSteps(Scan& scan);
  // Moves the cursor below a rollback. Returns false if the page must be read again.
  bool ApplyProgress(const StreamSteps& page, Scan& scan);
  Task<Status> VisitPage(const StreamSteps& page, Scan& scan);
  // Acknowledges what is left of a step that cannot be delivered.
  Task<Status> DiscardStep(StepKey key, Scan& scan);
  Task<Status> DeliverStep(std::vector<StepKey> candidates, Scan& scan);
  // Returns nothing, and has the scan repeated, if `key` has been rolled back or deleted.
  Task<Result<std::optional<StreamSteps>>> LookUpStep(StepKey key, Scan& scan);

  SessionContext& context_;
  StepDirectory& directory_;
  const session::PollStepRequest request_;
  const std::string& stream_ = request_.member.stream;
  const std::string& group_ = request_.member.group;
  const TimePoint wait_deadline_;
  const TimePoint deadline_;
  session::PollStepRequest::Reply reply_;
  session::StepCursor& cursor_ = reply_.cursor;
};

}  // namespace rostrum
