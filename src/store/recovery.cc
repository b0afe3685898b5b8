#include "store/recovery.h"

#include <algorithm>

namespace rostrum {
namespace {

// The other block is deleted. A crash may have interrupted the newer one's write, but the older one
// may have been replaced because it is corrupt or unreadable.
Task<bool> PrefersOlderBlock(DiskTier& disk, std::shared_ptr<StoredCopy> newer,
                             std::shared_ptr<StoredCopy> older) {
  const Status confirmation = co_await disk.ConfirmCopy(newer);
  if (confirmation.ok()) co_return false;
  const Status older_status = co_await disk.ReadCopy(std::move(older), nullptr);
  if (older_status.ok() || older_status.code() == ErrorCode::kCorruption)
    co_return older_status.ok();
  // Only the newer block's sync may have failed.
  const Status newer_status = co_await disk.ReadCopy(std::move(newer), nullptr);
  co_return !newer_status.ok();
}

}  // namespace

Task<std::vector<std::shared_ptr<Copy>>> RecoverCopies(EventLoop& loop, CopyTable& table,
                                                       DiskTier& disk,
                                                       std::vector<SpillFileInfo> files) {
  constexpr size_t kConcurrentFileCount = 8;
  // The scan finds the newest block of an object first.
  std::ranges::sort(files, {}, &SpillFileInfo::id);
  std::vector<std::shared_ptr<Copy>> recovered_copies;
  while (!files.empty()) {
    std::vector<Task<CopyList>> scans;
    for (; !files.empty() && scans.size() < kConcurrentFileCount; files.pop_back()) {
      scans.push_back(disk.RecoverFile(files.back()));
    }
    std::vector<CopyList> results = co_await RunAll(loop, std::move(scans));
    for (CopyList& copies : results) {
      for (; !copies.empty(); copies.pop_back()) {
        const ObjectId object = copies.back()->GetDescriptor().id;
        // A cache copy or an incomplete one is no substitute for the file.
        const std::shared_ptr<StoredCopy> existing = table.Find(object);
        if (existing && !existing->is_cache && existing->GetChecksum()) {
          if (!existing->is_recovered || !existing->IsOnDisk()) continue;
          const bool prefers_older = co_await PrefersOlderBlock(disk, existing, copies.back());
          if (!prefers_older || table.Find(object) != existing) continue;
        }
        table.Remove(object);
        copies.back()->is_standby = true;
        copies.back()->is_recovered = true;
        table.Insert(copies.back());
        recovered_copies.push_back(copies.back());
        if (recovered_copies.size() % kRecoveryStepSize == 0)
          co_await Sleep(loop, Duration::zero());
      }
    }
  }
  co_return recovered_copies;
}

}  // namespace rostrum
