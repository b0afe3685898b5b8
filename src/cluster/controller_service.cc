#include "cluster/controller_service.h"

#include <algorithm>

#include "base/errors.h"
#include "base/log.h"
#include "cluster/discovery.h"
#include "cluster/map_changes.h"
#include "cluster/raft_placement.h"
#include "cluster/recovery_changes.h"
#include "cluster/stream_changes.h"
#include "cluster/supervisor.h"
#include "protocol/feature_level.h"
#include "protocol/stream_messages.h"

namespace rostrum {
namespace {

Status MakeNotLeaderError() {
  return {ErrorCode::kNotLeader, "this node does not lead the controller"};
}

// The state of the largest space has a few megabytes, so a snapshot has one part.
class ControllerSnapshot final : public raft::SnapshotSource {
 public:
  explicit ControllerSnapshot(const ControllerState& state) : part_(Encode(state)) {}

  std::optional<Bytes> ReadNextPart() override { return std::exchange(part_, std::nullopt); }

 private:
  std::optional<Bytes> part_;
};

class ControllerServiceImpl final : public ControllerService, private raft::StateMachine {
 public:
  ControllerServiceImpl(Rpc& rpc, ClusterView& view, raft::Host& host,
                        LeaderAnnouncer announce_leader)
      : rpc_(rpc),
        view_(view),
        host_(host),
        announce_leader_(std::move(announce_leader)),
        group_(host.OpenGroup(kControllerGroup, *this)),
        handlers_(rpc.dispatcher()) {
    handlers_.Register(this, &ControllerServiceImpl::HandleBootstrap);
    handlers_.Register(this, &ControllerServiceImpl::HandleJoin);
    handlers_.Register(this, &ControllerServiceImpl::HandleStreamChange);
    handlers_.Register(this, &ControllerServiceImpl::HandleReadStream);
    handlers_.Register(this, &ControllerServiceImpl::HandleSetNodeState);
    handlers_.Register(this, &ControllerServiceImpl::HandleReportVoterFault);
    handlers_.Register(this, &ControllerServiceImpl::HandleRemoveDeadNode);
    handlers_.Register(this, &ControllerServiceImpl::HandleSetStopping);
    handlers_.Register(this, &ControllerServiceImpl::HandleStatus);
    handlers_.Register(this, &ControllerServiceImpl::HandleInspectNode);
    handlers_.Register(this, &ControllerServiceImpl::HandleRebootstrap);
    handlers_.Register(this, &ControllerServiceImpl::HandleRecoveryChange<FenceShardsRequest>);
    handlers_.Register(this,
                       &ControllerServiceImpl::HandleRecoveryChange<AssignBootstrapVotersRequest>);
    handlers_.Register(this,
                       &ControllerServiceImpl::HandleRecoveryChange<DiscardUnknownCopiesRequest>);
    tasks_.Spawn(FollowPlacement());
  }

 private:
  using ChangeTask = Task<Result<MapChangeReply>>;

  Bytes Apply(ByteView encoded_command) override {
    const Result<ControllerCommand> command = Decode<ControllerCommand>(encoded_command);
    if (!command.ok()) return Encode(command.status());
    if (!state_.ApplyCommand(*command)) return Encode(MakeNotLeaderError());
    return Encode(Result(EmptyReply{}));
  }

  std::unique_ptr<raft::SnapshotSource> BeginSnapshot() override {
    return std::make_unique<ControllerSnapshot>(state_);
  }

  std::unique_ptr<raft::SnapshotSink> BeginRestore() override {
    const auto decode_part = [](ByteView part, ControllerState& state) {
      Decoder decoder(part);
      decoder.Read(state);
      return decoder.Finish();
    };
    return std::make_unique<raft::SwappingSnapshotSink<ControllerState>>(state_, decode_part);
  }

  void OnLeadershipStarted(raft::Term term) override { leader_task_.Spawn(StartLeading(term)); }

  void OnLeadershipEnded() override {
    leader_task_.CancelAll();
    supervisor_.reset();
    writer_.reset();
  }

  // A voter that has restarted alone can also win an election before it has joined.
  Task<bool> HasMajorityRestarted() {
    const Duration timeout = view_.settings().GetSuspicionTimeout();
    auto local_probe = FindSilentNodes(rpc_, state_.map, {rpc_.local_node()}, Duration::max());
    const std::vector<NodeEntry> predecessors = co_await local_probe;
    if (predecessors.empty() && !state_.map.IsDead(rpc_.local_node())) co_return false;
    std::vector<NodeId> voters = state_.map.controller.voters;
    const size_t voter_count = voters.size();
    std::erase_if(voters, [this](NodeId voter) { return state_.map.IsDead(voter); });
    auto probe = FindSilentNodes(rpc_, state_.map, voters, timeout);
    const std::vector<NodeEntry> silent_voters = co_await probe;
    co_return voter_count > 0 && 2 * (voters.size() - silent_voters.size()) <= voter_count;
  }

