#pragma once

#include <optional>
#include <vector>

#include "node/session/session_context.h"
#include "node/steps/step_directory.h"
#include "protocol/step_session_messages.h"

namespace rostrum {

// One poll of a step subscription. It scans the steps above the cursor in order, and returns the
// first complete one that the group has not consumed and no other member holds.
//
// Shards answer at different times, and so do the pages of a scan. So the cursor passes a step only
// in a scan that began after that step, or a higher one, was found not to be pending.
class StepPoll {
 public:
  StepPoll(SessionContext& context, StepDirectory& directory, session::PollStepRequest request);

  Task<Result<session::PollStepRequest::Reply>> Run();

 private:
  // What a scan has found so far.
  struct Scan {
    StreamProgress progress;
    StepWatch watch;
    std::optional<int64_t> final_step;    // The scan sees every put of the steps up to it.
    std::optional<int64_t> visited_step;  // The last that was not pending.
    std::vector<StepKey> candidates;      // Deliverable, unless another member holds them.
    bool has_open_step = false;     // A step may still be delivered, so the cursor stays below it.
    bool has_own_step = false;      // This member holds a deliverable step.
    bool has_foreign_step = false;  // Another member holds one.
    bool has_pending_step = false;  // The scan ended at one that the run has not decided.
    bool is_undecided = false;      // The scan ended at one whose lease is not known yet.
    bool may_be_deleted = false;    // The map has forgotten deletions since the last scan.
    bool must_repeat = false;       // The steps may have changed since they were read.
  };

  Task<Status> ScanSteps(Scan& scan);
  // Moves the cursor below a rollback. Returns false if the page must be read again.
  bool ApplyProgress(const StreamSteps& page, Scan& scan);
  Task<Status> VisitPage(const StreamSteps& page, Scan& scan);
  bool IsScanFinished(const Scan& scan) const;
  // Whether `step`, which cannot be delivered, has neither reached the group nor been reported.
  bool NeedsReport(int64_t step, const StreamSteps& page) const;
  Task<Status> ReportStep(int64_t step, StepStatus status, const StreamSteps& page, Scan& scan);
  // Acknowledges the rest of a step whose ack has reached only some shards. Returns false if the
  // application may not have received all of it.
  Task<Result<bool>> FinishAck(StepKey key);
  void MarkCounted(int64_t step);
  // Acknowledges the cursor's `discardable_steps`.
  Task<Status> DiscardSteps();
  // Delivers the first of the scan's candidates that no other member holds, and clears them.
  Task<Status> DeliverStep(Scan& scan);
  Task<Result<LeaseStepsRequest::Reply>> RequestLease(std::vector<StepKey> candidates,
                                                      bool is_query);
  // Returns nothing if `key` has been rolled back or deleted, or no longer has `status`.
  Task<Result<std::optional<StreamSteps>>> LookUpStep(StepKey key, StepStatus status);

  SessionContext& context_;
  StepDirectory& directory_;
  const session::PollStepRequest request_;
  const std::string& stream_ = request_.member.stream;
  const std::string& group_ = request_.member.group;
  const TimePoint wait_deadline_;
  const TimePoint deadline_;
  const TimePoint listing_deadline_;  // The next poll would repeat an unfinished listing.
  session::PollStepRequest::Reply reply_;
  session::StepCursor& cursor_ = reply_.cursor;
};

}  // namespace rostrum
