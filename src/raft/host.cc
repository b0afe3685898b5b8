#include "raft/host.h"

#include <chrono>
#include <map>
#include <utility>

#include "base/errors.h"
#include "raft/member.h"
#include "raft/monitored_storage.h"

namespace rostrum::raft {
namespace {

// Bounds the members that messages from other nodes create (I10).
constexpr size_t kMaxMemberCount = 4096;
constexpr Duration kFinalSyncTimeout = std::chrono::seconds(10);

// The final state of a member that stopped cleanly.
struct FinalState {
  MemberId member;
  HardState hard_state;
  LogPosition last;
};

using FinalStates = std::map<RaftGroupId, FinalState>;

// Connects a state machine to a Member for as long as it exists.
class OpenMember : public Group {
 public:
  OpenMember(Member& member, StateMachine& state_machine) : member_(member) {
    member.AttachStateMachine(state_machine);
  }
  ~OpenMember() override { member_.DetachStateMachine(); }

  void Bootstrap() override { member_.Bootstrap(); }
  void Rebootstrap(std::optional<Bytes> first_command) override {
    member_.Rebootstrap(std::move(first_command));
  }
  void SetPlacement(Placement placement) override { member_.SetPlacement(std::move(placement)); }
  Task<Result<Bytes>> Propose(Bytes command) override {
    return member_.Propose(std::move(command));
  }
  Task<Status> AwaitReadBarrier() override { return member_.AwaitReadBarrier(); }
  bool IsLeader() const override { return member_.IsLeader(); }
  GroupStatus GetStatus() const override { return member_.GetStatus(); }

 private:
  Member& member_;
};

class RpcHost : public Host {
 public:
  RpcHost(Rpc& rpc, Storage& storage, HostOptions options)
      : rpc_(rpc),
        storage_(rpc.loop(), storage),
        options_(std::move(options)),
        handlers_(rpc.dispatcher()) {
    // Without a valid record, every member restarts under a new id, which is always safe.
    const Result<FinalStates> record = Decode<FinalStates>(options_.shutdown_record);
    for (auto& [group, stored] : storage.TakeStoredGroups()) {
      stored.TrimToSnapshot();
      const bool is_intact =
          record.ok() && record->contains(group) && MatchesFinalState(stored, record->at(group));
      AddMember(group, is_intact ? record->at(group).member : MakeMemberId(), std::move(stored));
    }
    handlers_.Register(this, &RpcHost::HandleMessage);
    handlers_.Register(this, &RpcHost::HandleSnapshotPart);
  }

  std::vector<RaftGroupId> ListStoredGroups() const override {
    std::vector<RaftGroupId> groups;
    for (const auto& [group, member] : members_) {
      if (member.core().HasLog()) groups.push_back(group);
    }
    return groups;
  }

  std::unique_ptr<Group> OpenGroup(RaftGroupId group, StateMachine& state_machine) override {
    return std::make_unique<OpenMember>(GetMember(group), state_machine);
  }

  Status GetStorageFault() const override {
    for (const auto& [group, member] : members_) {
      if (member.failure().ok()) continue;
      return MakeError(member.failure().code(), "its member of group {} has stopped: {}",
                       ToInteger(group), member.failure().message());
    }
    return storage_.GetFault();
  }

  std::map<RaftGroupId, MemberSummary> SummarizeMembers() const override {
    std::map<RaftGroupId, MemberSummary> summaries;
    for (const auto& [group, member] : members_) {
      if (member.failure().ok()) summaries[group] = member.core().Summarize();
    }
    return summaries;
  }

  Status VisitUnappliedCommands(RaftGroupId group,
                                const std::function<void(ByteView)>& visit) const override {
    const auto member = members_.find(group);
    if (member == members_.end() || !member->second.failure().ok()) return {};
    return member->second.VisitUnappliedCommands(visit);
  }

  Task<Bytes> Stop() override {
    is_stopped_ = true;
    for (auto& [group, member] : members_) member.Stop();
    const TimePoint deadline = rpc_.loop().MakeDeadline(kFinalSyncTimeout);
    FinalStates record;
    for (auto& entry : members_) {
      const Core& core = entry.second.core();
      const bool is_synced = co_await entry.second.WaitUntilSynced(deadline);
      if (!is_synced) continue;
      record[entry.first] = {core.self(), core.hard_state(), core.log().GetLastPosition()};
    }
    co_return Encode(record);
  }

 private:
  bool MatchesFinalState(const StoredGroup& stored, const FinalState& state) const {
    return state.member.node == rpc_.local_node() && stored.hard_state == state.hard_state &&
           stored.GetLastPosition() == state.last;
  }

  MemberId MakeMemberId() { return {rpc_.local_node(), rpc_.loop().GenerateRandom() | 1}; }

  Member& AddMember(RaftGroupId group, MemberId id, StoredGroup stored) {
    const Status load_error = stored.load_error;
    Member& member =
        members_.try_emplace(group, rpc_, storage_, options_, group, id, std::move(stored))
            .first->second;
    if (!load_error.ok()) {
      member.Fail(load_error);
    } else if (member.core().HasLog() && options_.min_generations.contains(group)) {
      member.SetPlacement({.generation = options_.min_generations.at(group)});
    }
    if (is_stopped_) member.Stop();
    return member;
  }

  Member& GetMember(RaftGroupId group) {
    const auto entry = members_.find(group);
    return entry == members_.end() ? AddMember(group, MakeMemberId(), {}) : entry->second;
  }

  void HandleMessage(GroupMessage message) {
    if (members_.size() >= kMaxMemberCount && !members_.contains(message.group)) return;
    GetMember(message.group).Receive(std::move(message.message));
  }

  Task<Result<EmptyReply>> HandleSnapshotPart(SnapshotPartRequest request) {
    const auto entry = members_.find(request.group);
    if (entry == members_.end()) {
      co_return MakeError(ErrorCode::kUnavailable, "this node has no member of group {}",
                          ToInteger(request.group));
    }
    co_return co_await entry->second.ReceiveSnapshotPart(std::move(request));
  }

  Rpc& rpc_;
  MonitoredStorage storage_;
  const HostOptions options_;
  bool is_stopped_ = false;
  std::map<RaftGroupId, Member> members_;
  RpcHandlers handlers_;
};

}  // namespace

std::unique_ptr<Host> Host::Create(Rpc& rpc, Storage& storage, const HostOptions& options) {
  return std::make_unique<RpcHost>(rpc, storage, options);
}

}  // namespace rostrum::raft
