#include "node/replica/replica_relocator.h"

#include <algorithm>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "store/admission.h"
#include "store/disk_monitor.h"
#include "store/pack_batch.h"
#include "store/spill_format.h"

namespace rostrum {
namespace {

// Limits the passes over a node's replicas to a few percent of the loop's time.
constexpr Duration kPassIntervalPerReplica = std::chrono::microseconds(5);

}  // namespace

Task<Status> ReplicaRelocator::RunRepair(const ReplicateVersionRequest& request,
                                         const CopyOptions& options, const Attempt& attempt) {
  // Two compacting nodes would only exchange replicas.
  if (request.replaces && is_compacting_)
    co_return Status(ErrorCode::kBackpressure, "the node is compacting");
  const Status status = co_await AttemptWithDiskSpace(request, options, attempt);
  if (status.code() == ErrorCode::kBackpressure) StartBlockMerging(options.purpose);
  if (status.code() != ErrorCode::kBackpressure || !request.may_compact || request.is_conversion ||
      is_compacting_ || !loop_.HasPassed(next_compaction_time_)) {
    co_return status;
  }
  co_return co_await AttemptWithCompaction(request, options, attempt);
}

std::shared_ptr<void> ReplicaRelocator::ReserveDiskSpace(uint64_t byte_count) {
  reserved_disk_bytes_ += byte_count;
  store_.SetReservedDiskBytes(reserved_disk_bytes_);
  return {this, [byte_count](ReplicaRelocator* self) {
            self->reserved_disk_bytes_ -= byte_count;
            self->store_.SetReservedDiskBytes(self->reserved_disk_bytes_);
          }};
}

Task<Status> ReplicaRelocator::AttemptWithDiskSpace(const ReplicateVersionRequest& request,
                                                    const CopyOptions& options,
                                                    const Attempt& attempt) {
  const ObjectDescriptor& object = request.record.object;
  if (!store_.FindCopy(object.id)) {
    ROSTRUM_CO_RETURN_IF_ERROR(store_.AdmitReplica(object, options));
  }
  if (request.move_reason == MoveReason::kOverflow) co_return co_await attempt();
  if (request.durability != Durability::kDisk) {
    // An admitted replica needs the disk only if the free RAM is fragmented or pinned.
    const Status status = co_await attempt();
    if (status.code() != ErrorCode::kBackpressure || !request.may_compact) co_return status;
  }
  const std::shared_ptr<void> reservation = co_await ProvideDiskSpace(object);
  co_return co_await attempt();
}

Task<std::shared_ptr<void>> ReplicaRelocator::ProvideDiskSpace(const ObjectDescriptor& object) {
  return ProvideDiskBytes(BlockLayout(object).GetLength());
}

Task<std::shared_ptr<void>> ReplicaRelocator::ProvideDiskBytes(uint64_t length) {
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

void ReplicaRelocator::HandleRefusedPut(const ObjectDescriptor& object,
                                        const CopyOptions& options) {
  StartBlockMerging(options.purpose);
  if (disk_space_holder_.GetTaskCount() == 0 && options.purpose != CopyPurpose::kDelivery &&
      store_.HasCapacityFor(object, options)) {
    disk_space_holder_.Spawn(HoldDiskSpace(object));
  }
}

Task<> ReplicaRelocator::HoldDiskSpace(ObjectDescriptor object) {
  constexpr Duration kHoldTime = std::chrono::seconds(1);  // A put retries within 300 ms.
  const std::shared_ptr<void> reservation = co_await ProvideDiskSpace(object);
  co_await Sleep(loop_, kHoldTime);
}

void ReplicaRelocator::StartBlockMerging(CopyPurpose refused_purpose) {
  if (block_merging_.GetTaskCount() == 0 &&
      (IsRepairPurpose(refused_purpose) || refused_purpose == CopyPurpose::kRestore)) {
    block_merging_.Spawn(MergeBlocks());
  }
}

Task<> ReplicaRelocator::MergeBlocks() {
  constexpr Duration kMinPassInterval = std::chrono::milliseconds(100);
  std::vector<ObjectId> objects = co_await claims_.ListObjects(loop_);
  const Duration pass_interval = kMinPassInterval + std::ssize(objects) * kPassIntervalPerReplica;
  auto merging = store_.MergeBlocks(std::move(objects),
                                    std::bind_front(&ReplicaRelocator::ProvideDiskBytes, this));
  co_await merging;
  co_await Sleep(loop_, pass_interval);
}

Task<Result<uint64_t>> ReplicaRelocator::MoveToMemory(std::shared_ptr<Copy> replica) {
  // A recovered copy of a durable stream has not been synced by this process yet (P1).
  const Store::CopyFilter is_movable = [this](const Copy& copy) {
    return view_.map().GetProtection(copy.GetDescriptor().name).durability != Durability::kDisk;
  };
  return store_.MoveToMemory(std::move(replica), is_movable);
}

Task<> ReplicaRelocator::FreeDiskSpace(uint64_t byte_count) {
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

Task<Status> ReplicaRelocator::AttemptWithCompaction(const ReplicateVersionRequest& request,
                                                     const CopyOptions& options,
                                                     const Attempt& attempt) {
  constexpr int kMaxFailureCount = 8;
  const uint64_t size = request.record.object.size;
  is_compacting_ = true;
  const ScopeExit end_compaction([this] {
    is_compacting_ = false;
    candidates_ = std::vector<ObjectId>();
  });

  Status status(ErrorCode::kBackpressure, "other nodes did not take enough replicas");
  uint64_t moved_bytes = 0;
  for (int failure_count = 0; status.code() == ErrorCode::kBackpressure &&
                              failure_count < kMaxFailureCount && moved_bytes < 2 * size;) {
    std::shared_ptr<Copy> copy = co_await ChooseReplicaToMove(size);
    if (!copy) break;
    const Status move_status = co_await MoveToAnotherNode(copy);
    if (!move_status.ok()) {
      ++failure_count;
      continue;
    }
    moved_bytes += copy->GetDescriptor().size;
    copy.reset();  // Frees its memory and its disk space.
    status = co_await AttemptWithDiskSpace(request, options, attempt);
  }
  // In a space that lacks the capacity, compaction would keep moving replicas back and forth.
  const Duration failure_timeout = view_.settings().failure_timeout;
  compaction_backoff_ =
      status.ok() ? Duration::zero()
                  : std::clamp(2 * compaction_backoff_, failure_timeout / 4, 8 * failure_timeout);
  next_compaction_time_ = loop_.MakeDeadline(compaction_backoff_);
  co_return status;
}

Task<Status> ReplicaRelocator::MoveToAnotherNode(std::shared_ptr<Copy> replica) {
  std::shared_ptr<void> reservation;
  if (PackBatch::IsPackable(replica->GetDescriptor())) {
    // Its departure would free nothing of a block that it shares. So the block moves to RAM, and
    // spill writes the other copies again afterwards.
    const Result<uint64_t> block_bytes = co_await MoveToMemory(replica);
    ROSTRUM_CO_RETURN_IF_ERROR(block_bytes);
    reservation = ReserveDiskSpace(*block_bytes);
  }
  if (claims_.Find(replica->GetDescriptor().id) == nullptr) co_return Status();
  co_return co_await overflow_.MoveReplica(*replica, MoveReason::kRepair);
}

// Returns a random one, weighted by size: large ones need few moves, but only smaller ones may fit.
Task<std::shared_ptr<Copy>> ReplicaRelocator::ChooseReplicaToMove(uint64_t max_size) {
  constexpr int kSampleSize = 16;
  const TimePoint start_time = loop_.GetTime();
  std::shared_ptr<Copy> chosen_copy;
  uint64_t sampled_bytes = 0;
  for (int sample_count = 0; sample_count < kSampleSize;) {
    std::shared_ptr<Copy> copy = co_await TakeCandidate(start_time);
    if (!copy) break;
    const uint64_t copy_size = copy->GetDescriptor().size;
    if (copy_size == 0 || copy_size > max_size) continue;
    ++sample_count;
    sampled_bytes += copy_size;
    if (loop_.GenerateRandom() % sampled_bytes < copy_size) chosen_copy = std::move(copy);
  }
  co_return chosen_copy;
}

Task<std::shared_ptr<Copy>> ReplicaRelocator::TakeCandidate(TimePoint scan_start_time) {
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
