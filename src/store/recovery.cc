#include "store/recovery.h"

#include <algorithm>

namespace rostrum {
namespace {

enum class BlockChoice : uint8_t { kNewer, kOlder, kBoth, kRetry };

// The other block is deleted. A crash may have interrupted the newer one's write, but the older one
// may have been replaced because it is corrupt or unreadable.
Task<BlockChoice> ChooseBlock(DiskTier& disk, std::shared_ptr<StoredCopy> newer,
                              std::shared_ptr<StoredCopy> older) {
  using enum BlockChoice;
  const Status confirmation = co_await disk.ConfirmCopy(newer);
  if (confirmation.ok()) co_return kNewer;
  if (confirmation.code() == ErrorCode::kUnavailable) co_return kRetry;
  const Status older_status = co_await disk.ReadCopy(std::move(older), nullptr);
  if (older_status.code() == ErrorCode::kCorruption || !newer->IsOnDisk()) co_return kNewer;
  if (older_status.ok()) co_return kOlder;
  if (older_status.code() == ErrorCode::kUnavailable) co_return kRetry;
  // Only the newer block's sync may have failed.
  const Status newer_status = co_await disk.ReadCopy(std::move(newer), nullptr);
  if (newer_status.ok()) co_return kNewer;
  co_return newer_status.code() == ErrorCode::kCorruption ? kOlder : kBoth;
}

}  // namespace

void CopyRecovery::StartScan(std::vector<SpillFileInfo> files) {
  // The scan finds the newest block of an object first.
  std::ranges::sort(files, {}, &SpillFileInfo::id);
  unscanned_files_ = std::move(files);
  first_scan_.Spawn(ResolveFuture(ScanNextFiles(), first_copies_.emplace(loop_)));
}

Task<CopyRecovery::Copies> CopyRecovery::TakeRecoveredCopies() {
  if (!first_copies_) co_return co_await ScanNextFiles();
  const Future<Copies> copies = *std::exchange(first_copies_, std::nullopt);
  co_await copies.Wait();
  co_return std::move(copies.GetValue());
}

Task<CopyRecovery::Copies> CopyRecovery::RecoverUnreadableFiles() {
  if (files_to_retry_.empty()) files_to_retry_ = disk_.ListUnreadableFiles();
  Copies copies = co_await RecoverFiles(files_to_retry_);
  auto insertion = InsertCopies(std::exchange(unreadable_duplicates_, {}), copies);
  co_await insertion;
  co_return copies;
}

ScanState CopyRecovery::GetScanState() const {
  if (scan_end_.IsReady()) return ScanState::kFinished;
  return IsTableFull() ? ScanState::kAtCopyLimit : ScanState::kUnfinished;
}

Task<CopyRecovery::Copies> CopyRecovery::ScanNextFiles() {
  Copies copies = co_await RecoverFiles(unscanned_files_);
  if (unscanned_files_.empty()) scan_end_.SetValue(true);
  co_return copies;
}

Task<CopyRecovery::Copies> CopyRecovery::RecoverFiles(std::vector<SpillFileInfo>& files) {
  constexpr size_t kConcurrentFileCount = 8;
  Copies recovered_copies;
  while (!files.empty()) {
    std::vector<Task<CopyList>> scans;
    // One pack file can have 100,000 objects.
    for (uint64_t pack_bytes = 0;
         !files.empty() && scans.size() < kConcurrentFileCount && pack_bytes < kMaxPackFileBytes;
         files.pop_back()) {
      scans.push_back(disk_.RecoverFile(files.back()));
      if (files.back().id.is_pack) pack_bytes += files.back().size;
    }
    std::vector<CopyList> results = co_await RunAll(loop_, std::move(scans));
    for (CopyList& copies : results) co_await InsertCopies(std::move(copies), recovered_copies);
    if (IsTableFull() && !recovered_copies.empty()) break;
  }
  co_return recovered_copies;
}

Task<> CopyRecovery::InsertCopies(CopyList copies, Copies& inserted_copies) {
  for (; !copies.empty(); copies.pop_back()) {
    const std::shared_ptr<StoredCopy>& copy = copies.back();
    const ObjectId object = copy->GetDescriptor().id;
    BlockChoice choice = BlockChoice::kRetry;
    while (choice == BlockChoice::kRetry) {
      const std::shared_ptr<StoredCopy> existing = table_.Find(object);
      if (!existing || existing->is_cache || !existing->GetChecksum()) {
        choice = BlockChoice::kOlder;  // Such a copy is no substitute for the file.
      } else if (!existing->is_recovered || !existing->IsOnDisk()) {
        choice = BlockChoice::kNewer;
      } else {
        choice = co_await ChooseBlock(disk_, existing, copy);
        if (choice == BlockChoice::kRetry) co_await Sleep(loop_, std::chrono::seconds(1));
        if (table_.Find(object) != existing) choice = BlockChoice::kRetry;
      }
    }
    if (choice == BlockChoice::kBoth) unreadable_duplicates_.push_back(copy);
    if (choice != BlockChoice::kOlder) continue;
    table_.Remove(object);
    copy->is_standby = true;
    copy->is_recovered = true;
    table_.Insert(copy);
    inserted_copies.push_back(copy);
    if (inserted_copies.size() % kRecoveryStepSize == 0) co_await Sleep(loop_, Duration::zero());
  }
}

}  // namespace rostrum
