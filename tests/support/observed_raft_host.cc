#include "support/observed_raft_host.h"

#include <utility>

namespace rostrum {
namespace {

// Stands between a state machine and its group, in both directions.
class ObservedGroup : public raft::Group, public raft::StateMachine {
 public:
  ObservedGroup(raft::Host& host, RaftGroupId id, raft::StateMachine& state_machine,
                const ApplyObserver& observer)
      : id_(id),
        state_machine_(state_machine),
        observer_(observer),
        group_(host.OpenGroup(id, *this)) {}

  void Bootstrap() override { group_->Bootstrap(); }
  void Rebootstrap(std::optional<Bytes> first_command) override {
    group_->Rebootstrap(std::move(first_command));
  }
  void SetPlacement(raft::Placement placement) override {
    group_->SetPlacement(std::move(placement));
  }
  Task<Result<Bytes>> Propose(Bytes command) override {
    return group_->Propose(std::move(command));
  }
  Task<Status> AwaitReadBarrier() override { return group_->AwaitReadBarrier(); }
  bool IsLeader() const override { return group_->IsLeader(); }
  raft::GroupStatus GetStatus() const override { return group_->GetStatus(); }

  Bytes Apply(ByteView command) override {
    Bytes result = state_machine_.Apply(command);
    observer_({id_, GetStatus().applied_index, command, result});
    return result;
  }
  std::unique_ptr<raft::SnapshotSource> BeginSnapshot() override {
    return state_machine_.BeginSnapshot();
  }
  std::unique_ptr<raft::SnapshotSink> BeginRestore() override {
    return state_machine_.BeginRestore();
  }
  void OnLeadershipStarted(raft::Term term) override { state_machine_.OnLeadershipStarted(term); }
  void OnLeadershipEnded() override { state_machine_.OnLeadershipEnded(); }

 private:
  RaftGroupId id_;
  raft::StateMachine& state_machine_;
  const ApplyObserver& observer_;
  std::unique_ptr<raft::Group> group_;
};

class ObservedHost : public raft::Host {
 public:
  ObservedHost(std::unique_ptr<raft::Host> host, ApplyObserver observer)
      : host_(std::move(host)), observer_(std::move(observer)) {}

  std::vector<RaftGroupId> ListStoredGroups() const override { return host_->ListStoredGroups(); }
  std::unique_ptr<raft::Group> OpenGroup(RaftGroupId group,
                                         raft::StateMachine& state_machine) override {
    return std::make_unique<ObservedGroup>(*host_, group, state_machine, observer_);
  }
  Status GetStorageFault() const override { return host_->GetStorageFault(); }
  std::map<RaftGroupId, raft::MemberSummary> SummarizeMembers() const override {
    return host_->SummarizeMembers();
  }
  Status VisitUnappliedCommands(RaftGroupId group,
                                const std::function<void(ByteView)>& visit) const override {
    return host_->VisitUnappliedCommands(group, visit);
  }
  Task<Bytes> Stop() override { return host_->Stop(); }

 private:
  std::unique_ptr<raft::Host> host_;
  ApplyObserver observer_;
};

}  // namespace

std::unique_ptr<raft::Host> ObserveRaftHost(std::unique_ptr<raft::Host> host,
                                            ApplyObserver observer) {
  return std::make_unique<ObservedHost>(std::move(host), std::move(observer));
}

}  // namespace rostrum
