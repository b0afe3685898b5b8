#include "node/replica/replica_holder.h"

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "node/replica/capacity_accountant.h"
#include "node/replica/flushed_copies.h"
#include "node/replica/inline_batch_reader.h"
#include "node/replica/replica_dropper.h"
#include "node/replica/replica_flusher.h"
#include "node/replica/replica_overflow.h"
#include "node/replica/replica_receiver.h"
#include "node/replica/replica_scrubber.h"
#include "protocol/archive_worker_messages.h"
#include "protocol/read_ahead_messages.h"
#include "protocol/repair_messages.h"
#include "store/disk_monitor.h"

namespace rostrum {
namespace {

class ReplicaService final : public ReplicaHolder {
 public:
  ReplicaService(Rpc& rpc, ClusterView& view, LeaderClient& leaders, Store& store,
                 BulkTransfer& transfer, ObjectFetcher& fetcher, TransferCounters& inline_counters)
      : loop_(rpc.loop()),
        view_(view),
        store_(store),
        fetcher_(fetcher),
        inline_counters_(inline_counters),
        claims_(view, store),
        offerer_(loop_, view, leaders, store, claims_),
        verifier_(loop_, view, leaders, store, claims_, offerer_, quarantine_),
        overflow_(rpc, view, leaders, store, claims_),
        relocator_(loop_, view, store, claims_, overflow_),
        rebalancer_(loop_, view, store, claims_, overflow_),
        accountant_(rpc, view, leaders, store, claims_),
        receiver_(rpc, view, store, transfer, claims_, verifier_, relocator_, rebalancer_,
                  inline_counters),
        flusher_(rpc, view, store, claims_),
        dropper_(rpc, view, store, claims_, offerer_),
        batch_reader_(rpc, view, store, inline_counters,
                      std::bind_front(&ReplicaService::HandleReadInline, this)),
        flushed_copies_(rpc, view, store, claims_),
        handlers_(rpc.dispatcher()) {
    handlers_.Register(this, &ReplicaService::HandleReplicateBatch);
    handlers_.Register(this, &ReplicaService::HandleReplicateVersion);
    handlers_.Register(this, &ReplicaService::HandleGetRepairProgress);
    handlers_.Register(this, &ReplicaService::HandleCancelRepair);
    handlers_.Register(this, &ReplicaService::HandleReadInline);
    handlers_.Register(this, &ReplicaService::HandleLoadCopy);
    handlers_.Register(this, &ReplicaService::HandleCopyRead);
    handlers_.Register(this, &ReplicaService::HandleProbeCopies);
    handlers_.Register<GetSentBytesRequest>([&transfer](const GetSentBytesRequest& /*request*/) {
      return Result<uint64_t>(transfer.GetCounters().sent_bytes);
    });
    handlers_.Register<IsLinkBusyRequest>([&transfer](const IsLinkBusyRequest& /*request*/) {
      return Result<bool>(transfer.HasActiveForeground());
    });
    handlers_.Register<VerifyCopyNotice>(
        [this](const VerifyCopyNotice& notice) { verifier_.VerifyCopy(notice.object); });
  }

  Task<Result<ReplicaClaim>> ClaimCopy(std::shared_ptr<Copy> copy, Durability durability) override {
    return receiver_.ClaimCopy(std::move(copy), durability);
  }

  Task<Result<std::shared_ptr<Copy>>> CreateCopy(ObjectDescriptor object, Bytes inline_data,
                                                 CopyOptions options) override {
    return receiver_.CreateCopy(std::move(object), std::move(inline_data), options);
  }

  void EndPut(const PutEndedNotice& notice) override { receiver_.EndPut(notice); }

  std::vector<std::shared_ptr<Copy>> ListArrivingCopies() const override {
    return receiver_.ListArrivingCopies();
  }

  Notifier& GetArrivalNotifier() override { return receiver_.arrival_notifier(); }

