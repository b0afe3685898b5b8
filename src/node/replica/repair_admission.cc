#include "node/replica/repair_admission.h"

#include <algorithm>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "directory/stream_usage.h"
#include "node/admin/admin_context.h"
#include "store/disk_monitor.h"
#include "store/pack_batch.h"
#include "store/spill_format.h"

namespace rostrum {
namespace {

// Returns nothing unless `request` replaces the replica of exactly one draining node.
std::optional<NodeId> FindDrainingHolder(const ReplicateVersionRequest& request) {
  if (request.time_until_overdue || request.former_holders.size() != 1) return std::nullopt;
  return request.former_holders.front();
}

}  // namespace

RepairAdmission::RepairAdmission(Rpc& rpc, ClusterView& view, LeaderClient& leaders, Store& store,
                                 ReplicaClaims& claims, ReplicaOverflow& overflow)
    : loop_(rpc.loop()),
      rpc_(rpc),
      view_(view),
      leaders_(leaders),
      store_(store),
      claims_(claims),
      overflow_(overflow) {
  join_watcher_.Spawn(ReserveAfterJoining());
}

CopyPurpose RepairAdmission::GetPurpose(const ReplicateVersionRequest& request) const {
  if (request.is_overflow) return CopyPurpose::kOverflow;
  if (request.yields_to_puts) return CopyPurpose::kConversion;
  // The lower reserves below would leave no capacity to regenerate the stream's other versions.
  if (request.record.relies_on_lineage) return CopyPurpose::kRepair;
  if (drained_node_ && FindDrainingHolder(request) == drained_node_)
    return CopyPurpose::kRestoration;
  // Every node joins at a cold start, so only the shards know which of them lack their replicas.
  const bool is_former_holder = std::ranges::any_of(
      reservations_, [](const auto& entry) { return entry.second.formerly_held_bytes > 0; });
  const bool awaits_former_holder =
      !loop_.HasPassed(foreign_restoration_time_) && !request.former_holders.empty() &&
      std::ranges::count(request.former_holders, view_.local_node()) == 0;
  if ((is_restoring_ || is_former_holder || IsReplacingOneNode()) && request.time_until_overdue &&
      !awaits_former_holder) {
    return CopyPurpose::kRestoration;
  }
  // A name without versions counts as lagging.
  return request.record.version == 1 ? CopyPurpose::kLaggingRepair : CopyPurpose::kRepair;
}

Task<Status> RepairAdmission::RunRepair(const ReplicateVersionRequest& request,
                                        const Attempt& attempt) {
  if (request.replaces) {
    // A replaced node of a full space needs all of its capacity for its former replicas.
    const auto is_active = [](const auto& entry) { return entry.second.share_bytes > 0; };
    const bool has_reserve =
        joining_reserve_.capacity_bytes > 0 || std::ranges::any_of(reservations_, is_active);
    if ((is_restoring_ && has_reserve) || (request.is_overflow && MayAwaitLateRepairs())) {
      co_return Status(ErrorCode::kBackpressure, "the node is restoring its replicas");
    }
    if (request.is_overflow) co_return co_await attempt();
    // Two compacting nodes would only exchange replicas.
    if (compaction_bytes_ > 0) co_return Status(ErrorCode::kBackpressure, "the node is compacting");
    co_return co_await AttemptWithDiskSpace(request, attempt);
  }
  if (request.yields_to_puts) co_return co_await AttemptWithDiskSpace(request, attempt);
  co_await UpdateDrainedNode(FindDrainingHolder(request));
  ShardReservation& reservation = reservations_[view_.map().GetShard(request.record.object.name)];
  IntersectFormerHolders(request.former_holders);
  reservation.share_bytes = request.reserved_bytes;
  reservation.share_count = request.reserved_copy_count;
  reservation.has_durable_repair |= request.durability == Durability::kDisk;
  ++reservation.active_count;
  // The store allocates an inline copy only after its bytes have arrived.
  const uint64_t inline_bytes = request.record.object.IsInline() ? request.record.object.size : 0;
  inline_bytes_ += inline_bytes;
  if (inline_bytes > 0) ++inline_count_;
  const ScopeExit end_repair([&] {
    --reservation.active_count;
    reservation.expiry_time = MakeExpiryTime();
    inline_bytes_ -= inline_bytes;
    if (inline_bytes > 0) --inline_count_;
    UpdateReserve();
  });
  UpdateReserve();
  if (expiry_.GetTaskCount() == 0) expiry_.Spawn(ExpireReservations());

  Status status = co_await AttemptWithDiskSpace(request, attempt);
  if (status.code() == ErrorCode::kBackpressure && request.may_compact && compaction_bytes_ == 0 &&
      loop_.HasPassed(next_compaction_time_)) {
    status = co_await AttemptWithCompaction(request, attempt);
  }
  if (!status.ok()) reservation.share_bytes = reservation.formerly_held_bytes = 0;
  co_return status;
}

void RepairAdmission::HandleReserveNotice(const ReserveForRepairNotice& notice) {
  if (ToInteger(notice.shard) >= view_.map().shards.size()) return;
  ShardReservation& reservation = reservations_[notice.shard];
  reservation.formerly_held_bytes = notice.byte_count;
  reservation.formerly_held_count = notice.copy_count;
  reservation.notice_expiry_time = MakeExpiryTime();
  UpdateReserve();
  if (expiry_.GetTaskCount() == 0) expiry_.Spawn(ExpireReservations());
}

TimePoint RepairAdmission::MakeExpiryTime() const {
  return loop_.MakeDeadline(2 * view_.settings().GetSuspicionTimeout());
}

bool RepairAdmission::IsReplacingOneNode() const {
  return (is_restoring_ || !loop_.HasPassed(late_repair_deadline_)) && common_former_holders_ &&
         !common_former_holders_->empty();
}

bool RepairAdmission::MayAwaitLateRepairs() const {
  return !loop_.HasPassed(late_repair_deadline_) &&
         (view_.local_incarnation() > Incarnation{1} || IsReplacingOneNode());
}

void RepairAdmission::IntersectFormerHolders(const std::vector<NodeId>& former_holders) {
  if (!common_former_holders_) common_former_holders_ = former_holders;
  std::erase_if(*common_former_holders_,
                [&](NodeId node) { return std::ranges::count(former_holders, node) == 0; });
}

// On a smaller node, the replicas would take a reserve that the next stage had on `holder`.
Task<> RepairAdmission::UpdateDrainedNode(std::optional<NodeId> holder) {
  // Default limits differ with the hosts' memory. Of this many, a restoration leaves enough.
  constexpr uint64_t kAmpleCopyCount = 4096;
  if (holder == drained_node_) co_return;
  drained_node_.reset();
  if (!holder || !claims_.IsEmpty()) co_return;
  const uint64_t free_copy_count = store_.GetFreeCopyCount();
  const UsageRequest request;
  const Result<UsageReply> reply =
      co_await rpc_.Call(*holder, request, loop_.MakeDeadline(view_.settings().failure_timeout));
  const NodeUsage usage = store_.GetUsage();
  // Defaults follow the free space and memory at a node's start, so equal hosts differ slightly.
  const auto add_tolerance = [](uint64_t byte_count) { return byte_count + byte_count / 128; };
  if (reply.ok() && reply->usage.ram_capacity_bytes <= add_tolerance(usage.ram_capacity_bytes) &&
      reply->usage.disk_capacity_bytes <= add_tolerance(usage.disk_capacity_bytes) &&
      std::min(reply->usage.max_copy_count, kAmpleCopyCount) <= free_copy_count) {
    drained_node_ = holder;
  }
}

void RepairAdmission::UpdateReserve() {
  RepairReserve reserve = joining_reserve_;
  reserve.replaces_one_node = drained_node_ || IsReplacingOneNode();
  reserve.capacity_bytes += inline_bytes_ + compaction_bytes_;
  reserve.copy_count += inline_count_;
  reserve.disk_bytes = reserved_disk_bytes_;
  for (const auto& [shard, reservation] : reservations_) {
    const uint64_t byte_count = std::max(reservation.share_bytes, reservation.formerly_held_bytes);
    if (byte_count == 0) continue;
    reserve.capacity_bytes += byte_count;
    reserve.copy_count += byte_count == reservation.share_bytes ? reservation.share_count
                                                                : reservation.formerly_held_count;
    if (reservation.has_durable_repair) reserve.durable_bytes += byte_count;
  }
  store_.SetRepairReserve(reserve);
}

// The puts that wait in a full space would fill a joining node before any shard has reserved its
// capacity, especially if the shard first has to elect a leader.
Task<> RepairAdmission::ReserveAfterJoining() {
  // Puts may take as much as repair may exceed their threshold by (store/admission.h).
  constexpr uint64_t kPutShareDivisor = 32;
  constexpr int kMaxRestartTimeoutCount = 30;
  for (Incarnation incarnation{};;) {
    while (view_.local_incarnation() == incarnation) co_await view_.WaitForChange();
    incarnation = view_.local_incarnation();
    // At a cold start, only a node without spill files is likely to need repairs.
    const bool has_empty_disk =
        view_.map().phase != SpacePhase::kRunning && store_.GetUsage().disk_used_bytes == 0;
    if (!has_empty_disk && (!view_.IsReady() || view_.map().phase != SpacePhase::kRunning))
      continue;
    is_restoring_ = true;
    common_former_holders_.reset();
    const Duration failure_timeout = view_.settings().failure_timeout;
    late_repair_deadline_ = loop_.MakeDeadline(kMaxRestartTimeoutCount * failure_timeout);
    foreign_restoration_time_ = {};
    if (const NodeUsage usage = store_.GetUsage();
        usage.ram_used_bytes + usage.disk_used_bytes > 0) {
      common_former_holders_ = std::vector{view_.local_node()};
      foreign_restoration_time_ = late_repair_deadline_;
    }
    const auto get_repair_share = [](uint64_t amount) {
      return amount - amount / kPutShareDivisor;
    };
    joining_reserve_ = {.capacity_bytes = get_repair_share(store_.GetFreeCapacity()),
                        .copy_count = get_repair_share(store_.GetFreeCopyCount()),
                        .durable_bytes = get_repair_share(store_.GetLoad().available_disk_bytes)};
    UpdateReserve();
    if (has_empty_disk) co_await ReserveDuringColdStart();
    // This node may replace one whose repair starts only when it has been declared dead.
    const TimePoint deadline = loop_.MakeDeadline(2 * failure_timeout);
    for (TimePoint end_time = loop_.MakeDeadline(failure_timeout / 2);
         !loop_.HasPassed(end_time);) {
      const bool had_suspect = !view_.snapshot().suspects.empty();
      co_await view_.WaitForChange(end_time);
      if (had_suspect) end_time = std::min(deadline, loop_.MakeDeadline(failure_timeout / 2));
    }
    joining_reserve_ = {};
    is_restoring_ = !reservations_.empty();
    UpdateReserve();
  }
}

// Repair begins only after the cold start, and needs no more than one copy of every version.
Task<> RepairAdmission::ReserveDuringColdStart() {
  SpaceUsageReader reader(loop_, view_, leaders_);
  std::shared_ptr<SpaceUsage> usage = co_await reader.FetchUsage(kNoDeadline);
  while (!usage->is_complete && view_.map().phase != SpacePhase::kRunning) {
    co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
    usage = co_await reader.FetchUsage(kNoDeadline);
  }
  StreamUsage live;
  for (const auto& [stream, status] : usage->streams) {
    live.byte_count += status.live.byte_count;
    live.version_count += status.live.version_count;
  }
  if (usage->is_complete) {
    RepairReserve& reserve = joining_reserve_;
    reserve.capacity_bytes = std::min(reserve.capacity_bytes, live.byte_count);
    reserve.durable_bytes = std::min(reserve.durable_bytes, live.byte_count);
    reserve.copy_count = std::min(reserve.copy_count, live.version_count);
  }
  UpdateReserve();
  while (view_.map().phase != SpacePhase::kRunning) co_await view_.WaitForChange();
}

Task<> RepairAdmission::ExpireReservations() {
  while (!reservations_.empty()) {
    co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
    for (auto entry = reservations_.begin(); entry != reservations_.end();) {
      ShardReservation& reservation = entry->second;
      const bool is_idle =
          reservation.active_count == 0 && loop_.HasPassed(reservation.expiry_time);
      if (is_idle) reservation.share_bytes = 0;
      if (loop_.HasPassed(reservation.notice_expiry_time)) reservation.formerly_held_bytes = 0;
      entry = is_idle && reservation.formerly_held_bytes == 0 ? reservations_.erase(entry)
                                                              : std::next(entry);
    }
    UpdateReserve();
  }
  candidates_ = std::vector<ObjectId>();
  is_restoring_ = joining_reserve_.capacity_bytes > 0;
}

std::shared_ptr<void> RepairAdmission::ReserveDiskSpace(uint64_t byte_count) {
  reserved_disk_bytes_ += byte_count;
  UpdateReserve();
  return {this, [byte_count](RepairAdmission* admission) {
            admission->reserved_disk_bytes_ -= byte_count;
            admission->UpdateReserve();
          }};
}

Task<Status> RepairAdmission::AttemptWithDiskSpace(const ReplicateVersionRequest& request,
                                                   const Attempt& attempt) {
  const ObjectDescriptor& object = request.record.object;
  if (!store_.FindCopy(object.id)) {
    ROSTRUM_CO_RETURN_IF_ERROR(store_.AdmitReplica(object, GetPurpose(request)));
  }
  if (request.durability != Durability::kDisk) {
    // An admitted replica needs the disk only if the free RAM is fragmented or pinned.
    const Status status = co_await attempt();
    if (status.code() != ErrorCode::kBackpressure || !request.may_compact) co_return status;
  }
  const std::shared_ptr<void> reservation = co_await ProvideDiskSpace(object);
  co_return co_await attempt();
}

Task<std::shared_ptr<void>> RepairAdmission::ProvideDiskSpace(const ObjectDescriptor& object) {
  const uint64_t length = BlockLayout(object).GetLength();
  auto reservation = ReserveDiskSpace(length);
  const uint64_t missing_bytes =
      SubtractSaturating(reserved_disk_bytes_, store_.GetLoad().available_disk_bytes);
  if (missing_bytes == 0) co_return reservation;
  const NodeUsage usage = store_.GetUsage();
  if (store_.GetDiskMonitor().failure().ok() && length <= usage.disk_capacity_bytes) {
    // The store does not reclaim the last few percent of its pack files.
    co_await FreeDiskSpace(std::min(missing_bytes, length) + length / 8);
  }
  co_return reservation;
}

void RepairAdmission::HandleRefusedPut(const ObjectDescriptor& object, CopyPurpose purpose) {
  if (disk_space_holder_.GetTaskCount() == 0 && purpose != CopyPurpose::kDelivery &&
      store_.AdmitReplica(object, purpose).ok()) {
    disk_space_holder_.Spawn(HoldDiskSpace(object));
  }
}

Task<> RepairAdmission::HoldDiskSpace(ObjectDescriptor object) {
  constexpr Duration kHoldTime = std::chrono::seconds(1);  // A put retries within 300 ms.
  const std::shared_ptr<void> reservation = co_await ProvideDiskSpace(object);
  co_await Sleep(loop_, kHoldTime);
}

Task<Result<uint64_t>> RepairAdmission::MoveToMemory(std::shared_ptr<Copy> replica) {
  // A recovered copy of a durable stream has not been synced by this process yet (P1).
  const Store::CopyFilter is_movable = [this](const Copy& copy) {
    return view_.map().GetProtection(copy.GetDescriptor().name).durability != Durability::kDisk;
  };
  return store_.MoveToMemory(std::move(replica), is_movable);
}

Task<> RepairAdmission::FreeDiskSpace(uint64_t byte_count) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(5);
  constexpr int kMaxFailureCount = 64;
  const TimePoint start_time = loop_.GetTime();
  uint64_t freed_bytes = 0;
  for (int failure_count = 0; freed_bytes < byte_count && failure_count < kMaxFailureCount;) {
    const std::shared_ptr<Copy> copy = co_await TakeCandidate(start_time);
    if (!copy) break;
    const Result<uint64_t> block_bytes = co_await MoveToMemory(copy);
    if (block_bytes.ok()) {
      freed_bytes += *block_bytes;
    } else {
      ++failure_count;
    }
    co_await Sleep(loop_, Duration::zero());  // Nothing above suspends for a copy in RAM.
  }
  // The disk's threads remove the files.
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout());
  while (freed_bytes > 0 && store_.GetLoad().available_disk_bytes < reserved_disk_bytes_ &&
         !loop_.HasPassed(deadline)) {
    co_await Sleep(loop_, kPollInterval);
  }
}

