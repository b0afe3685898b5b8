#include "node/replica/replica_verifier.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <queue>

#include "base/errors.h"
#include "base/for_each_index.h"
#include "base/log.h"
#include "store/disk_monitor.h"

namespace rostrum {
namespace {

constexpr size_t kStepSize = 4096;  // Copies per step of the loop (I13).

}  // namespace

ReplicaVerifier::ReplicaVerifier(EventLoop& loop, ClusterView& view, LeaderClient& leaders,
                                 Store& store, ReplicaClaims& claims, ReplicaOfferer& offerer,
                                 ReplicaQuarantine& quarantine)
    : loop_(loop),
      view_(view),
      leaders_(leaders),
      store_(store),
      claims_(claims),
      offerer_(offerer),
      quarantine_(quarantine) {
  store_.SetReadErrorHandler([this](ObjectId object) { VerifyCopy(object); });
  tasks_.Spawn(WatchIncarnation());
  tasks_.Spawn(RecoverCopies());
}

ReplicaVerifier::~ReplicaVerifier() { store_.SetReadErrorHandler(nullptr); }

Future<Status> ReplicaVerifier::VerifyCopy(ObjectId object, bool accepts_scan) {
  const auto [entry, is_new] = verifications_.try_emplace(object, loop_);
  Future<Status> result = entry->second;
  if (is_new) tasks_.Spawn(RunVerification(object, {.accepts_scan = accepts_scan}));
  return result;
}

Task<> ReplicaVerifier::RunVerification(ObjectId object, VerificationScope scope) {
  const Status status = co_await AssessCopy(object, scope);
  verifications_.extract(object).mapped().SetValue(status);
}

Task<Status> ReplicaVerifier::AssessCopy(ObjectId object, VerificationScope scope) {
  // A repair that has failed to replace a quarantined copy leaves it outside the store.
  if (const HeldReplica* replica = claims_.Find(object);
      replica != nullptr && !store_.FindCopy(object)) {
    store_.ReinsertCopy(replica->copy);
  }
  const std::shared_ptr<Copy> copy = store_.FindCopy(object);
  if (!copy || !copy->GetChecksum())
    co_return Status(ErrorCode::kNotFound, "the node has no complete copy");
  // A timeout may have interrupted the first verification after a restart.
  scope.includes_data |= quarantine_.HasOnlyTimedOut(object);
  Status status = co_await store_.VerifyCopy(copy, scope);
  const Status& disk_failure = store_.GetDiskMonitor().failure();
  const bool has_disk_failed = !disk_failure.ok();
  // A check of a header that is not written yet does not ask the disk.
  if (status.ok() && disk_failure.code() == ErrorCode::kUnavailable && !copy->PinMemory())
    status = disk_failure;
  const bool is_inconclusive = status.code() == ErrorCode::kUnavailable && !has_disk_failed;
  if (is_inconclusive || store_.FindCopy(object) != copy) co_return status;

  HeldReplica* replica = claims_.Find(object);
  if (status.code() == ErrorCode::kCorruption && copy->PinMemory()) {
    // Unlike a disk, RAM cannot return the right bytes later.
    DeleteBadCopy(copy->GetDescriptor(), status);
  } else if (replica != nullptr && replica->copy == copy) {
    using enum CopyCondition;
    // A node whose disk has failed cannot flush the replicas in its RAM either.
    const CopyCondition readable_condition =
        has_disk_failed || store_.DependsOnFailingDisk(*copy) ? kOnFailingDisk : kIntact;
    // A stalled disk is slow, not corrupt, so a copy that counts goes on counting while it is
    // replaced. Only a version with lineage has no other source, and must be regenerated instead.
    const bool is_only_slow =
        status.code() == ErrorCode::kUnavailable && replica->claim.condition != kUnreadable &&
        replica->claim.id.incarnation == view_.local_incarnation() && !store_.LacksReplicas(*copy);
    if (status.ok() || is_only_slow) {
      quarantine_.RecordCondition(*replica, readable_condition, Status());
    } else {
      quarantine_.RecordCondition(*replica, kUnreadable, status);
    }
  }
  co_return status;
}

void ReplicaVerifier::DeleteBadCopy(const ObjectDescriptor& object, const Status& error) {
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
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitValue(VerifyCopy(object, /*accepts_scan=*/true)));
  }
  if (store_.FindCopy(object) != copy)
    co_return Status(ErrorCode::kNotFound, "the copy was removed");
  const ReplicaClaim claim = claims_.Claim(copy).claim;
  if (earlier == nullptr && store_.DependsOnFailingDisk(*copy)) VerifyCopy(object);
  if (claim.durability < durability) ROSTRUM_CO_RETURN_IF_ERROR(co_await store_.SyncCopy(copy));

  HeldReplica* replica = claims_.Find(object, claim.id);
  if (replica == nullptr || !claims_.IsCurrent(*replica)) {
    co_return Status(ErrorCode::kUnavailable, "the claim or the node's incarnation has ended");
  }
  replica->claim.durability = std::max(replica->claim.durability, durability);
  if (replica->claim.condition != CopyCondition::kIntact) {
    co_return Status(ErrorCode::kUnavailable, "the node's copy is on a failing disk");
  }
  co_return replica->claim;
}

