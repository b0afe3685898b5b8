#include "node/replica/replica_verifier.h"

#include <algorithm>
#include <bit>

#include "base/errors.h"
#include "base/for_each_index.h"
#include "base/log.h"

namespace rostrum {

ReplicaVerifier::ReplicaVerifier(EventLoop& loop, ClusterView& view, LeaderClient& leaders,
                                 Store& store, ReplicaClaims& claims, ReplicaOfferer& offerer)
    : loop_(loop),
      view_(view),
      leaders_(leaders),
      store_(store),
      claims_(claims),
      offerer_(offerer) {
  store_.SetReadErrorHandler([this](ObjectId object) { VerifyCopy(object); });
  tasks_.Spawn(WatchIncarnation());
  tasks_.Spawn(RecoverCopies());
  tasks_.Spawn(ScrubReplicas());
}

ReplicaVerifier::~ReplicaVerifier() { store_.SetReadErrorHandler(nullptr); }

Future<Status> ReplicaVerifier::VerifyCopy(ObjectId object) {
  const auto [entry, is_new] = verifications_.try_emplace(object, loop_);
  Future<Status> result = entry->second;
  if (is_new) tasks_.Spawn(RunVerification(object));
  return result;
}

Task<> ReplicaVerifier::RunVerification(ObjectId object) {
  constexpr int kMaxAttemptCount = 3;
  Status status(ErrorCode::kNotFound, "the node has no complete copy");
  const std::shared_ptr<Copy> copy = store_.FindCopy(object);
  if (copy && copy->GetChecksum()) {
    status = co_await store_.VerifyCopy(copy);
    // Unlike wrong bytes, a failed read can be transient.
    for (int i = 1; i < kMaxAttemptCount && status.code() == ErrorCode::kIoError; ++i) {
      co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
      status = co_await store_.VerifyCopy(copy);
    }
    if (!status.ok() && status.code() != ErrorCode::kUnavailable &&
        store_.FindCopy(object) == copy) {
      DeleteBadCopy(copy->GetDescriptor(), status);
    }
  }
  verifications_.extract(object).mapped().SetValue(status);
}

void ReplicaVerifier::DeleteBadCopy(const ObjectDescriptor& object, const Status& error) {
  // A failed disk can have a million copies.
  if (std::has_single_bit(++bad_copy_count_)) {
    Log(LogLevel::kError, "deleting a bad copy of {:?} ({} so far): {}", object.name,
        bad_copy_count_, error.message());
  }
  if (const HeldReplica* replica = claims_.Find(object.id);
      replica != nullptr && claims_.IsCurrent(*replica)) {
    tasks_.Spawn(
        ReportBadReplica({view_.map().GetShard(object.name), object.id, replica->claim.id}));
  }
  claims_.Delete(object.id);
}

Task<> ReplicaVerifier::ReportBadReplica(ReportBadReplicaRequest request) {
  // The end of the incarnation has the same effect as the report.
  while (view_.map().IsLive(request.replica.node, request.replica.incarnation)) {
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
    const auto reply = co_await leaders_.Call(request.shard, request, deadline);
    if (reply.ok()) break;
    co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
  }
}

Task<Result<ReplicaClaim>> ReplicaVerifier::ClaimCopy(std::shared_ptr<Copy> copy,
                                                      Durability durability) {
  const ObjectId object = copy->GetDescriptor().id;
  const HeldReplica* earlier = claims_.Find(object);
  if (earlier != nullptr && !claims_.IsCurrent(*earlier)) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitValue(VerifyCopy(object)));
  }
  if (store_.FindCopy(object) != copy)
    co_return Status(ErrorCode::kNotFound, "the copy was removed");
  const ReplicaClaim claim = claims_.Claim(copy).claim;
  if (claim.durability < durability) ROSTRUM_CO_RETURN_IF_ERROR(co_await store_.SyncCopy(copy));

  HeldReplica* replica = claims_.Find(object, claim.id);
  if (replica == nullptr || !claims_.IsCurrent(*replica)) {
    co_return Status(ErrorCode::kUnavailable, "the claim or the node's incarnation has ended");
  }
  replica->claim.durability = std::max(replica->claim.durability, durability);
  co_return replica->claim;
}

void ReplicaVerifier::ResolveClaim(const HeldReplica& replica) {
  if (claims_.IsCurrent(replica)) {
    if (replica.version == 0) offerer_.Offer(replica);
  } else if (claims_.CanClaim()) {
    stale_objects_.push_back(replica.copy->GetDescriptor().id);
    if (renewal_.GetTaskCount() == 0) renewal_.Spawn(RenewStaleClaims());
  }
}