  DomainBalance& GetDomainBalance() override { return receiver_.domain_balance(); }

  Task<> VerifyCopy(ObjectId object) override {
    std::ignore = co_await AwaitValue(verifier_.VerifyCopy(object));
  }

  std::string DescribeReadErrors() const override {
    const std::string errors = quarantine_.DescribeErrors();
    return errors.empty() ? store_.DescribeUnreadableFiles() : errors;
  }

  bool HasUnreportedCopies() const override {
    return verifier_.MayFindFurtherCopies() || verifier_.HasUndecidedCopies() ||
           scrubber_.HasUncheckedFault() || dropper_.HasDeferredOffers();
  }

  bool HasUnscannedFiles() const override { return !verifier_.HasScannedAllFiles(); }

  size_t CountUnknownCopies() const override { return offerer_.CountUnknownCopies(); }

  void StopClaiming() override { claims_.StopClaiming(); }

  Task<Status> SyncAllReplicas() override {
    const Status status = co_await FlushAndVerifyReplicas();
    co_await flusher_.AwaitPartners();
    co_return status;
  }

 private:
  using CopyResult = Result<std::shared_ptr<Copy>>;

  Task<Status> FlushAndVerifyReplicas() {
    const TimePoint start_time = loop_.GetTime();
    ROSTRUM_CO_RETURN_IF_ERROR(co_await flusher_.FlushReplicas());
    co_await scrubber_.VerifyFlush(start_time);
    if (const Status failure = store_.GetDiskMonitor().failure(); !failure.ok()) {
      const bool has_readable_replica = co_await HasReadableReplica();
      co_return has_readable_replica ? failure : Status();
    }
    // Unlike the verification, a flush may exceed the disk limit to rewrite a damaged block.
    if (quarantine_.MayHaveReadableReplica()) co_return co_await flusher_.FlushReplicas();
    co_return Status();
  }

  Task<bool> HasReadableReplica() {
    const std::vector<ObjectId> objects = co_await claims_.ListObjects(loop_);
    co_return std::ranges::any_of(objects, [this](ObjectId object) {
      const HeldReplica* replica = claims_.Find(object);
      return replica != nullptr && replica->claim.condition != CopyCondition::kUnreadable;
    });
  }

  Task<Result<LoadReport>> HandleReplicateVersion(ReplicateVersionRequest request) {
    const std::vector<ReplicaId>& holders = request.record.replicas;
    ReplicateBatchRequest batch{holders.empty() ? view_.local_node() : holders.front().node};
    batch.requests.push_back(std::move(request));
    auto replication = ReplicateVersions(std::move(batch), InlineBatchReader::Contents(1));
    const std::vector<Status> statuses = co_await replication;
    ROSTRUM_CO_RETURN_IF_ERROR(statuses.front());
    co_return store_.GetLoad();
  }

  Task<Result<std::vector<Status>>> HandleReplicateBatch(ReplicateBatchRequest batch) {
    // A node that is still scanning its disk may find the copies there.
    if (store_.GetDiskMonitor().failure().ok())
      ROSTRUM_CO_RETURN_IF_ERROR(co_await verifier_.AwaitRecovery());
    Result<InlineBatchReader::Contents> contents = co_await batch_reader_.ReadFromSource(batch);
    ROSTRUM_CO_RETURN_IF_ERROR(contents);
    if (contents->empty()) co_return std::vector<Status>();
    co_return co_await ReplicateVersions(std::move(batch), std::move(*contents));
  }