void ReplicaVerifier::ResolveClaim(const HeldReplica& replica) {
  if (claims_.IsCurrent(replica)) {
    if (replica.version == 0 || replica.claim.condition != CopyCondition::kIntact)
      offerer_.Offer(replica);
  } else if (claims_.CanClaim()) {
    stale_objects_.push_back(replica.copy->GetDescriptor().id);
    if (renewal_.GetTaskCount() == 0) renewal_.Spawn(RenewStaleClaims());
  }
}

bool ReplicaVerifier::MayFindFurtherCopies() const {
  // The scan of a hung disk may never end.
  if (!has_recovered_ && store_.GetDiskMonitor().failure().ok()) return true;
  return (!has_recovered_ || has_unreadable_files_) && !loop_.HasPassed(grace_end_time_);
}

Task<Status> ReplicaVerifier::AwaitRecovery() {
  if (!has_recovered_) {
    ROSTRUM_CO_RETURN_IF_ERROR(store_.GetDiskMonitor().failure());
    co_await recovery_finished_.Wait(loop_.MakeDeadline(view_.settings().failure_timeout));
  }
  if (has_recovered_) co_return Status();
  co_return Status(ErrorCode::kAlreadyExists, "the node is still scanning its disk for copies");
}

Task<> ReplicaVerifier::RecoverCopies() {
  constexpr Duration kMinRetryDelay = std::chrono::seconds(1);
  constexpr Duration kMaxRetryDelay = std::chrono::minutes(10);
  co_await AdoptCopies(store_.TakeRecoveredCopies());
  while (store_.GetScanState() != ScanState::kFinished) {
    // The shards refuse the copies of retired versions, which frees their memory.
    while (store_.GetScanState() == ScanState::kAtCopyLimit &&
           (HasStaleClaims() || offerer_.HasAnswerableOffers(quarantine_.GetGracePeriod())))
      co_await Sleep(loop_, view_.settings().GetSuspicionTimeout() / 16);
    co_await AdoptCopies(store_.TakeRecoveredCopies());
  }
  grace_end_time_ = loop_.MakeDeadline(quarantine_.GetGracePeriod());
  has_recovered_ = true;
  recovery_finished_.NotifyAll();
  while (true) {
    const Duration delay =
        std::clamp((loop_.GetTime() - start_time_) / 8, kMinRetryDelay, kMaxRetryDelay);
    co_await store_.GetDiskMonitor().WaitForChange(loop_.MakeDeadline(delay));
    co_await AdoptCopies(store_.RecoverUnreadableFiles());
  }
}

Task<> ReplicaVerifier::AdoptCopies(Task<std::vector<std::shared_ptr<Copy>>> recovery) {
  const std::vector<std::shared_ptr<Copy>> copies = co_await recovery;
  for (size_t count = 0; const std::shared_ptr<Copy>& copy : copies) {
    if (++count % kStepSize == 0) co_await Sleep(loop_, Duration::zero());
    if (store_.FindCopy(copy->GetDescriptor().id) == copy) ResolveClaim(claims_.Add(copy));
  }
  has_unreadable_files_ = !store_.DescribeUnreadableFiles().empty();
  if (!copies.empty()) Log(LogLevel::kInfo, "found {} copies on disk", copies.size());
}

