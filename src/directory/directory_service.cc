#include "directory/directory_service.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "cluster/raft_placement.h"
#include "cluster/recovery_messages.h"
#include "directory/request_validation.h"
#include "directory/shard.h"

namespace rostrum {
namespace {

class DirectoryServiceImpl : public DirectoryService {
 public:
  DirectoryServiceImpl(Rpc& rpc, ClusterView& view, raft::Host& host,
                       LeaderAnnouncer announce_leader)
      : rpc_(rpc),
        view_(view),
        host_(host),
        announce_leader_(std::move(announce_leader)),
        subscription_service_(SubscriptionService::Create(rpc, view)),
        handlers_(rpc.dispatcher()) {
    AddRoute(&Shard::CommitVersion);
    AddRoute(&Shard::LookUpVersion);
    AddRoute(&Shard::LookUpVersions);
    AddRoute(&Shard::AckVersions);
    AddRoute(&Shard::AckBatch);
    AddRoute(&Shard::ProposeRequest<ParkVersionRequest>);
    AddRoute(&Shard::ProposeRequest<RetryParkedRequest>);
    AddRoute(&Shard::GetStatus);
    AddRoute(&Shard::ReadChecksum);
    AddRoute(&Shard::AwaitEpoch);
    AddRoute(&Shard::ListRunRecords);
    AddRoute(&Shard::ServeQuotaRequest<ChargeQuotaRequest>);
    AddRoute(&Shard::ServeQuotaRequest<ReleaseQuotaRequest>);
    AddRoute(&Shard::ServeQuotaRequest<RenewQuotaTokenRequest>);
    AddRoute(&Shard::ReadState<ReadClockRequest>);
    AddRoute(&Shard::ReadState<ListRequest>);
    AddRoute(&Shard::ReadState<SampleNamesRequest>);
    AddRoute(&Shard::ReadState<CountReleasedVersionsRequest>);
    AddRoute(&Shard::ReadState<ListPinnedInputsRequest>);
    AddRoute(&Shard::ReadState<SkipOmittedStepsRequest>);
    AddRoute(&Shard::ReadState<IsNameLaggingRequest>);
    AddRoute(&Shard::ReadState<ListNameStatesRequest>);
    AddRoute(&Shard::ProposeRequest<RestoreNameRequest>);
    AddRoute(&Shard::ProposeRequest<RestoreNameBatchRequest>);
    AddRoute(&Shard::ProposeRequest<MarkRestoreRequest>);
    AddRoute(&Shard::ProposeRequest<RetireRequest>);
    AddRoute(&Shard::ProposeRequest<RetireMatchingRequest>);
    AddRoute(&Shard::ProposeRequest<OfferReplicasRequest>);
    AddRoute(&Shard::ProposeRequest<ReportBadReplicaRequest>);
    AddRoute(&Shard::ProposeRequest<PinInputRequest>);
    AddRoute(&Shard::ReadState<ListVersionsRequest>);
    AddRoute(&Shard::ProposeRequest<RestoreRunsRequest>);
    AddRoute(&Shard::ServeCutRequest<BeginCutRequest>);
    AddRoute(&Shard::ServeCutRequest<ConfirmCutRequest>);
    AddRoute(&Shard::ServeCutRequest<ReadCutRequest>);
    AddRoute(&Shard::ServeCutRequest<RenewCutRequest>);
    AddRoute(&Shard::RetireLostVersions);
    AddRoute(&Shard::ResolvePins);
    AddRoute(&Shard::CountMissingReplicas);
    AddRoute(&Shard::ServeRecipeRequest<AssessRecipeRequest>);
    AddRoute(&Shard::ServeRecipeRequest<ReportDependentsRequest>);
    AddRoute(&Shard::ServeRecipeRequest<RecipeStatusRequest>);
    AddRoute(&Shard::ServeRecipeRequest<ReportWorkerRequest>);
    AddRoute(&Shard::ServeRecipeRequest<RegenerateRequest>);
    AddRoute(&Shard::ServeRunRequest<GetRunRequest>);
    AddRoute(&Shard::ServeRunRequest<BeginRunRequest>);
    AddRoute(&Shard::ServeRunRequest<RollBackRequest>);
    AddRoute(&Shard::ServeRunRequest<FindCompleteStepRequest>);
    AddRoute(&Shard::ServeRunRequest<ReportStepsRequest>);
    AddRoute(&Shard::ServeRunRequest<SyncRunRecordRequest>);
    AddRoute(&Shard::ServeRunRequest<CountStepsRequest>);
    AddRoute(&Shard::ServeRunRequest<CountPublishersRequest>);
    AddRoute(&Shard::ServeRunRequest<ReadStepsRequest>);
    AddRoute(&Shard::ServeRunRequest<AwaitStepsRequest>);
    AddRoute(&Shard::ServeRunRequest<ReportStepCountRequest>);
    AddRoute(&Shard::ServeRunRequest<LeaseStepsRequest>);
    AddRoute(&Shard::ProposeRequest<ReportReaderRequest>);
    handlers_.Register<SampleNotice>([this](const SampleNotice& notice) {
      if (shards_.contains(notice.shard)) shards_.at(notice.shard)->OfferSample(notice);
    });
    handlers_.Register(this, &DirectoryServiceImpl::HandleFetchStreamTable);
    tasks_.Spawn(FollowClusterMap());
  }

