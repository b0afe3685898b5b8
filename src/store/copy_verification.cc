#include "store/copy_verification.h"

#include "base/checksum.h"
#include "base/errors.h"
#include "base/log.h"

namespace rostrum {
namespace {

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

}  // namespace

Task<Status> VerifyTiers(EventLoop& loop, CopyTable& table, DiskTier& disk,
                         std::shared_ptr<StoredCopy> copy) {
  const std::shared_ptr<ArenaBuffer> memory = copy->PinMemory();
  if (!memory) co_return co_await disk.ReadCopy(copy, nullptr);
  const Status memory_status = co_await VerifyMemory(loop, *copy, *memory);
  const std::shared_ptr<DiskBlock> block = copy->GetDiskLocation().block;
  if (!block) co_return memory_status;
  const Status disk_status = co_await disk.ReadCopy(copy, nullptr);
  if (disk_status.code() == ErrorCode::kUnavailable || memory_status.ok() == disk_status.ok()) {
    co_return disk_status;
  }
  if (copy->disk_operation || copy->GetDiskLocation().block != block ||
      copy->PinMemory() != memory) {
    co_return Status(ErrorCode::kUnavailable, "the copy changed tiers during its verification");
  }

  Log(LogLevel::kWarning, "restoring a copy of {:?} from its other tier: {}{}",
      copy->GetDescriptor().name, memory_status.message(), disk_status.message());
  if (disk_status.ok()) {
    copy->SetMemory(nullptr);
  } else {
    copy->SetDiskLocation({});
  }
  table.UpdateResidency(*copy);
  co_return Status();
}

}  // namespace rostrum
