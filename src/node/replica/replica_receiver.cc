#include "node/replica/replica_receiver.h"

#include <algorithm>
#include <numeric>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "cluster/peer_probe_messages.h"
#include "node/replica/put_purpose.h"
#include "protocol/arrival_messages.h"
#include "store/copy_completion.h"

namespace rostrum {
namespace {

// The next burst needs the link again, so it counts as busy for a multiple of its deliveries' time.
constexpr int kBusyTimeFactor = 8;
constexpr Duration kMaxBusyTime = std::chrono::seconds(10);

}  // namespace

// A copy that a remote coordinator has reserved.
struct ReplicaReceiver::Lease {
  Lease(EventLoop& loop, std::shared_ptr<Copy> copy) : copy(std::move(copy)), changed(loop) {}

  bool IsLarge() const { return copy->GetDescriptor().size >= session::kMinArrivalBytes; }

  std::shared_ptr<Copy> copy;
  NodeId coordinator{};
  Incarnation coordinator_incarnation{};
  TimePoint expiry_time = kNoDeadline;
  bool is_for_consumer = false;
  std::vector<NodeId> sources;
  std::optional<uint32_t> chunk_limit;
  std::optional<Duration> trial_time;
  uint64_t activity_count = 0;
  Status failure;  // Not reported to the coordinator yet.
  Notifier changed;
  TaskGroup filling;
};

ReplicaReceiver::ReplicaReceiver(Rpc& rpc, ClusterView& view, Store& store, BulkTransfer& transfer,
                                 ReplicaClaims& claims, ReplicaVerifier& verifier,
                                 ReplicaRelocator& relocator, ReplicaRebalancer& rebalancer,
                                 TransferCounters& inline_counters)
    : loop_(rpc.loop()),
      rpc_(rpc),
      view_(view),
      store_(store),
      transfer_(transfer),
      claims_(claims),
      verifier_(verifier),
      relocator_(relocator),
      rebalancer_(rebalancer),
      inline_counters_(inline_counters),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &ReplicaReceiver::HandleStoreReplica);
  handlers_.Register(this, &ReplicaReceiver::HandlePutEnded);
  handlers_.Register(this, &ReplicaReceiver::HandleReleasePutCopy);
}

ReplicaReceiver::~ReplicaReceiver() = default;

Task<Result<ReplicaClaim>> ReplicaReceiver::ClaimCopy(std::shared_ptr<Copy> copy,
                                                      Durability durability) {
  claims_.SetPutActive(copy->GetDescriptor().id, true);
  std::shared_ptr<void> reservation;
  if (durability == Durability::kDisk && copy->PinMemory() && !store_.IsOnDisk(*copy))
    reservation = co_await relocator_.ProvideDiskSpace(copy->GetDescriptor());
  co_return co_await verifier_.ClaimCopy(std::move(copy), durability);
}

Task<Result<std::shared_ptr<Copy>>> ReplicaReceiver::CreateCopy(ObjectDescriptor object,
                                                                Bytes inline_data,
                                                                CopyOptions options) {
  // The coordinator has other candidates, so a full node declines without waiting.
  const TimePoint now = loop_.GetTime();
  auto creation = object.IsInline()
                      ? store_.CreateInlineCopy(object, std::move(inline_data), options, now)
                      : store_.CreateCopy(object, options, now);
  Result<std::shared_ptr<Copy>> copy = co_await creation;
  const bool is_delivery = options.purpose == CopyPurpose::kDelivery;
  if (copy.ok() && is_delivery) last_delivery_ = object.id;
  if (copy.code() == ErrorCode::kBackpressure) {
    relocator_.HandleRefusedPut(object, options);
    if (store_.HasCapacityFor(object, options)) co_return copy;
    if (!is_delivery) {
      rebalancer_.HandleRefusedPut(object.name);
    } else if (store_.FindCopy(last_delivery_) == nullptr) {
      // A lagging consumer's versions would move away for the next ones, and then have to return.
      rebalancer_.StartPass();
    }
  }
  co_return copy;
}

void ReplicaReceiver::EndPut(const PutEndedNotice& notice) {
  claims_.SetPutActive(notice.object, false);
  HeldReplica* replica = claims_.Find(notice.object);
  if (replica == nullptr) {
    // After a drop that overtook the notice, any copy in the store is another one.
    if (!notice.committed_replica) store_.RemoveCopy(notice.object);
    return;
  }
  replica->flush_role = notice.flush_role;
  if (replica->claim.id == notice.committed_replica) claims_.MarkListed(*replica, notice.version);
  verifier_.ResolveClaim(*replica);
}

std::vector<std::shared_ptr<Copy>> ReplicaReceiver::ListArrivingCopies() const {
  std::vector<std::shared_ptr<Copy>> copies;
  for (const auto& [object, lease] : leases_) {
    if (lease->IsLarge()) copies.push_back(lease->copy);
  }
  return copies;
}