  Task<> StartLeading(raft::Term term) {
    const bool is_cold_start = co_await HasMajorityRestarted();
    writer_ = std::make_unique<MapWriter>(rpc_, view_, *group_, state_);
    const MapWriter::Change first_change = [this, is_cold_start, term](ClusterMap& map) {
      if (state_.map.epoch < initial_map_.epoch) map = initial_map_;
      if (const std::optional<BootstrapInputs>& inputs = state_.bootstrap_inputs) {
        if (state_.map.epoch < inputs->map.epoch) map = inputs->map;
        if (std::max(state_.map.epoch, inputs->map.epoch) < inputs->stream_table.epoch) {
          map.streams = inputs->stream_table.streams;
          map.forgotten_deletion_epoch = inputs->stream_table.forgotten_deletion_epoch;
        }
        if (MayLackStreamChanges(map, inputs->stream_evidence)) HoldRetirement(map);
      }
      if (GetRecoveryGeneration(term) > map.controller.generation) {
        RebootstrapController(map, GetRecoveryGeneration(term), rpc_.local_node());
      }
      map.feature_level = std::max(map.feature_level, kFeatureLevel);
      if (is_cold_start) {
        map.phase = SpacePhase::kRestarting;
        map.phase_epoch = map.epoch;  // Also if it interrupts an earlier cold start.
        map.interrupted_restart_epoch = {};
      }
      return Status();
    };
    while (true) {
      auto commit = writer_->CommitChange(first_change);
      const Result<MapChangeReply> reply = co_await commit;
      if (reply.ok()) break;
    }
    initial_map_ = {};
    Log(LogLevel::kInfo, "leading the controller in term {}", ToInteger(term));
    supervisor_ = std::make_unique<Supervisor>(rpc_, view_, *writer_);
    announce_leader_(kControllerGroup, term);
  }

  Task<> FollowPlacement() {
    while (true) {
      co_await view_.WaitForChange();
      if (view_.map().epoch == Epoch{}) continue;
      SetPlacement(view_.snapshot());
    }
  }

  void SetPlacement(const ClusterSnapshot& snapshot) {
    if (snapshot.map->controller.generation < generation_) return;
    generation_ = snapshot.map->controller.generation;
    group_->SetPlacement(MakeRaftPlacement(snapshot, kControllerGroup, rpc_.local_node()));
  }

  ChangeTask CommitChange(MapWriter::Change change) {
    if (!writer_) co_return MakeNotLeaderError();
    auto commit = writer_->CommitChange(std::move(change));
    co_return co_await commit;
  }

  Result<EmptyReply> HandleBootstrap(BootstrapRequest request) {
    if (view_.map().epoch != Epoch{} || request.map.controller.voters.empty()) return EmptyReply{};
    initial_map_ = std::move(request.map);
    SetPlacement({.map = std::make_shared<ClusterMap>(initial_map_)});
    if (initial_map_.controller.voters.front() == rpc_.local_node()) group_->Bootstrap();
    return EmptyReply{};
  }

  Result<NodeInspection> HandleInspectNode(InspectNodeRequest /*request*/) {
    return NodeInspection{view_.map().epoch, view_.local_incarnation() != Incarnation{},
                          !host_.GetStorageFault().ok(), host_.SummarizeMembers()};
  }

  Result<EmptyReply> HandleRebootstrap(RebootstrapControllerRequest request) {
    if (request.generation <= generation_) return EmptyReply{};
    // They precede the new configuration in the log, so a bootstrap voter that restarts still has
    // them.
    Bytes first_command = Encode(ControllerCommand{
        .bootstrap_inputs = BootstrapInputs{request.generation, request.map, request.stream_table,
                                            request.stream_evidence}});
    RebootstrapController(request.map, request.generation, rpc_.local_node());
    SetPlacement({.map = std::make_shared<ClusterMap>(std::move(request.map))});
    group_->Rebootstrap(std::move(first_command));
    return EmptyReply{};
  }

  template <typename Request>
  ChangeTask HandleRecoveryChange(Request request) {
    return CommitChange([request](ClusterMap& map) { return ApplyRecoveryChange(map, request); });
  }

