#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "client/session.h"
#include "protocol/step_session_messages.h"
#include "rostrum/step.h"

namespace rostrum::client {

// One process's membership in a group that reads steps. A background thread renews the leases of a
// member that shares the steps. So it may compute for any time, and a dead or frozen one loses its
// steps. Thread-safe.
class StepGroupMember {
 public:
  static Result<std::shared_ptr<StepGroupMember>> Join(std::shared_ptr<Session> session,
                                                       StepGroupMemberId id,
                                                       std::optional<CollectiveReader> reader,
                                                       Epoch epoch, CallContext& call);
  StepGroupMember(std::shared_ptr<Session> session, StepGroupMemberId id,
                  std::optional<CollectiveReader> reader, Epoch epoch)
      : session_(std::move(session)), id_(std::move(id)), reader_(reader), epoch_(epoch) {}

  const StepGroupMemberId& id() const { return id_; }
  // The delivered steps that a member which shares them has not acknowledged, in order.
  std::vector<StepKey> ListHeldSteps();
  void HoldStep(StepKey step);
  Status AckStep(const session::StepReply& step, const LostNames& lost_names, CallContext& call);
  // Releases the held steps, and waits briefly for that.
  void Leave();

 private:
  void RunRenewals();
  Status RenewLeases(bool releases_steps, CallContext& call);
  Status AckCollectively(const session::StepReply& step, const LostNames& lost_names,
                         CallContext& call);
  Status AckVersions(const session::StepReply& step, const LostNames& lost_names,
                     CallContext& call);
  // Adds this reader's identity to `request`.
  Result<ReportReaderRequest::Reply> ReportReader(ReportReaderRequest request, CallContext& call);

  const std::shared_ptr<Session> session_;
  const StepGroupMemberId id_;
  const std::optional<CollectiveReader> reader_;
  const Epoch epoch_;
  Duration start_time_{};  // Of a collective reader. Constant after Join.

  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_leaving_ = false;
  bool has_left_ = false;
  std::set<StepKey> held_steps_;
  // The steps that every reader has read, until their versions are acknowledged. A retry must
  // finish that even if another reader has restarted, because some versions may have retired.
  std::map<StepKey, LostNames> unfinished_acks_;
};

}  // namespace rostrum::client
