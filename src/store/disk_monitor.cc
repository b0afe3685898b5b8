#include "store/disk_monitor.h"

#include <memory>
#include <vector>

#include "base/errors.h"
#include "base/log.h"
#include "store/spill_format.h"

namespace rostrum {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(3);
constexpr Duration kDiskRetryInterval = std::chrono::seconds(1);
// A failure replaces every replica on the disk, which one error or one pause does not justify.
constexpr uint64_t kErrorCountForFailure = 3;
constexpr size_t kFileSampleSize = 64;

Status ReadFileStart(Disk& disk, const SpillFileInfo& file) {
  // The first block of a pack file may have been reclaimed.
  if (file.id.is_pack) return disk.Read(file.id, 0, AlignedMemory(kSectorBytes).bytes());
  const Result<std::vector<BlockHeader>> headers = ReadBlockHeaders(disk, file);
  if (!headers.ok() || !headers->empty()) return headers.status();
  return MakeError(ErrorCode::kCorruption, "spill file {:x} has no intact header", file.id.number);
}

}  // namespace

DiskMonitor::DiskMonitor(EventLoop& loop, DiskQueue& queue, DiskSpace& space)
    : loop_(loop), queue_(queue), space_(space), changed_(loop) {
  tasks_.Spawn(RunProbes());
}

Task<> DiskMonitor::RunProbes() {
  const DiskJob probe{.io_class = IoClass::kMetadata, .run = &Disk::Probe};
  for (uint64_t error_count = 0;;) {
    co_await Sleep(loop_, error_count == 0 ? kProbeInterval : kDiskRetryInterval);
    const Status status = co_await queue_.Run(probe);
    if (status.code() == ErrorCode::kCancelled) continue;
    if (status.ok() || status.code() == ErrorCode::kBackpressure) {
      space_shortage_ = status;
      error_count = 0;
      RecordFailure({});
      space_.RefreshFreeSpace();
      co_await CheckFiles();
    } else if (++error_count >= kErrorCountForFailure) {
      RecordFailure(status);
    }
  }
}

void DiskMonitor::RecordFailure(const Status& status) {
  if (status.ok() == failure().ok()) return;
  if (status.ok()) {
    Log(LogLevel::kInfo, "the disk has recovered");
  } else {
    Log(LogLevel::kError, "the disk has failed: {}", status.message());
  }
  space_.SetDiskFailure(status);
  RecordChange();
}

// Only one file is read, because a read costs a seek and the other check uses the inode cache.
Task<> DiskMonitor::CheckFiles() {
  const std::vector<SpillFileInfo> files = space_.SampleFiles(kFileSampleSize);
  if (files.empty()) co_return;
  const auto results = std::make_shared<std::vector<Status>>();
  const auto check_files = [files, results](Disk& disk) {
    for (const SpillFileInfo& file : files) results->push_back(disk.CheckFileExists(file.id));
    results->back() = ReadFileStart(disk, files.back());
    return Status();
  };
  const DiskJob job{IoClass::kRead, kSectorBytes, check_files};
  const Status status = co_await queue_.Run(job);
  for (size_t index = 0; status.ok() && index < files.size(); ++index) {
    const Status& result = (*results)[index];
    if (result.code() == ErrorCode::kUnavailable) continue;
    if (space_.RecordFileCheck(files[index].id, /*has_failed=*/!result.ok())) RecordChange();
  }
}

void DiskMonitor::RecordChange() {
  ++change_count_;
  changed_.NotifyAll();
}

}  // namespace rostrum
