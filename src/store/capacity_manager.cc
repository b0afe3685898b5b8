#include "store/capacity_manager.h"

#include "base/errors.h"
#include "base/units.h"
#include "protocol/names.h"
#include "store/admission.h"

namespace rostrum {

Result<Reservation> CapacityManager::Reserve(const ObjectDescriptor& object, CopyPurpose purpose) {
  if (!IsCachePurpose(purpose)) ROSTRUM_RETURN_IF_ERROR(AdmitReplica(object, purpose));
  ROSTRUM_RETURN_IF_ERROR(LimitCopyCount());
  if (auto memory = AllocateMemory(object, purpose))
    return Reservation{.memory = std::move(memory)};

  const bool may_use_disk = purpose == CopyPurpose::kPut || purpose == CopyPurpose::kLaggingPut ||
                            purpose == CopyPurpose::kConversion || IsRepairPurpose(purpose);
  if (may_use_disk) {
    space_.RefreshFreeSpace();
    DiskLocation location = disk_.AllocateFile(object);
    if (location.block) return Reservation{.location = std::move(location)};
  }
  return MakeError(ErrorCode::kBackpressure, "the node has no {} for {}",
                   may_use_disk ? "RAM or disk space" : "RAM", FormatSize(object.size));
}

Status CapacityManager::AdmitReplica(const ObjectDescriptor& object, CopyPurpose purpose) {
  constexpr size_t kMaxDeliveryBacklog = 2;
  const uint64_t size = Arena::GetFootprint(object);
  if (purpose == CopyPurpose::kDelivery && spiller_.GetExcessBytes(Watermark::kSpill, size) > 0 &&
      table_.GetBacklogLength(object.name) >= kMaxDeliveryBacklog) {
    return {ErrorCode::kBackpressure, "the consumer on the node lags"};
  }
  if (purpose == CopyPurpose::kOverflow &&
      (spiller_.GetExcessBytes(Watermark::kFullRate) > 0 ||
       spiller_.GetExcessBytes(Watermark::kOverflow, size) > 0)) {
    return {ErrorCode::kBackpressure, "the node has no spare RAM"};
  }
  const std::string_view stream = GetStreamName(object.name);
  const uint64_t stream_bytes = table_.GetStreamBytes(stream);
  const uint64_t free_capacity =
      SubtractSaturating(GetFreeCapacity(), IsRepairPurpose(purpose) ? 0 : repair_reserve_bytes_);
  if (size + GetRequiredReserve(purpose, size, stream_bytes) <= free_capacity) return {};
  if (IsRepairPurpose(purpose) &&
      size + GetRepairReserve(purpose, size, stream_bytes, table_.ListStreamBytes()) <=
          free_capacity) {
    return {};
  }
  space_.RefreshFreeSpace();
  const std::string disk_error = space_.DescribeError();
  return MakeError(ErrorCode::kBackpressure,
                   "a node with {} free does not add {} to its {} of stream {:?}{}{}",
                   FormatSize(free_capacity), FormatSize(object.size), FormatSize(stream_bytes),
                   stream, disk_error.empty() ? "" : "; its disk failed: ", disk_error);
}

Status CapacityManager::LimitCopyCount() {
  if (table_.GetCopyCount() < max_copy_count_) return {};
  const auto victims = table_.SampleVictims({Residency::kCache}, std::not_fn(CopyTable::IsInUse));
  for (StoredCopy* victim : victims) Evict(*victim);
  if (!victims.empty()) return {};
  return MakeError(ErrorCode::kBackpressure, "the node holds its limit of {} copies (--max-copies)",
                   max_copy_count_);
}

std::shared_ptr<ArenaBuffer> CapacityManager::AllocateMemory(const ObjectDescriptor& object,
                                                             CopyPurpose purpose) {
  std::shared_ptr<ArenaBuffer> memory = arena_.Allocate(object);
  const auto is_evictable = [this, purpose](const StoredCopy& copy) {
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
  const bool has_ample_memory = arena_.GetFreeBytes() >= object.size + arena_.GetCapacity() / 4;
  return has_ample_memory || AllocateMemory(object, CopyPurpose::kPut) != nullptr;
}

void CapacityManager::Evict(StoredCopy& copy) {
  if (copy.is_cache) return table_.Remove(copy.GetDescriptor().id);
  copy.SetMemory(nullptr);
  table_.UpdateResidency(copy);
}

uint64_t CapacityManager::GetFreeCapacity() const {
  // Once the disk is full, this part of the arena is all that readers have.
  const uint64_t read_reserve = arena_.GetCapacity() / 8;
  const uint64_t unwritten_bytes = table_.GetResidentBytes(Residency::kFilling) +
                                   table_.GetResidentBytes(Residency::kDirty) +
                                   table_.GetResidentBytes(Residency::kMoving);
  return SubtractSaturating(arena_.GetCapacity() + space_.GetAvailableBytes(),
                            read_reserve + unwritten_bytes);
}

uint64_t CapacityManager::GetAvailableMemory() const {
  return arena_.GetFreeBytes() + table_.GetResidentBytes(Residency::kClean) +
         table_.GetResidentBytes(Residency::kCache);
}

bool CapacityManager::MayGainMemory(const ObjectDescriptor& object) const {
  const uint64_t writing_bytes = table_.GetResidentBytes(Residency::kWriting);
  const uint64_t pending_bytes = writing_bytes > 0 ? spiller_.GetExcessBytes(Watermark::kSpill) : 0;
  return object.size <= GetAvailableMemory() + std::max(writing_bytes, pending_bytes);
}

LoadReport CapacityManager::GetLoad() const {
  return {.available_ram_bytes = std::min(GetAvailableMemory(), GetFreeCapacity()),
          .available_disk_bytes = space_.GetAvailableBytes(),
          .incoming_bytes = table_.incoming_bytes()};
}

}  // namespace rostrum