 private:
  template <typename Reply, typename Parameter>
  using ShardMethod = Task<Result<Reply>> (Shard::*)(Parameter);

  template <typename Reply, typename Parameter>
  void AddRoute(ShardMethod<Reply, Parameter> method) {
    using Request = std::remove_cvref_t<Parameter>;
    handlers_.Register<Request>(
        [this, method](Request&& request) { return RouteRequest(method, std::move(request)); });
  }

  template <typename Reply, typename Parameter, typename Request>
  Task<Result<Reply>> RouteRequest(ShardMethod<Reply, Parameter> method, Request request) {
    if constexpr (requires { ValidateRequest(request); }) {
      ROSTRUM_CO_RETURN_IF_ERROR(ValidateRequest(request));
    }
    const auto entry = shards_.find(request.shard);
    if (entry == shards_.end()) co_return MakeNotLeaderError(request.shard);
    const std::shared_ptr<Shard> shard = entry->second;  // Keeps the shard open.
    auto handler = ((*shard).*method)(std::forward<Parameter>(request));
    co_return co_await handler;
  }

  Result<std::optional<StreamTable>> HandleFetchStreamTable(FetchStreamTableRequest request) {
    std::optional<StreamTable> newest;
    for (const auto& [id, shard] : shards_) {
      const Result<ClusterMap> map = shard->ReadLoggedMap(host_);
      ROSTRUM_RETURN_IF_ERROR(map);
      if (map->epoch > (newest ? newest->epoch : request.known_epoch)) {
        newest = StreamTable{map->epoch, map->streams, map->forgotten_deletion_epoch};
      }
    }
    return newest;
  }

  Task<> FollowClusterMap() {
    std::tuple<Epoch, Incarnation, decltype(ClusterSnapshot::suspects), bool,
               decltype(ClusterSnapshot::conditions)>
        handled_state;
    while (true) {
      const std::tuple current_state(view_.map().epoch, view_.local_incarnation(),
                                     view_.snapshot().suspects, view_.snapshot().is_overloaded,
                                     view_.snapshot().conditions);
      if (shards_.empty() || current_state != handled_state) UpdateShards();
      handled_state = current_state;
      co_await view_.WaitForChange();
    }
  }

  // A peer that missed the end of `init` can supply a map that is not ready, and a recovery can
  // start from one. The shards may have had versions since. A map that lists this process is newer
  // than any log that the node has lost.
  bool MayBootstrapShards() const {
    return !view_.map().is_ready && view_.local_incarnation() != Incarnation{} &&
           GetRecoveryGeneration(view_.map().epoch) == RecoveryGeneration{};
  }

  void UpdateShards() {
    const std::vector<RaftGroupId> stored_groups = host_.ListStoredGroups();
    for (const RaftGroupId id : stored_groups) {
      if (id != kControllerGroup) OpenShard(id);
    }
    const ClusterMap& map = view_.map();
    for (uint32_t index = 0; index < map.shards.size(); ++index) {
      const RaftGroupId id{index};
      const std::vector<NodeId>& voters = map.shards[index].voters;
      const bool is_placed_here = std::ranges::count(voters, view_.local_node()) > 0;
      if (!is_placed_here && !shards_.contains(id)) continue;

      raft::Group& group = OpenShard(id).group();
      group.SetPlacement(MakeRaftPlacement(view_.snapshot(), id, view_.local_node()));
      if (MayBootstrapShards() && voters.front() == view_.local_node()) group.Bootstrap();
      if (map.shards[index].bootstrap_state == BootstrapState::kBootstrapping &&
          voters.front() == view_.local_node()) {
        group.Rebootstrap(Encode(
            ShardLogEntry{.command = RebootstrapShardCommand{map.shards[index].generation}}));
      }
      const bool has_log = group.GetStatus().is_member || std::ranges::count(stored_groups, id) > 0;
      if (!is_placed_here && !has_log && shards_.at(id).use_count() == 1) shards_.erase(id);
    }
  }

  Shard& OpenShard(RaftGroupId id) {
    std::shared_ptr<Shard>& shard = shards_[id];
    if (!shard) {
      shard =
          std::make_shared<Shard>(id, rpc_, view_, host_, *subscription_service_, announce_leader_);
    }
    return *shard;
  }

  Rpc& rpc_;
  ClusterView& view_;
  raft::Host& host_;
  LeaderAnnouncer announce_leader_;
  std::unique_ptr<SubscriptionService> subscription_service_;
  std::map<RaftGroupId, std::shared_ptr<Shard>> shards_;
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace

std::unique_ptr<DirectoryService> DirectoryService::Create(Rpc& rpc, ClusterView& view,
                                                           raft::Host& host,
                                                           LeaderAnnouncer announce_leader) {
  return std::make_unique<DirectoryServiceImpl>(rpc, view, host, std::move(announce_leader));
}

}  // namespace rostrum