  // The copy of a flushed replica is synced too. In a drain that precedes the offer, which drops
  // the other replica. A repair restores the protection first. The sender of a move decides by
  // itself.
  Task<std::vector<Status>> ReplicateVersions(ReplicateBatchRequest batch,
                                              InlineBatchReader::Contents contents) {
    std::vector<ObjectId> drained_objects;
    std::vector<ObjectId> repaired_objects;
    for (const ReplicateVersionRequest& request : batch.requests) {
      if (request.replaces || request.durability == Durability::kDisk) continue;
      (request.time_until_overdue ? repaired_objects : drained_objects)
          .push_back(request.record.object.id);
    }
    const std::vector<ObjectId> flushed_objects =
        co_await flushed_copies_.ListObjectsToSync(batch.source, std::move(drained_objects));
    std::vector<Task<Status>> replications;
    replications.reserve(batch.requests.size());
    for (size_t index = 0; index < batch.requests.size(); ++index) {
      ReplicateVersionRequest& request = batch.requests[index];
      if (std::ranges::binary_search(flushed_objects, request.record.object.id))
        request.durability = Durability::kDisk;
      replications.push_back(ReplicateVersion(request, std::move(contents[index])));
    }
    auto all_replications = RunAll(loop_, std::move(replications));
    std::vector<Status> statuses = co_await all_replications;
    std::erase_if(repaired_objects, [this](ObjectId object) { return !claims_.Find(object); });
    syncs_.Spawn(SyncFlushedCopies(batch.source, std::move(repaired_objects)));
    co_return statuses;
  }

  Task<> SyncFlushedCopies(NodeId source, std::vector<ObjectId> objects) {
    objects = co_await flushed_copies_.ListObjectsToSync(source, std::move(objects));
    std::vector<Task<Result<ReplicaClaim>>> syncs;
    for (const ObjectId object : objects) {
      const HeldReplica* replica = claims_.Find(object);
      if (replica != nullptr && claims_.IsCurrent(*replica))
        syncs.push_back(verifier_.ClaimCopy(replica->copy, Durability::kDisk));
    }
    co_await RunAll(loop_, std::move(syncs));
  }

  Task<Status> ReplicateVersion(const ReplicateVersionRequest& request,
                                std::optional<Bytes> inline_data) {
    ROSTRUM_CO_RETURN_IF_ERROR(ValidateDescriptor(request.record.object));
    // The shard can learn of this node's incarnation first. After a refusal it would not ask again
    // before puts have arrived.
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout());
    while (!claims_.CanClaim() && !loop_.HasPassed(deadline))
      co_await view_.WaitForChange(deadline);
    if (!claims_.CanClaim()) co_return claims_.CheckAcceptsReplicas();
    // With a failed disk, a node takes only a missing replica that may stay in RAM.
    if (!request.time_until_overdue || request.replaces ||
        request.durability == Durability::kDisk) {
      ROSTRUM_CO_RETURN_IF_ERROR(store_.GetDiskMonitor().failure());
    }
    ROSTRUM_CO_RETURN_IF_ERROR(co_await verifier_.AwaitRecovery());
    const ReplicaRelocator::Attempt attempt = [&] {
      return CopyAndOfferVersion(request, inline_data);
    };
    const CopyOptions options = accountant_.GetCopyOptions(request);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await relocator_.RunRepair(request, options, attempt));
    accountant_.RecordReplica(request);
    co_return Status();
  }

  CopyPurpose GetPurpose(const ReplicateVersionRequest& request) const {
    return accountant_.GetCopyOptions(request).purpose;
  }

