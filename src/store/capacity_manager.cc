#include "store/capacity_manager.h"

#include "base/errors.h"
#include "base/units.h"
#include "store/admission.h"

namespace rostrum {
namespace {

// Such copies can arrive faster than spill writes them, and nobody waits for a single one.
bool ArrivesInBulk(CopyPurpose purpose) {
  return IsRepairPurpose(purpose) || purpose == CopyPurpose::kRestore ||
         purpose == CopyPurpose::kRebalancing || purpose == CopyPurpose::kExcess;
}

}  // namespace

Result<Reservation> CapacityManager::Reserve(const ObjectDescriptor& object,
                                             const CopyOptions& options) {
  const CopyPurpose purpose = options.purpose;
  if (!IsCachePurpose(purpose)) ROSTRUM_RETURN_IF_ERROR(admission_.AdmitReplica(object, options));
  ROSTRUM_RETURN_IF_ERROR(LimitCopyCount());
  if (auto memory = AllocateMemory(object, purpose)) {
    // Longer than a source takes to give up on its stalled disk.
    constexpr Duration kMaxFillTime = std::chrono::seconds(5);
    if (ArrivesInBulk(purpose)) fill_deadline_ = loop_.MakeDeadline(kMaxFillTime);
    return Reservation{.memory = std::move(memory)};
  }

  const bool may_use_disk =
      (IsPutPurpose(purpose) && purpose != CopyPurpose::kDelivery) || ArrivesInBulk(purpose);
  if (may_use_disk) {
    space_.RefreshFreeSpace();
    // The allocation alone would exceed the disk limit during a flush.
    DiskLocation location;
    if (BlockLayout(object).GetLength() <= space_.GetAvailableBytes())
      location = disk_.AllocateFile(object);
    if (location.block) return Reservation{.location = std::move(location)};
  }
  return MakeError(ErrorCode::kBackpressure, "the node has no {} for {}",
                   may_use_disk ? "RAM or disk space" : "RAM", FormatSize(object.size));
}

Status CapacityManager::LimitCopyCount() {
  if (table_.GetCopyCount() < admission_.max_copy_count()) return {};
  const auto victims = table_.SampleVictims({Residency::kCache}, std::not_fn(CopyTable::IsInUse));
  for (StoredCopy* victim : victims) Evict(*victim);
  if (!victims.empty()) return {};
  return MakeError(ErrorCode::kBackpressure, "the node holds its limit of {} copies (--max-copies)",
                   admission_.max_copy_count());
}

std::shared_ptr<ArenaBuffer> CapacityManager::AllocateMemory(const ObjectDescriptor& object,
                                                             CopyPurpose purpose) {
  if (IsPutPurpose(purpose) && !admission_.MayPutInMemory(object)) return nullptr;
  std::shared_ptr<ArenaBuffer> memory = arena_.Allocate(object);
  const auto is_evictable = [this, purpose](const StoredCopy& copy) {
    if (!copy.is_cache && !space_.MayHoldSoleCopies()) return false;
    // A prefetch must not evict an earlier one, which is needed sooner.
    const bool awaits_reader = !copy.is_standby && copy.read_count == 0 &&
                               !loop_.HasPassed(copy.access_time + CopyTable::kCacheLifetime);
    return !(purpose == CopyPurpose::kPrefetch && awaits_reader) && !CopyTable::IsInUse(copy);
  };
  while (!memory && GetAvailableMemory() >= Arena::GetFootprint(object)) {
    const auto victims = table_.SampleVictims({Residency::kCache, Residency::kClean}, is_evictable);
    if (victims.empty()) break;
    for (auto victim = victims.begin(); !memory && victim != victims.end(); ++victim) {
      Evict(**victim);
      memory = arena_.Allocate(object);
    }
  }
  return memory;
}

bool CapacityManager::ReclaimMemoryFor(const ObjectDescriptor& object) {
  const bool has_sufficient_memory =
      arena_.GetFreeBytes() >= object.size + arena_.GetCapacity() / 4;
  return has_sufficient_memory || AllocateMemory(object, CopyPurpose::kPut) != nullptr;
}

bool CapacityManager::ShouldAwaitSpill(const ObjectDescriptor& object, CopyPurpose purpose) {
  if (!ArrivesInBulk(purpose) || !PackBatch::IsPackable(object)) return false;
  // Below this watermark, views of retired versions hold the RAM, and spill is paced or idle.
  // A move to another node frees no RAM until it succeeds, and spill continues meanwhile.
  const uint64_t moving_bytes = table_.GetResidentBytes(Residency::kMoving);
  if (spiller_.GetExcessBytes(Watermark::kOverflow, moving_bytes) == 0) return false;
  // Concurrent repairs can fill a small arena before any of them is complete. Other incomplete
  // copies, such as a rank's open allocation, may stay so for a long time.
  const bool will_spill = !loop_.HasPassed(fill_deadline_) &&
                          table_.GetResidentBytes(Residency::kFilling) > 0 &&
                          BlockLayout(object).GetLength() <= space_.GetAvailableBytes();
  if (!will_spill && table_.GetResidentBytes(Residency::kWriting) == 0) return false;
  // With more available memory the cause is fragmentation or pins, which spill may never resolve.
  return GetAvailableMemory() < Arena::GetFootprint(object) + arena_.GetCapacity() / 16 &&
         AllocateMemory(object, purpose) == nullptr;
}

void CapacityManager::Evict(StoredCopy& copy) {
  if (copy.is_cache) return table_.Remove(copy.GetDescriptor().id);
  if (DiskLocation location = copy.GetDiskLocation(); space_.HasFailedSync(*location.block)) {
    location.is_suspect = true;  // The disk may have lost the bytes, so spill writes them again.
    copy.SetDiskLocation(std::move(location));
  } else {
    copy.SetMemory(nullptr);
  }
  table_.UpdateResidency(copy);
}

uint64_t CapacityManager::GetAvailableMemory() const {
  const uint64_t clean_bytes =
      space_.MayHoldSoleCopies() ? table_.GetResidentBytes(Residency::kClean) : 0;
  return arena_.GetFreeBytes() + clean_bytes + table_.GetResidentBytes(Residency::kCache);
}

bool CapacityManager::MayGainMemory(const ObjectDescriptor& object) const {
  const uint64_t writing_bytes = table_.GetResidentBytes(Residency::kWriting);
  const uint64_t pending_bytes = writing_bytes > 0 ? spiller_.GetExcessBytes(Watermark::kSpill) : 0;
  return object.size <= GetAvailableMemory() + std::max(writing_bytes, pending_bytes);
}

LoadReport CapacityManager::GetLoad() const {
  uint64_t ram_bytes = std::min(GetAvailableMemory(), admission_.GetFreeBytes());
  // A node that is about to refuse puts is no better target for having free RAM.
  if (const CapacityUsage usage = admission_.GetCapacityUsage();
      usage.used_bytes > usage.limit_bytes / 2)
    ram_bytes = std::min(ram_bytes, SubtractSaturating(usage.limit_bytes, usage.used_bytes));
  return {.available_ram_bytes = ram_bytes,
          .available_disk_bytes = space_.GetAvailableBytes(),
          .incoming_bytes = table_.incoming_bytes()};
}

}  // namespace rostrum