Task<Result<StoreReplicaReply>> ReplicaReceiver::HandleStoreReplica(StoreReplicaRequest request) {
  const ObjectId object = request.object.id;
  const Duration failure_timeout = view_.settings().failure_timeout;
  std::shared_ptr<Lease> lease;
  if (const auto entry = leases_.find(object); entry != leases_.end()) {
    lease = entry->second;
  } else if (request.is_renewal) {
    co_return Status(ErrorCode::kNotFound, "the lease of the copy has ended");
  } else if (request.avoids_busy_link && (HasDelivery() || !loop_.HasPassed(busy_end_time_))) {
    co_return StoreReplicaReply{.is_busy = true};
  } else {
    Result<std::shared_ptr<Lease>> new_lease = co_await CreateLease(request);
    ROSTRUM_CO_RETURN_IF_ERROR(new_lease);
    lease = std::move(*new_lease);
  }
  lease->coordinator = request.coordinator;
  lease->coordinator_incarnation = request.coordinator_incarnation;
  // The coordinator does not renew the lease while it commits, which can take an election.
  lease->expiry_time = loop_.MakeDeadline(4 * failure_timeout);

  const bool has_new_fetch =
      !lease->copy->GetChecksum() &&
      (lease->sources != request.sources || lease->chunk_limit != request.chunk_limit);
  if ((has_new_fetch || lease->filling.GetTaskCount() == 0) && lease->failure.ok() &&
      !FindClaim(object, request.durability)) {
    lease->filling.CancelAll();
    lease->sources = std::move(request.sources);
    lease->chunk_limit = request.chunk_limit;
    lease->filling.Spawn(FillAndClaim(*lease, request.durability));
  }
  if (lease->filling.GetTaskCount() > 0 && request.wait_time > Duration::zero()) {
    co_await lease->changed.Wait(loop_.MakeDeadline(std::min(request.wait_time, failure_timeout)));
  }
  if (!lease->failure.ok()) co_return std::exchange(lease->failure, Status());
  co_return StoreReplicaReply{.progress = GetProgress(*lease),
                              .claim = FindClaim(object, request.durability),
                              .checksum = lease->copy->GetChecksum().value_or(0),
                              .load = store_.GetLoad()};
}

void ReplicaReceiver::HandlePutEnded(const PutEndedNotice& notice) {
  const auto entry = leases_.find(notice.object);
  if (entry != leases_.end())
    EndLease(notice, notice.version != 0 && entry->second->is_for_consumer);
}

Result<EmptyReply> ReplicaReceiver::HandleReleasePutCopy(ReleasePutCopyRequest request) {
  EndLease({.object = request.object}, /*keeps_chunks=*/true);
  return EmptyReply();
}

void ReplicaReceiver::EndLease(const PutEndedNotice& notice, bool keeps_chunks) {
  const auto entry = leases_.find(notice.object);
  if (entry == leases_.end()) return;
  const std::shared_ptr<Lease> lease = std::move(entry->second);
  leases_.erase(entry);
  lease->filling.CancelAll();
  lease->changed.NotifyAll();
  if (keeps_chunks && claims_.Find(notice.object) == nullptr && !lease->copy->GetChecksum() &&
      lease->copy->PinMemory()) {
    return store_.DemoteCopy(*lease->copy);
  }
  EndPut(notice);
  // The notice may confirm the copy of an earlier lease, which a delayed request has replaced.
  if (claims_.Find(notice.object) == nullptr && store_.FindCopy(notice.object) == lease->copy) {
    store_.RemoveCopy(notice.object);
  }
}

Task<Result<std::shared_ptr<ReplicaReceiver::Lease>>> ReplicaReceiver::CreateLease(
    StoreReplicaRequest& request) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateDescriptor(request.object));
  ROSTRUM_CO_RETURN_IF_ERROR(claims_.CheckAcceptsReplicas());
  CopyOptions options = GetCopyOptions(request.admission);
  if (request.is_for_consumer) options.purpose = CopyPurpose::kDelivery;
  inline_counters_.received_bytes += request.inline_data.size();
  const Result<std::shared_ptr<Copy>> copy =
      co_await CreateCopy(std::move(request.object), std::move(request.inline_data), options);
  ROSTRUM_CO_RETURN_IF_ERROR(copy);
  auto lease = std::make_shared<Lease>(loop_, *copy);
  lease->is_for_consumer = request.is_for_consumer;
  leases_.emplace((*copy)->GetDescriptor().id, lease);
  if (!request.is_for_consumer && !(*copy)->GetDescriptor().IsInline()) {
    domain_balance_.RecordSharedObject(request.coordinator, (*copy)->GetDescriptor().size);
  }
  if (lease->IsLarge()) arrival_notifier_.NotifyAll();
  if (expiry_.GetTaskCount() == 0) expiry_.Spawn(ExpireLeases());
  co_return lease;
}