Task<> ReplicaVerifier::WatchIncarnation() {
  for (Incarnation incarnation{};;) {
    while (view_.local_incarnation() == incarnation) co_await view_.WaitForChange();
    incarnation = view_.local_incarnation();
    stale_objects_.clear();
    std::vector<ObjectId> stale_objects;
    const std::vector<ObjectId> objects = co_await claims_.ListObjects(loop_);
    for (size_t index = 0; index < objects.size(); ++index) {
      const HeldReplica* replica = claims_.Find(objects[index]);
      if (replica != nullptr && !claims_.IsCurrent(*replica))
        stale_objects.push_back(objects[index]);
      if ((index + 1) % kStepSize == 0) co_await Sleep(loop_, Duration::zero());
    }
    listed_incarnation_ = incarnation;
    if (!claims_.CanClaim() || stale_objects.empty()) continue;
    // All at once, because the renewal orders what it takes.
    stale_objects_.insert(stale_objects_.end(), stale_objects.begin(), stale_objects.end());
    if (renewal_.GetTaskCount() == 0) renewal_.Spawn(RenewStaleClaims());
  }
}

Task<> ReplicaVerifier::RenewStaleClaims() {
  constexpr size_t kMaxConcurrency = 8;
  for (Duration delay{}; !stale_objects_.empty(); delay = view_.settings().GetSuspicionTimeout()) {
    co_await Sleep(loop_, delay);
    const std::vector<ObjectId> objects = co_await TakeStaleObjects();
    const IndexedOperation renew = [&](size_t index) { return RenewClaim(objects[index]); };
    std::ignore = co_await RunForEachIndex(loop_, objects.size(), kMaxConcurrency, renew);
  }
}

// A get reads an unverified copy, but a step is complete only once its copies are verified. So the
// newest version of every name, from which a restarted job continues, comes before any older one.
Task<std::vector<ObjectId>> ReplicaVerifier::TakeStaleObjects() {
  std::vector<ObjectId> objects = std::exchange(stale_objects_, {});
  // A coordinator numbers its objects in order. Unlike a sort, a heap divides into short steps.
  std::priority_queue<ObjectId> heap;
  for (const ObjectId object : objects) {
    heap.push(object);
    if (heap.size() % kStepSize == 0) co_await Sleep(loop_, Duration::zero());
  }
  PartitionedMap<uint64_t, size_t> newer_counts;  // By a hash of the name and the coordinator.
  std::deque<std::vector<ObjectId>> objects_by_age;
  for (; !heap.empty(); heap.pop()) {
    if (heap.size() % kStepSize == 0) co_await Sleep(loop_, Duration::zero());
    const HeldReplica* replica = claims_.Find(heap.top());
    if (replica == nullptr) continue;
    const size_t age =
        newer_counts[HashText(replica->copy->GetDescriptor().name) ^ heap.top().origin]++;
    if (age == objects_by_age.size()) objects_by_age.emplace_back();
    objects_by_age[age].push_back(heap.top());
  }
  objects.clear();
  for (const std::vector<ObjectId>& group : objects_by_age) {
    objects.insert(objects.end(), group.begin(), group.end());
  }
  co_return objects;
}

Task<Status> ReplicaVerifier::RenewClaim(ObjectId object) {
  const HeldReplica* replica = claims_.Find(object);
  if (replica == nullptr || claims_.IsPutActive(object)) co_return Status();
  const std::shared_ptr<Copy> copy = replica->copy;
  const Protection protection = view_.map().GetProtection(copy->GetDescriptor().name);
  // A copy that cannot be synced is offered as it is, because it may be the last one.
  std::ignore = co_await ClaimCopy(copy, protection.durability);
  replica = claims_.Find(object);
  if (replica != nullptr) {
    // The shard decides when an unreadable copy is deleted, so that needs a claim too.
    if (replica->claim.condition == CopyCondition::kUnreadable) claims_.Claim(replica->copy);
    ResolveClaim(*replica);
  }
  co_await Sleep(loop_, Duration::zero());  // Nothing above suspends for an inline copy in RAM.
  co_return Status();
}

}  // namespace rostrum