Task<Status> ReplicaVerifier::AwaitRecovery() {
  if (!has_recovered_) {
    co_await recovery_finished_.Wait(loop_.MakeDeadline(view_.settings().failure_timeout));
  }
  if (has_recovered_) co_return Status();
  co_return Status(ErrorCode::kAlreadyExists, "the node is still scanning its disk for copies");
}

Task<> ReplicaVerifier::RecoverCopies() {
  const std::vector<std::shared_ptr<Copy>> copies = co_await store_.TakeRecoveredCopies();
  for (const std::shared_ptr<Copy>& copy : copies) {
    if (store_.FindCopy(copy->GetDescriptor().id) == copy) ResolveClaim(claims_.Add(copy));
  }
  has_recovered_ = true;
  recovery_finished_.NotifyAll();
  if (!copies.empty()) Log(LogLevel::kInfo, "found {} copies on disk", copies.size());
}

Task<> ReplicaVerifier::WatchIncarnation() {
  for (Incarnation incarnation{};; incarnation = view_.local_incarnation()) {
    while (view_.local_incarnation() == incarnation) co_await view_.WaitForChange();
    stale_objects_.clear();
    for (const ObjectId object : claims_.ListObjects()) {
      const HeldReplica& replica = *claims_.Find(object);
      if (!claims_.IsCurrent(replica)) ResolveClaim(replica);
    }
  }
}

Task<> ReplicaVerifier::RenewStaleClaims() {
  constexpr size_t kMaxConcurrency = 8;
  for (Duration delay{}; !stale_objects_.empty(); delay = view_.settings().GetSuspicionTimeout()) {
    co_await Sleep(loop_, delay);
    std::vector<ObjectId> objects = std::exchange(stale_objects_, {});
    // A coordinator numbers its objects in order, so a name's older versions come first.
    std::ranges::sort(objects);
    const IndexedOperation renew = [&](size_t index) { return RenewClaim(objects[index]); };
    std::ignore = co_await RunForEachIndex(loop_, objects.size(), kMaxConcurrency, renew);
  }
}

Task<Status> ReplicaVerifier::RenewClaim(ObjectId object) {
  const HeldReplica* replica = claims_.Find(object);
  if (replica == nullptr || claims_.IsPutActive(object)) co_return Status();
  const std::shared_ptr<Copy> copy = replica->copy;
  const Protection protection = view_.map().GetProtection(copy->GetDescriptor().name);
  // A copy that cannot be synced is offered as it is, because it may be the last one.
  std::ignore = co_await ClaimCopy(copy, protection.durability);
  replica = claims_.Find(object);
  if (replica != nullptr) ResolveClaim(*replica);
  co_await Sleep(loop_, Duration::zero());  // Nothing above suspends for an inline copy in RAM.
  co_return Status();
}

Task<> ReplicaVerifier::ScrubReplicas() {
  // A terabyte takes 35 hours, at about 0.1% of a core and 1% of a disk.
  constexpr uint64_t kBytesPerSecond = 8 * kMiB;
  constexpr uint64_t kMinBytesPerCopy = 64 * kKiB;
  constexpr Duration kPassInterval = std::chrono::minutes(1);
  constexpr int kBusyDelayFactor = 31;  // While spill or readers use the disk.
  const auto get_disk_traffic_bytes = [this] {
    const NodeUsage usage = store_.GetUsage();
    return usage.disk_written_bytes + usage.disk_read_bytes;
  };
  while (true) {
    co_await Sleep(loop_, kPassInterval);
    const std::vector<ObjectId> objects = claims_.ListObjects();
    uint64_t verified_bytes = 0;
    for (const ObjectId object : objects) {
      const HeldReplica* replica = claims_.Find(object);
      if (replica == nullptr) continue;
      verified_bytes += std::max(replica->copy->GetDescriptor().size, kMinBytesPerCopy);
      std::ignore = co_await AwaitValue(VerifyCopy(object));
      const std::chrono::seconds delay(verified_bytes / kBytesPerSecond);
      verified_bytes %= kBytesPerSecond;
      const uint64_t disk_traffic_bytes = get_disk_traffic_bytes();
      co_await Sleep(loop_, delay);
      if (get_disk_traffic_bytes() != disk_traffic_bytes)
        co_await Sleep(loop_, kBusyDelayFactor * delay);
    }
  }
}

}  // namespace rostrum
