#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "base/errors.h"
#include "cluster/leader_announcer.h"
#include "directory/shard_leader.h"
#include "directory/shard_opener.h"
#include "protocol/admission_messages.h"
#include "raft/host.h"

namespace rostrum {

Status MakeNotLeaderError(RaftGroupId shard);

// This node's member of one directory shard. It connects the ShardState to its Raft group, and
// serves validated requests while it leads. It must outlive the tasks that it returns.
class Shard : public raft::StateMachine {
 public:
  Shard(RaftGroupId id, Rpc& rpc, ClusterView& view, raft::Host& host,
        SubscriptionService& subscription_service, LeaderAnnouncer announce_leader);

  raft::Group& group() { return *group_; }
  // Returns the newest map in this member's log. It needs no leader: the controller has committed
  // every map that an entry contains.
  Result<ClusterMap> ReadLoggedMap(const raft::Host& host) const;

  // Appends `request` to the log, and returns the state's reply.
  template <typename Request>
  Task<Result<typename Request::Reply>> ProposeRequest(Request request) {
    const Status status = co_await AwaitWritableState(GetRequiredEpoch(request));
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    auto proposal = leader_->context().Propose(std::move(request));
    co_return co_await proposal;
  }

  // A linearizable read (I5).
  template <typename Request>
  Task<Result<typename Request::Reply>> ReadState(const Request& request) {
    Status status = co_await AwaitAppliedEpoch(GetRequiredEpoch(request));
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    status = co_await group_->AwaitReadBarrier();
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    if (!leader_) co_return MakeNotLeaderError(id_);  // A restore may have begun.
    Result<typename Request::Reply> reply = ShardReader(*state_).Read(request);
    if constexpr (requires { request.rollback; }) {
      if (request.rollback) {
        const RollbackHold hold = leader_->subscriptions().ExpectRollback(*request.rollback);
        reply->hold_id = hold.id;
        reply->admitted_put_count = hold.admitted_put_count;
        reply->released_put_count = hold.released_put_count;
        reply->read_time = leader_->context().GetLogTime();
      }
    }
    co_return reply;
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> ServeRecipeRequest(Request request) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitAppliedEpoch(GetRequiredEpoch(request)));
    const auto reply = leader_->RunDuringTerm(leader_->recipes().Serve(std::move(request)));
    co_await reply.Wait();
    co_return std::move(reply.GetValue());
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> ServeRunRequest(Request request) {
    const Status status = co_await AwaitWritableState(GetRequiredEpoch(request));
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    const auto reply = leader_->RunDuringTerm(leader_->runs().Serve(std::move(request)));
    co_await reply.Wait();
    co_return std::move(reply.GetValue());
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> ServeCutRequest(Request request) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitAppliedEpoch(GetRequiredEpoch(request)));
    const auto reply = leader_->RunDuringTerm(leader_->cuts().Serve(request));
    co_return co_await AwaitValue(reply);
  }

  void OfferSample(const SampleNotice& notice) {
    if (leader_) leader_->recipes().OfferSample(notice);
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> ServeQuotaRequest(Request request) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitAppliedEpoch(GetRequiredEpoch(request)));
    const auto reply = leader_->RunDuringTerm(leader_->quotas().Serve(std::move(request)));
    co_return co_await AwaitValue(reply);
  }

  Task<Result<CommitReply>> CommitVersion(CommitRequest request);
  Task<Result<VersionRecord>> LookUpVersion(const LookupRequest& request);
  Task<Result<LookupManyRequest::Reply>> LookUpVersions(LookupManyRequest request);
  Task<Result<ReadChecksumRequest::Reply>> ReadChecksum(ReadChecksumRequest request);
  Task<Result<EmptyReply>> AckVersions(AckRequest request);
  Task<Result<AckBatchRequest::Reply>> AckBatch(AckBatchRequest request);
  Task<Result<ResolvePinsRequest::Reply>> ResolvePins(ResolvePinsRequest request);
  Task<Result<CountMissingReplicasRequest::Reply>> CountMissingReplicas(
      CountMissingReplicasRequest request);
  Task<Result<RetireLostVersionsRequest::Reply>> RetireLostVersions(
      RetireLostVersionsRequest request);
  Task<Result<ShardStatus>> GetStatus(const ShardStatusRequest& request);
  Task<Result<EmptyReply>> AwaitEpoch(const AwaitEpochRequest& request);
  Task<Result<RunRecordList>> ListRunRecords(ListRunRecordsRequest request);

  Bytes Apply(ByteView command) override;
  std::unique_ptr<raft::SnapshotSource> BeginSnapshot() override;
  std::unique_ptr<raft::SnapshotSink> BeginRestore() override;
  void OnLeadershipStarted(raft::Term term) override;
  void OnLeadershipEnded() override;
  bool IsShutdownCommand(ByteView command) const override;

 private:
  static constexpr size_t kMaxWaitingLookupCount = 100'000;

  template <typename Request>
  static Epoch GetRequiredEpoch(const Request& request) {
    if constexpr (requires { request.epoch; }) return std::max(request.epoch, Epoch{1});
    return Epoch{1};
  }

  // On success, this node leads the shard until the caller's next suspension.
  Task<Status> AwaitAppliedEpoch(Epoch epoch);
  // Like AwaitAppliedEpoch, after waiting until no cut holds back the shard's changes.
  Task<Status> AwaitWritableState(Epoch epoch);
  Task<Status> AwaitHoldEnd(Epoch epoch);
  // Returns false if `request` must wait for a rollback. See PendingRollbacks.
  bool AdmitCommit(const CommitRequest& request);
  Task<Result<bool>> HasVersionOnlyOn(const ShardStatusRequest& request);
  void ScheduleHealthRefresh();
  Task<> RefreshHealth();
  // Returns when `name` gets a version, at `deadline`, or when the leadership ends.
  Task<> AwaitNextVersion(const std::string& name, TimePoint deadline);

  RaftGroupId id_;
  Rpc& rpc_;
  ClusterView& view_;
  SubscriptionService& subscription_service_;
  LeaderAnnouncer announce_leader_;
  // Shared with `checksummer_`, because a restore can replace it at any time.
  std::shared_ptr<ShardState> state_ = std::make_shared<ShardState>();
  StateChecksummer checksummer_{rpc_.loop()};
  CutPins cut_pins_{rpc_.loop()};
  uint64_t snapshot_count_ = 0;
  bool is_taking_snapshot_ = false;
  Epoch leadership_epoch_{};  // Of the node's map when it began to lead.
  Notifier map_applied_;
  Notifier run_record_applied_{rpc_.loop()};
  std::map<std::string, Notifier> version_notifiers_;  // By name, while a lookup waits.
  size_t waiting_lookup_count_ = 0;
  std::unique_ptr<raft::Group> group_;
  std::unique_ptr<ShardLeader> leader_;  // Null unless this node leads the shard.
  TaskGroup refresh_task_;
};

}  // namespace rostrum
