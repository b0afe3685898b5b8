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
// member that shares the steps, and repeats a collective reader's reports to a new leader. So a
// member may compute for any time, and a dead or frozen one loses its steps. Thread-safe.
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
  struct ReadStep {
    uint64_t table_id = 0;  // Of the table that has the step, or 0.
    LostNames lost_names;
  };

  void RunRenewals();
  Status RenewLeases(bool releases_steps, CallContext& call);
  // Sends one request, with the read steps that the home shard's leader lacks. Returns whether it
  // lacks further ones.
  Result<bool> ReportReadSteps(bool is_start, CallContext& call);

  const std::shared_ptr<Session> session_;
  const StepGroupMemberId id_;
  const std::optional<CollectiveReader> reader_;
  const Epoch epoch_;

  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_leaving_ = false;
  bool has_left_ = false;
  std::set<StepKey> held_steps_;
  uint64_t table_id_ = 0;
  ReaderStart start_;
  Status fence_;  // A replaced reader stays replaced, also after its successor has ended.
  std::map<StepKey, ReadStep> read_steps_;  // Of a collective reader, until they are consumed.
};

}  // namespace rostrum::client