Task<> ReplicaReceiver::FillAndClaim(Lease& lease, Durability durability) {
  if (!lease.copy->GetChecksum()) {
    auto filling = lease.sources.empty() ? AwaitCompletion(loop_, lease.copy, kNoDeadline)
                                         : FetchChunks(lease);
    lease.failure = co_await filling;
  }
  if (lease.failure.ok() && !lease.copy->GetChecksum()) {
    SendProgress(lease);
    co_await std::suspend_always();  // Until a request changes the chunk limit.
  }
  if (lease.failure.ok()) {
    const Result<ReplicaClaim> claim = co_await ClaimCopy(lease.copy, durability);
    lease.failure = claim.status();
  }
  lease.changed.NotifyAll();
}

Task<Status> ReplicaReceiver::FetchChunks(Lease& lease) {
  if (lease.chunk_limit == 0) co_return Status();
  FetchOptions options{.sources = lease.sources, .on_activity = [&] { ++lease.activity_count; }};
  if (lease.chunk_limit && lease.chunk_limit < lease.copy->GetDescriptor().GetChunkCount()) {
    options.chunk_indexes.resize(*lease.chunk_limit);
    std::iota(options.chunk_indexes.begin(), options.chunk_indexes.end(), 0);
  }
  const auto entry = fetching_leases_.insert(fetching_leases_.end(), &lease);
  const ScopeExit erase_entry([&] { fetching_leases_.erase(entry); });
  SendProgress(lease);  // It opens the connection before the chunks fill the link.
  if (reporting_.GetTaskCount() == 0) reporting_.Spawn(ReportProgress());
  const TimePoint start_time = loop_.GetTime();
  while (true) {
    const Status status = co_await transfer_.Fetch(lease.copy, options);
    if (status.ok() && lease.chunk_limit) lease.trial_time = loop_.GetTime() - start_time;
    // A connection can time out in the congestion of this node's own link. No other node could
    // replace this copy as the delivery, and the coordinator hedges it if it stays behind.
    if (status.code() != ErrorCode::kUnavailable || !lease.is_for_consumer) co_return status;
    co_await Sleep(loop_, view_.settings().GetSuspicionTimeout() / 8);
  }
}

ReplicaProgress ReplicaReceiver::GetProgress(const Lease& lease) const {
  return {.received_bytes = lease.copy->GetReadyBytes(),
          .link_bytes = transfer_.GetCounters().received_bytes,
          .transfer_count = static_cast<uint32_t>(fetching_leases_.size()),
          .trial_time = lease.trial_time,
          .activity_count = lease.activity_count};
}

void ReplicaReceiver::SendProgress(const Lease& lease) {
  rpc_.Send(lease.coordinator, ReplicaProgressNotice{lease.copy->GetDescriptor().id,
                                                     view_.local_node(), GetProgress(lease)});
}

bool ReplicaReceiver::HasDelivery() const {
  return std::ranges::any_of(fetching_leases_, &Lease::is_for_consumer);
}

// The interval is half of the PeerProber's shortest timeout, so that a full inbound link, which
// delays the probes, causes no suspicion.
Task<> ReplicaReceiver::ReportProgress() {
  constexpr size_t kMaxNoticesPerInterval = 20;
  const Duration interval = view_.settings().GetSuspicionTimeout() / 20;
  while (!fetching_leases_.empty()) {
    const auto interval_count =
        static_cast<int64_t>(DivideRoundingUp(fetching_leases_.size(), kMaxNoticesPerInterval));
    co_await Sleep(loop_, interval_count * interval);
    for (const Lease* lease : fetching_leases_) SendProgress(*lease);
    if (HasDelivery()) {
      const TimePoint now = loop_.GetTime();
      busy_end_time_ =
          std::min(std::max(busy_end_time_, now) + kBusyTimeFactor * interval_count * interval,
                   now + kMaxBusyTime);
    }
    if (!fetching_leases_.empty()) rpc_.Send(view_.local_node(), InboundTransferNotice{});
  }
}

std::optional<ReplicaClaim> ReplicaReceiver::FindClaim(ObjectId object, Durability durability) {
  const HeldReplica* replica = claims_.Find(object);
  const bool is_sufficient =
      replica != nullptr && claims_.IsCurrent(*replica) && replica->claim.durability >= durability;
  return is_sufficient ? std::optional(replica->claim) : std::nullopt;
}

bool ReplicaReceiver::HasExpired(const Lease& lease) const {
  // This node's map can be older than the coordinator's incarnation.
  const NodeEntry* coordinator = view_.map().FindNode(lease.coordinator);
  return loop_.HasPassed(lease.expiry_time) ||
         (coordinator != nullptr && coordinator->incarnation >= lease.coordinator_incarnation &&
          !view_.map().IsLive(lease.coordinator, lease.coordinator_incarnation));
}

Task<> ReplicaReceiver::ExpireLeases() {
  while (!leases_.empty()) {
    co_await view_.WaitForChange(loop_.MakeDeadline(view_.settings().failure_timeout / 4));
    std::vector<ObjectId> expired_objects;
    for (const auto& [object, lease] : leases_) {
      if (HasExpired(*lease)) expired_objects.push_back(object);
    }
    for (const ObjectId object : expired_objects) HandlePutEnded({.object = object});
  }
}

}  // namespace rostrum