  Task<Status> CopyAndOfferVersion(const ReplicateVersionRequest& request,
                                   const std::optional<Bytes>& inline_data) {
    const ObjectId object = request.record.object.id;
    if (claims_.Find(object) == nullptr) {
      ROSTRUM_CO_RETURN_IF_ERROR(claims_.CheckAcceptsReplicas());
      co_await VerifyCopy(object);  // The scrub does not cover cache copies.
    }
    // The reference keeps the file until the shard has decided on the replacement.
    const CopyResult quarantined_copy = DetachQuarantinedCopy(object);
    ROSTRUM_CO_RETURN_IF_ERROR(quarantined_copy);
    const CopyResult copy = co_await FetchUnlessCancelled(request, inline_data);
    if (copy.code() == ErrorCode::kCancelled) cleanups_.Spawn(RemoveUnclaimedCopy(object));
    ROSTRUM_CO_RETURN_IF_ERROR(copy);
    ROSTRUM_CO_RETURN_IF_ERROR(store_.RetainCopy(**copy, GetPurpose(request)));

    const Result<ReplicaClaim> claim = co_await verifier_.ClaimCopy(*copy, request.durability);
    const HeldReplica* replica = claims_.Find(object);
    if (!claim.ok()) {
      if (replica != nullptr) verifier_.ResolveClaim(*replica);
      co_return claim.status();
    }
    const bool is_listed = co_await AwaitValue(offerer_.Offer(*replica, request.replaces));
    if (is_listed) co_return Status();
    co_return MakeError(ErrorCode::kNotFound, "the shard did not accept version {} of {:?}",
                        request.record.version, request.record.object.name);
  }

  // The store has one copy of an object, so an unreadable one has to leave it while this node
  // fetches the replacement. Its claim keeps it. Returns null if the node has no such copy.
  CopyResult DetachQuarantinedCopy(ObjectId object) {
    const HeldReplica* replica = claims_.Find(object);
    if (replica == nullptr || replica->claim.condition == CopyCondition::kIntact) {
      return std::shared_ptr<Copy>();
    }
    // The renewal of an earlier incarnation's claim may find the copy readable again.
    if (replica->claim.condition != CopyCondition::kUnreadable || replica->version == 0 ||
        !claims_.IsCurrent(*replica)) {
      return Status(ErrorCode::kUnavailable, "the node's copy is on a failing disk");
    }
    if (store_.FindCopy(object) == replica->copy) store_.RemoveCopy(object);
    return replica->copy;
  }

  // A reader that has joined the fetch of a cancelled repair completes a copy that nothing claims.
  Task<> RemoveUnclaimedCopy(ObjectId object) {
    const std::weak_ptr<Copy> fetched_copy = store_.FindCopy(object);
    while (fetcher_.IsFetching(object) || fetch_results_.contains(object)) {
      co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
    }
    const std::shared_ptr<Copy> copy = store_.FindCopy(object);
    const HeldReplica* replica = claims_.Find(object);
    if (copy == fetched_copy.lock() && (replica == nullptr || replica->copy != copy)) {
      store_.RemoveCopy(object);
    }
  }

  Task<CopyResult> FetchUnlessCancelled(const ReplicateVersionRequest& request,
                                        const std::optional<Bytes>& inline_data) {
    const TimePoint overdue_time =
        request.time_until_overdue ? loop_.MakeDeadline(*request.time_until_overdue) : kNoDeadline;
    const auto entry = fetch_results_.emplace(request.record.object.id, Future<CopyResult>(loop_));
    const ScopeExit remove_entry([&] { fetch_results_.erase(entry); });
    TaskGroup fetch;
    fetch.Spawn(ResolveFuture(fetcher_.Fetch(request.record, GetPurpose(request), loop_.GetTime(),
                                             overdue_time, inline_data),
                              entry->second));
    co_return co_await AwaitValue(entry->second);
  }

  Result<uint64_t> HandleGetRepairProgress(const GetRepairProgressRequest& request) {
    const std::shared_ptr<Copy> copy = store_.FindCopy(request.object);
    return copy ? copy->GetReadyBytes() : 0;
  }

  void HandleCancelRepair(const CancelRepairNotice& notice) {
    for (auto [entry, end] = fetch_results_.equal_range(notice.object); entry != end; ++entry) {
      entry->second.SetValue(Status(ErrorCode::kCancelled, "the shard chose another target"));
    }
  }

