#include "store/recovery.h"

#include <algorithm>

namespace rostrum {

Task<std::vector<std::shared_ptr<Copy>>> RecoverCopies(EventLoop& loop, CopyTable& table,
                                                       DiskTier& disk,
                                                       std::vector<SpillFileInfo> files) {
  constexpr size_t kConcurrentFileCount = 8;
  // The newest block of an object wins, unless a crash has interrupted its write.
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
          const Status status = co_await disk.ConfirmCopy(existing);
          if (status.ok() || table.Find(object) != existing) continue;
        }
        table.Remove(object);
        copies.back()->is_standby = true;
        copies.back()->is_recovered = true;
        table.Insert(copies.back());
        recovered_copies.push_back(copies.back());
      }
    }
  }
  co_return recovered_copies;
}

}  // namespace rostrum