Task<Status> RepairAdmission::AttemptWithCompaction(const ReplicateVersionRequest& request,
                                                    const Attempt& attempt) {
  constexpr int kMaxFailureCount = 8;
  const uint64_t size = request.record.object.size;
  compaction_bytes_ = size;
  const ScopeExit end_compaction([this] {
    compaction_bytes_ = 0;
    UpdateReserve();
  });
  UpdateReserve();

  Status status(ErrorCode::kBackpressure, "other nodes did not take enough smaller replicas");
  uint64_t moved_bytes = 0;
  for (int failure_count = 0; status.code() == ErrorCode::kBackpressure &&
                              failure_count < kMaxFailureCount && moved_bytes < 2 * size;) {
    std::shared_ptr<Copy> copy = co_await ChooseSmallerReplica(size);
    if (!copy) break;
    const Status move_status = co_await MoveToAnotherNode(copy);
    if (!move_status.ok()) {
      ++failure_count;
      continue;
    }
    moved_bytes += copy->GetDescriptor().size;
    copy.reset();  // Frees its memory and its disk space.
    status = co_await AttemptWithDiskSpace(request, attempt);
  }
  // In a space that lacks the capacity, compaction would keep moving replicas back and forth.
  const Duration failure_timeout = view_.settings().failure_timeout;
  compaction_backoff_ =
      status.ok() ? Duration::zero()
                  : std::clamp(2 * compaction_backoff_, failure_timeout / 4, 8 * failure_timeout);
  next_compaction_time_ = loop_.MakeDeadline(compaction_backoff_);
  co_return status;
}