  Task<Result<Bytes>> HandleReadInline(ReadInlineRequest request) {
    const std::shared_ptr<Copy> copy = FindCompleteCopy(request.object);
    if (!copy || !copy->GetDescriptor().IsInline()) {
      co_return Status(ErrorCode::kNotFound, "the node has no complete inline copy of the object");
    }
    if (request.read_class > ReadClass::kRepair) {
      co_return MakeError(ErrorCode::kInvalidArgument, "read_class {} is unknown",
                          ToInteger(request.read_class));
    }
    if (request.is_hedge && !copy->PinMemory() && store_.HasQueuedInlineReads(request.read_class))
      co_return Status(ErrorCode::kBackpressure, "the node's disk has a queue of reads");
    Result<Bytes> data = co_await store_.ReadInlineCopy(copy, request.read_class);
    if (data.ok()) inline_counters_.sent_bytes += data->size();
    co_return data;
  }

  Task<Result<bool>> HandleLoadCopy(LoadCopyRequest request) {
    const std::shared_ptr<Copy> copy = FindCompleteCopy(request.object);
    if (!copy)
      co_return Status(ErrorCode::kNotFound, "the node has no complete copy of the object");
    if (copy->PinMemory()) co_return false;
    ROSTRUM_CO_RETURN_IF_ERROR(
        co_await store_.LoadCopy(copy, CopyPurpose::kPrefetch, loop_.GetTime()));
    co_return true;
  }

  void HandleCopyRead(const CopyReadNotice& notice) {
    if (const auto copy = FindCompleteCopy(notice.object)) store_.MarkRead(*copy);
  }

  Result<std::vector<ObjectId>> HandleProbeCopies(ProbeCopiesRequest request) {
    const bool is_strict = request.includes_unreadable_copies;
    if (request.includes_stalled_copies && !verifier_.has_recovered())
      return std::move(request.objects);
    if (is_strict ? verifier_.HasScannedAllFiles() : !verifier_.MayFindFurtherCopies()) {
      std::erase_if(request.objects, [&](ObjectId object) {
        const bool has_copy = claims_.Find(object) != nullptr || FindCompleteCopy(object);
        if (request.includes_stalled_copies && quarantine_.HasOnlyTimedOut(object))
          return !has_copy;
        return !has_copy || (!is_strict && quarantine_.IsPresumedLost(object));
      });
    }
    return std::move(request.objects);
  }

  std::shared_ptr<Copy> FindCompleteCopy(ObjectId object) const {
    std::shared_ptr<Copy> copy = store_.FindCopy(object);
    return copy && copy->GetChecksum() ? std::move(copy) : nullptr;
  }

  EventLoop& loop_;
  ClusterView& view_;
  Store& store_;
  ObjectFetcher& fetcher_;
  TransferCounters& inline_counters_;
  std::multimap<ObjectId, Future<CopyResult>> fetch_results_;  // One per running request.
  ReplicaClaims claims_;
  ReplicaOfferer offerer_;
  ReplicaQuarantine quarantine_{loop_, view_, claims_, offerer_};
  ReplicaVerifier verifier_;
  ReplicaScrubber scrubber_{loop_, store_, claims_, verifier_, quarantine_};
  ReplicaOverflow overflow_;
  ReplicaRelocator relocator_;
  ReplicaRebalancer rebalancer_;
  CapacityAccountant accountant_;
  ReplicaReceiver receiver_;
  ReplicaFlusher flusher_;
  ReplicaDropper dropper_;
  InlineBatchReader batch_reader_;
  FlushedCopyLister flushed_copies_;
  TaskGroup syncs_;
  TaskGroup cleanups_;
  RpcHandlers handlers_;
};

}  // namespace

std::unique_ptr<ReplicaHolder> ReplicaHolder::Create(Rpc& rpc, ClusterView& view,
                                                     LeaderClient& leaders, Store& store,
                                                     BulkTransfer& transfer, ObjectFetcher& fetcher,
                                                     TransferCounters& inline_counters) {
  return std::make_unique<ReplicaService>(rpc, view, leaders, store, transfer, fetcher,
                                          inline_counters);
}

}  // namespace rostrum