  ChangeTask HandleJoin(JoinRequest request) {
    if (!writer_) co_return MakeNotLeaderError();
    const NodeId node = request.contact.GetId();
    if (state_.map.IsLive(node, request.previous_incarnation)) {
      const NodeEntry previous = state_.map.nodes.at(node);
      auto check = IsProcessRunning(rpc_, previous, request.contact.endpoint,
                                    rpc_.loop().MakeDeadline(view_.settings().failure_timeout));
      const bool is_duplicate = co_await check;
      if (is_duplicate) co_return MakeDuplicateNameError(previous.contact);
    }
    auto commit = CommitChange([request](ClusterMap& map) { return JoinNode(map, request); });
    co_return co_await commit;
  }

  ChangeTask HandleStreamChange(StreamChangeRequest request) {
    auto commit = CommitChange(std::move(request));
    const Result<MapChangeReply> reply = co_await commit;
    if (reply.ok() && !reply->retry_change_count) {
      const AwaitStreamTableRequest save{reply->epoch};
      std::ignore = co_await rpc_.Call(rpc_.local_node(), save, kNoDeadline);
    }
    co_return reply;
  }

  Task<Result<ReadStreamRequest::Reply>> HandleReadStream(ReadStreamRequest request) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await group_->AwaitReadBarrier());
    const auto entry = state_.map.streams.find(request.stream);
    const bool is_declared =
        entry != state_.map.streams.end() && entry->second.state != StreamState::kDeleted;
    co_return is_declared ? std::optional(entry->second) : std::nullopt;
  }

  ChangeTask HandleSetNodeState(SetNodeStateRequest request) {
    const MapWriter::Change change = [this, request](ClusterMap& map) {
      return SetNodeState(map, request, view_.snapshot().suspects);
    };
    // Suspects can make the controller refuse a drain, and most suspicions are refuted soon.
    const TimePoint deadline = rpc_.loop().MakeDeadline(view_.settings().failure_timeout / 2);
    while (true) {
      const bool has_suspects = !view_.snapshot().suspects.empty();
      auto commit = CommitChange(change);
      const Result<MapChangeReply> reply = co_await commit;
      if (reply.code() != ErrorCode::kInvalidArgument || rpc_.loop().HasPassed(deadline) ||
          (!has_suspects && view_.snapshot().suspects.empty())) {
        co_return reply;
      }
      co_await Sleep(rpc_.loop(), view_.settings().GetSuspicionTimeout() / 4);
    }
  }

  ChangeTask HandleReportVoterFault(ReportVoterFaultRequest request) {
    return CommitChange([request](ClusterMap& map) {
      if (map.IsLive(request.node, request.incarnation)) {
        map.nodes.at(request.node).voter_fault = request.fault;
      }
      return Status();
    });
  }

  ChangeTask HandleRemoveDeadNode(RemoveDeadNodeRequest request) {
    return CommitChange(
        [request](ClusterMap& map) { return RemoveDeadNode(map, request.node_name); });
  }

  ChangeTask HandleSetStopping(SetStoppingRequest request) {
    if (supervisor_) supervisor_->RenewStoppingLease();
    return CommitChange([request](ClusterMap& map) {
      if (request.is_stopping) {
        SetPhase(map, SpacePhase::kStopping);
      } else if (map.phase == SpacePhase::kStopping) {
        SetPhase(map, map.interrupted_restart_epoch == Epoch{} ? SpacePhase::kRunning
                                                               : SpacePhase::kRestarting);
      }
      return Status();
    });
  }

  Result<ControllerStatus> HandleStatus(ControllerStatusRequest /*request*/) {
    if (!writer_) return MakeNotLeaderError();
    const raft::GroupStatus status = group_->GetStatus();
    return ControllerStatus{rpc_.local_node(),
                            status.voters,
                            {status.voter_count, status.stalled_nodes},
                            state_.map.epoch};
  }

  Rpc& rpc_;
  ClusterView& view_;
  const raft::Host& host_;
  LeaderAnnouncer announce_leader_;
  ClusterMap initial_map_;           // Set from the bootstrap until the first commit.
  RecoveryGeneration generation_{};  // Of the group's placement.
  ControllerState state_;
  std::unique_ptr<raft::Group> group_;
  // These exist while this node leads.
  std::unique_ptr<MapWriter> writer_;
  std::unique_ptr<Supervisor> supervisor_;
  TaskGroup leader_task_;
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace

std::unique_ptr<ControllerService> ControllerService::Create(Rpc& rpc, ClusterView& view,
                                                             raft::Host& host,
                                                             LeaderAnnouncer announce_leader) {
  return std::make_unique<ControllerServiceImpl>(rpc, view, host, std::move(announce_leader));
}

}  // namespace rostrum