Task<Status> RepairAdmission::MoveToAnotherNode(std::shared_ptr<Copy> replica) {
  std::shared_ptr<void> reservation;
  if (PackBatch::IsPackable(replica->GetDescriptor())) {
    // Its departure would free nothing of a block that it shares. So the block moves to RAM, and
    // spill writes the other copies again afterwards.
    const Result<uint64_t> block_bytes = co_await MoveToMemory(replica);
    ROSTRUM_CO_RETURN_IF_ERROR(block_bytes);
    reservation = ReserveDiskSpace(*block_bytes);
  }
  if (claims_.Find(replica->GetDescriptor().id) == nullptr) co_return Status();
  co_return co_await overflow_.MoveReplica(*replica, /*is_overflow=*/false);
}

// Returns a random one, weighted by size: large ones need few moves, but only smaller ones may fit.
Task<std::shared_ptr<Copy>> RepairAdmission::ChooseSmallerReplica(uint64_t size) {
  constexpr int kSampleSize = 16;
  const TimePoint start_time = loop_.GetTime();
  std::shared_ptr<Copy> chosen_copy;
  uint64_t sampled_bytes = 0;
  for (int sample_count = 0; sample_count < kSampleSize;) {
    std::shared_ptr<Copy> copy = co_await TakeCandidate(start_time);
    if (!copy) break;
    const uint64_t copy_size = copy->GetDescriptor().size;
    if (copy_size == 0 || copy_size >= size) continue;
    ++sample_count;
    sampled_bytes += copy_size;
    if (loop_.GenerateRandom() % sampled_bytes < copy_size) chosen_copy = std::move(copy);
  }
  co_return chosen_copy;
}

Task<std::shared_ptr<Copy>> RepairAdmission::TakeCandidate(TimePoint scan_start_time) {
  // Limits the passes over a node's replicas to a few percent of the loop's time.
  constexpr Duration kPassIntervalPerReplica = std::chrono::microseconds(5);
  while (true) {
    if (candidates_.empty() && next_pass_time_ <= scan_start_time) {
      candidates_ = co_await claims_.ListObjects(loop_);
      next_pass_time_ = loop_.MakeDeadline((std::ssize(candidates_) + 1) * kPassIntervalPerReplica);
    }
    if (candidates_.empty()) co_return nullptr;
    const HeldReplica* replica = claims_.Find(candidates_.back());
    candidates_.pop_back();
    if (replica != nullptr && claims_.IsCurrent(*replica) && replica->version != 0) {
      co_return replica->copy;
    }
  }
}

}  // namespace rostrum
