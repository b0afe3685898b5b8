#include "store/copy_verification.h"

#include <bit>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/log.h"

namespace rostrum {
namespace {

Status MakeTierChangeError() {
  return {ErrorCode::kCancelled, "the copy changed tiers during its verification"};
}

}  // namespace

// One chunk takes about 50 us, after which the loop runs its other callbacks.
Task<Status> VerifyMemory(EventLoop& loop, const StoredCopy& copy, const ArenaBuffer& memory) {
  for (uint32_t index = 0; index < copy.GetDescriptor().GetChunkCount(); ++index) {
    if (index > 0) co_await Sleep(loop, Duration::zero());
    if (ComputeChecksum(memory.GetChunk(index)) != copy.GetChunkChecksum(index)) {
      co_return MakeError(ErrorCode::kCorruption, "chunk {} in RAM fails its checksum", index);
    }
  }
  co_return Status();
}

Task<Status> CopyVerifier::VerifyCopy(std::shared_ptr<StoredCopy> copy, VerificationScope scope) {
  if (std::exchange(copy->is_verified_by_scan, false) && scope.accepts_scan &&
      !copy->IsInMemory() && !DependsOnFailingDisk(*copy)) {
    co_return Status();
  }
  Status status = co_await VerifyTiers(copy, scope);
  while (status.code() == ErrorCode::kCancelled) {
    if (copy->disk_operation) co_await copy->disk_operation->Wait();
    status = co_await VerifyTiers(copy, scope);
  }
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  if (space_.disk_failure().ok() && (copy->is_durable || DependsOnFailingDisk(*copy))) {
    // The copy is intact, so a failure to rewrite it is no reason to discard it.
    std::ignore = co_await RestoreBlock(copy);
  }
  co_return Status();
}

bool CopyVerifier::DependsOnFailingDisk(const StoredCopy& copy) const {
  return (copy.is_durable || !copy.IsInMemory()) &&
         (!space_.disk_failure().ok() || copy.GetDiskLocation().is_suspect);
}

Task<CopyVerifier::BlockCheck> CopyVerifier::CheckBlock(std::shared_ptr<StoredCopy> copy,
                                                        VerificationScope scope) {
  const std::shared_ptr<DiskBlock> block = copy->GetDiskLocation().block;
  BlockCheck check;
  if (block->write_number != 0 && block->header_check_time < scope.min_header_check_time) {
    check.header = co_await disk_.VerifyHeader(block);
  }
  if (copy->GetDiskLocation().block != block) co_return BlockCheck{.data = MakeTierChangeError()};
  check.data = check.header;
  if (scope.includes_data || check.header.code() == ErrorCode::kCorruption) {
    check.data = co_await disk_.ReadCopy(copy, nullptr);
  }
  co_return check;
}

Task<Status> CopyVerifier::VerifyTiers(std::shared_ptr<StoredCopy> copy, VerificationScope scope) {
  const std::shared_ptr<ArenaBuffer> memory = copy->PinMemory();
  DiskLocation location = copy->GetDiskLocation();
  if (location.is_suspect) scope = {.min_header_check_time = kNoDeadline};
  scope.includes_data |=
      memory && location.block && location.block->write_time < scope.min_trusted_write_time;
  BlockCheck block;
  if (location.block) block = co_await CheckBlock(copy, scope);
  const Status& disk_status = block.data.ok() ? block.header : block.data;
  if (disk_status.code() == ErrorCode::kCancelled) co_return disk_status;
  Status memory_status;
  if (memory && (scope.includes_data || disk_status.code() == ErrorCode::kCorruption)) {
    memory_status = co_await VerifyMemory(loop_, *copy, *memory);
  }
  if (!location.block) co_return memory_status;

  const bool has_disk_failed = !space_.disk_failure().ok();
  // A timeout says nothing about the block. A failed disk gives no later answer, so the RAM
  // decides.
  if (disk_status.code() == ErrorCode::kUnavailable)
    co_return has_disk_failed&& memory&& memory_status.ok() ? Status() : disk_status;
  const bool is_memory_intact = memory && memory_status.ok();
  // A suspect block keeps its copy in RAM from being evicted, and is read in full by every check.
  // An I/O error on a header alone does not call for that, or a brief outage would reread the disk.
  const bool is_suspect = is_memory_intact      ? has_disk_failed || !disk_status.ok()
                          : scope.includes_data ? !disk_status.ok()
                                                : disk_status.code() == ErrorCode::kCorruption;
  if (!is_suspect && !copy->GetDiskLocation().is_suspect && memory_status.ok())
    co_return block.data;
  if (copy->disk_operation || copy->GetDiskLocation() != location || copy->PinMemory() != memory) {
    co_return MakeTierChangeError();
  }

  const Status status = is_memory_intact ? Status() : block.data;
  if (status.ok() && !(memory_status.ok() && disk_status.ok()) &&
      std::has_single_bit(++restored_copy_count_)) {
    Log(LogLevel::kWarning, "restoring a copy of {:?} from its intact part ({} so far): {}{}",
        copy->GetDescriptor().name, restored_copy_count_, memory_status.message(),
        disk_status.message());
  }
  location.is_suspect = is_suspect;
  if (is_memory_intact && !copy->is_durable && block.data.code() == ErrorCode::kCorruption) {
    location = {};
  }
  copy->SetDiskLocation(std::move(location));
  if (!memory_status.ok()) copy->SetMemory(nullptr);
  table_.UpdateResidency(*copy);
  co_return status;
}

Task<Status> CopyVerifier::RestoreBlock(std::shared_ptr<StoredCopy> copy) {
  DiskLocation old_location = copy->GetDiskLocation();
  ROSTRUM_CO_RETURN_IF_ERROR(co_await spiller_.WriteCopy(copy));
  const DiskLocation location = copy->GetDiskLocation();
  const Status sync_status = co_await space_.SyncBlock(*location.block);
  if (sync_status.ok() || copy->GetDiskLocation() != location) co_return sync_status;
  if (!old_location.block) old_location = location;
  old_location.is_suspect = true;
  copy->SetDiskLocation(std::move(old_location));
  table_.UpdateResidency(*copy);
  co_return sync_status;
}

}  // namespace rostrum
