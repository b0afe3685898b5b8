#include "store/disk_space.h"

#include <algorithm>
#include <numeric>

#include "base/errors.h"
#include "base/log.h"
#include "store/spill_format.h"

namespace rostrum {
namespace {

constexpr Duration kRetryInterval = std::chrono::seconds(1);
constexpr Duration kMinLogInterval = std::chrono::minutes(1);

Status WriteProbeFile(Disk& disk) {
  constexpr SpillFileId kProbeFile{.number = 0};
  const AlignedMemory sector(kSectorBytes);
  Status status = disk.CreateFile(kProbeFile, kSectorBytes);
  if (status.ok()) status = disk.Write(kProbeFile, 0, sector.bytes());
  const Status removal = disk.RemoveFile(kProbeFile);
  return status.ok() ? removal : status;
}

}  // namespace

DiskSpace::DiskSpace(std::shared_ptr<LoopHandle> handle, DiskQueue& queue, uint64_t capacity,
                     std::function<void()> on_space_freed)
    : handle_(std::move(handle)),
      loop_(handle_->loop()),
      queue_(queue),
      capacity_(capacity),
      on_space_freed_(std::move(on_space_freed)) {}

void DiskSpace::AddExistingFiles(std::span<const SpillFileInfo> files,
                                 const FreeSpace& free_space) {
  free_space_ = free_space;
  const Future<Status> creation(loop_);
  creation.SetValue({});
  for (const SpillFileInfo& file : files) {
    files_.emplace(file.id, File{.creation = creation, .block_count = 1});
    AddExistingBytes(file);
    next_file_number_ = std::max(next_file_number_, file.id.number + 1);
  }
}

void DiskSpace::AddExistingBytes(const SpillFileInfo& file) {
  File& entry = files_.at(file.id);
  entry.hole_bytes = file.hole_bytes;
  entry.allocated_bytes = file.size - file.hole_bytes;
  used_bytes_ += entry.allocated_bytes;
  extended_capacity_ = std::max(extended_capacity_, used_bytes_);
}

std::shared_ptr<DiskBlock> DiskSpace::AdoptBlock(SpillFileId id, Extent range) {
  std::shared_ptr<DiskBlock> block = MakeBlock(id, range);
  MarkWritten(*block);
  return block;
}

void DiskSpace::FinishAdoption(const SpillFileInfo& file, std::span<const Extent> ranges) {
  // A compressing filesystem allocates less than the blocks have, and may later need all of it.
  File& entry = files_.at(file.id);
  uint64_t block_bytes = 0;
  for (const Extent& range : ranges) block_bytes += range.length;
  const uint64_t uncounted_bytes = SubtractSaturating(block_bytes, entry.allocated_bytes);
  entry.hole_bytes -= uncounted_bytes;
  entry.allocated_bytes += uncounted_bytes;
  used_bytes_ += uncounted_bytes;
  extended_capacity_ = std::max(extended_capacity_, used_bytes_);

  uint64_t offset = 0;
  for (const Extent& range : ranges) {
    AddDeadRange(file.id, {offset, range.offset - offset});
    offset = range.GetEnd();
  }
  ReleaseBlock(file.id, {offset, AlignDown(file.size, kSectorBytes) - offset}, /*object_count=*/0);
}

std::shared_ptr<DiskBlock> DiskSpace::AllocateObjectBlock(uint64_t length) {
  if (length > GetAllocatableBytes()) return nullptr;
  return MakeBlock(CreateFile(/*is_pack=*/false, length), {0, length});
}

DiskSpace::BlockList DiskSpace::AllocatePackBlocks(std::span<const uint64_t> lengths) {
  const uint64_t total_length = std::reduce(lengths.begin(), lengths.end());
  if (total_length > open_pack_tail_.length) {
    if (total_length > GetAllocatableBytes()) return {};
    ClosePack();
    // The unused tail of a pack file must not keep a large object from a nearly full disk.
    const uint64_t size = std::clamp(AlignDown(GetAllocatableBytes() / 32, kSectorBytes),
                                     total_length, kMaxPackFileBytes);
    open_pack_ = CreateFile(/*is_pack=*/true, size);
    open_pack_tail_ = {0, size};
  }
  BlockList blocks;
  for (const uint64_t length : lengths) {
    blocks.push_back(MakeBlock(open_pack_, {open_pack_tail_.offset, length}));
    open_pack_tail_ = {open_pack_tail_.offset + length, open_pack_tail_.length - length};
  }
  return blocks;
}

Task<Status> DiskSpace::AwaitFileCreation(const DiskBlock& block) {
  return AwaitValue(files_.at(block.file).creation);
}

void DiskSpace::MarkWritten(DiskBlock& block) {
  block.write_number = ++files_.at(block.file).write_count;
  block.write_time = block.header_check_time = loop_.GetTime();
}

Task<Status> DiskSpace::SyncBlock(const DiskBlock& block) {
  ROSTRUM_CHECK(block.write_number != 0);
  File& file = files_.at(block.file);
  while (file.synced_write_count < block.write_number) {
    if (!file.sync) tasks_.Spawn(SyncFile(block.file, file.sync.emplace(loop_)));
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitValue(*file.sync));
  }
  co_return Status();
}

bool DiskSpace::HasFailedSync(const DiskBlock& block) const {
  const File& file = files_.at(block.file);
  return file.sync && file.sync->IsReady() && file.synced_write_count < block.write_number;
}

Task<> DiskSpace::SyncFile(SpillFileId id, Future<Status> result) {
  const std::shared_ptr<DiskBlock> file_reference = MakeBlock(id, {});
  File& file = files_.at(id);
  const uint64_t write_count = file.write_count;
  if (!file.has_sync_error) file.has_sync_error = std::make_shared<std::atomic<bool>>();
  const auto sync_file = [id, is_first = file.synced_write_count == 0,
                          has_error = file.has_sync_error](Disk& disk) {
    if (*has_error)
      return MakeError(ErrorCode::kIoError, "a stalled sync of spill file {:x} failed", id.number);
    const Status status = disk.SyncFile(id);
    *has_error = status.code() == ErrorCode::kIoError;
    return status.ok() && is_first ? disk.SyncDirectory() : status;
  };
  const DiskJob job{.io_class = IoClass::kMetadata, .run = sync_file};
  const Status status = co_await queue_.Run(job);
  if (status.ok()) file.synced_write_count = write_count;
  if (!status.ok()) RecordWriteError(status);
  // Linux reports a lost write only once, so a second sync would succeed without the data.
  if (status.code() != ErrorCode::kIoError) file.sync.reset();
  result.SetValue(status);
}

SpillFileId DiskSpace::CreateFile(bool is_pack, uint64_t size) {
  const SpillFileId id{next_file_number_++, is_pack};
  const Future<Status> creation(loop_);
  files_.emplace(id, File{creation, size});
  used_bytes_ += size;
  extended_capacity_ = std::max(extended_capacity_, used_bytes_);
  free_space_.flush_only_bytes -= SubtractSaturating(size, free_space_.byte_count);
  free_space_.byte_count = SubtractSaturating(free_space_.byte_count, size);
  --free_space_.file_count;
  // Other writers may have taken what `free_space_` counts, and the filesystem would grant the
  // logs' reserve. A flush may use part of that, and a durable put the bytes just freed for it.
  const uint64_t required_bytes =
      is_capacity_enforced_ ? std::min(size, SubtractSaturating(used_bytes_, measured_used_bytes_))
                            : 0;
  const auto insufficient_space = std::make_shared<std::optional<FreeSpace>>();
  const auto create_file = [id, size, required_bytes, insufficient_space](Disk& disk) {
    const Result<FreeSpace> space = disk.GetFreeSpace();
    if (!space.ok() || space->byte_count >= required_bytes) return disk.CreateFile(id, size);
    *insufficient_space = *space;
    return Status(ErrorCode::kBackpressure, "the filesystem of the spill files is full");
  };
  queue_.Submit({.io_class = IoClass::kMetadata, .run = create_file},
                [this, id, creation, size, insufficient_space](Status status) {
                  if (status.code() == ErrorCode::kAlreadyExists) {
                    foreign_files_.insert(id);
                    status = Status(ErrorCode::kIoError, status.message());
                  }
                  if (status.code() == ErrorCode::kBackpressure && *insufficient_space) {
                    RecordInsufficientSpace(id, **insufficient_space);
                  } else if (status.code() == ErrorCode::kBackpressure) {
                    RecordFullFilesystem(size);
                  } else if (!status.ok()) {
                    RecordWriteError(status);
                  }
                  creation.SetValue(status);
                });
  StartPunchingHoles();
  return id;
}

std::shared_ptr<DiskBlock> DiskSpace::MakeBlock(SpillFileId id, Extent range) {
  File& file = files_.at(id);
  ++file.block_count;
  std::shared_ptr<DiskBlock> new_block{
      new DiskBlock{id, range}, [this, handle = handle_](const DiskBlock* block) {
        handle->Post([this, id = block->file, range = block->range, count = block->objects.size()] {
          ReleaseBlock(id, range, count);
        });
        delete block;
      }};
  if (id.is_pack && range.length > 0) file.pack_blocks.push_back(new_block);
  return new_block;
}

void DiskSpace::ReleaseBlock(SpillFileId id, Extent range, size_t object_count) {
  if (--files_.at(id).block_count == 0) return tasks_.Spawn(RemoveFile(id));
  if (dead_bytes_ == 0) dead_object_count_ = 0;
  dead_object_count_ += object_count;
  AddDeadRange(id, range);
  StartPunchingHoles();
}

void DiskSpace::ClosePack() { AddDeadRange(open_pack_, std::exchange(open_pack_tail_, {})); }

void DiskSpace::AddDeadRange(SpillFileId id, Extent range) {
  if (range.length == 0) return;
  files_.at(id).dead_ranges.Free(range);
  files_with_dead_ranges_.insert(id);
  dead_bytes_ += range.length;
}

Task<> DiskSpace::RemoveFile(SpillFileId id) {
  if (id == open_pack_) ClosePack();
  const File file = std::move(files_.extract(id).mapped());
  files_with_dead_ranges_.erase(id);
  dead_bytes_ -= file.dead_ranges.free_bytes();
  ++removal_count_;
  co_await file.creation.Wait();
  const DiskJob removal{.io_class = IoClass::kReclaim,
                        .run = [id](Disk& disk) { return disk.RemoveFile(id); }};
  const bool is_foreign = foreign_files_.erase(id) > 0;
  for (Duration delay = kRetryInterval; !is_foreign; delay = std::min(2 * delay, kMinLogInterval)) {
    const Status status = co_await queue_.Run(removal);
    if (status.ok()) break;
    RecordWriteError(status);
    co_await Sleep(loop_, delay);
  }
  --removal_count_;
  ++free_space_.file_count;
  RecordFreedBytes(file.allocated_bytes);
}

void DiskSpace::StartPunchingHoles() {
  if (dead_bytes_ > 0 && hole_punching_.GetTaskCount() == 0) hole_punching_.Spawn(PunchHoles());
}

// Most pack files die as a whole, so holes are punched only when the space is needed, or when the
// next process would have to verify and offer many retired objects.
Task<> DiskSpace::PunchHoles() {
  constexpr size_t kMaxDeadObjectCount = 16384;
  // A count of ranges ends the pass although further blocks are released during it.
  size_t range_count = 0;
  if (dead_object_count_ > kMaxDeadObjectCount) range_count = std::exchange(dead_object_count_, 0);
  for (; dead_bytes_ > (range_count > 0 ? 0 : GetAvailableBytes() / 16);
       range_count = SubtractSaturating(range_count, 1)) {
    const SpillFileId id = *files_with_dead_ranges_.begin();
    const std::shared_ptr<DiskBlock> file_reference = MakeBlock(id, {});
    File& file = files_.at(id);
    const Extent range = file.dead_ranges.GetLargestRange();
    file.dead_ranges.AllocateExtent(range);
    dead_bytes_ -= range.length;
    if (file.dead_ranges.free_bytes() == 0) files_with_dead_ranges_.erase(id);
    co_await file.creation.Wait();  // The creation is a job of another class.
    if (foreign_files_.contains(id)) continue;
    auto punch = queue_.Run({.io_class = IoClass::kReclaim,
                             .run = [id, range](Disk& disk) { return disk.PunchHole(id, range); }});
    const Status status = co_await punch;
    const uint64_t hole_bytes = std::min(file.hole_bytes, range.length);
    file.hole_bytes -= hole_bytes;
    if (!status.ok()) {
      // The range is reclaimed with its file. After a stall, the hole may still appear.
      if (status.code() != ErrorCode::kUnavailable)
        RecordUnpunchedBytes(id, range.length - hole_bytes);
      continue;
    }
    file.allocated_bytes -= range.length - hole_bytes;
    RecordFreedBytes(range.length - hole_bytes);
  }
}

// NFS before 4.2 cannot punch holes. The threshold bounds both the unused space and the rewrites.
void DiskSpace::RecordUnpunchedBytes(SpillFileId id, uint64_t byte_count) {
  File& file = files_.at(id);
  file.unpunched_bytes += byte_count;
  if (file.unpunched_bytes <= file.allocated_bytes / 8) return;
  if (id == open_pack_) ClosePack();
  for (const std::weak_ptr<DiskBlock>& block : std::exchange(file.pack_blocks, {}))
    on_block_of_sparse_file_(block);
}

std::shared_ptr<void> DiskSpace::AllowExcess(uint64_t byte_count) {
  allowed_excess_bytes_ += byte_count;
  return {this, [byte_count](DiskSpace* self) { self->allowed_excess_bytes_ -= byte_count; }};
}

void DiskSpace::RecordFreedBytes(uint64_t byte_count) {
  used_bytes_ -= byte_count;
  SetReusableBytes(reusable_bytes_);
  free_space_.byte_count += byte_count;
  on_space_freed_();
}

void DiskSpace::SetReusableBytes(uint64_t byte_count) {
  reusable_bytes_ = byte_count;
  extended_capacity_ = std::clamp(used_bytes_ + byte_count, capacity_, extended_capacity_);
}

void DiskSpace::SetCapacityEnforced(bool is_enforced) {
  is_capacity_enforced_ = is_enforced;
  if (is_enforced && GetExcessBytes() > 0) ClosePack();
}

Task<> DiskSpace::AwaitReclamation() {
  constexpr Duration kPollInterval = std::chrono::milliseconds(1);
  co_await Sleep(loop_, kPollInterval);  // A block is released in a later callback.
  while (write_error_.ok() && hole_punching_.GetTaskCount() + removal_count_ > 0)
    co_await Sleep(loop_, kPollInterval);
}

std::vector<SpillFileInfo> DiskSpace::SampleFiles(size_t count) {
  std::vector<SpillFileInfo> sample;
  const auto add_if_written = [&](SpillFileId id, const File& file) {
    if (file.write_count > 0) sample.push_back({id, file.allocated_bytes});
  };
  if (files_.size() > count) add_if_written(files_.begin()->first, files_.begin()->second);
  // The additional step of a complete cycle makes each file the last of a sample in turn.
  for (size_t step = 0; !files_.empty() && step < std::min(count, files_.size() + 1); ++step) {
    auto entry = files_.upper_bound(last_sampled_file_);
    if (entry == files_.end()) entry = files_.begin();
    last_sampled_file_ = entry->first;
    add_if_written(entry->first, entry->second);
  }
  return sample;
}

bool DiskSpace::RecordFileCheck(SpillFileId id, bool has_failed) {
  const auto entry = files_.find(id);
  if (entry == files_.end()) return false;
  const bool had_failed = std::exchange(entry->second.has_failed_check, has_failed);
  return has_failed && !had_failed;
}

void DiskSpace::SetDiskFailure(const Status& failure) {
  disk_failure_ = failure;
  ClosePack();
  on_space_freed_();
}

void DiskSpace::RecordFullFilesystem(uint64_t refused_size) {
  discovered_capacity_ = std::min(discovered_capacity_, used_bytes_ - refused_size);
  discovery_expiry_time_ = loop_.MakeDeadline(3 * kRetryInterval);
  ClosePack();
}

// Unlike RecordFullFilesystem, it leaves a flush its part of the logs' reserve.
void DiskSpace::RecordInsufficientSpace(SpillFileId refused_file, const FreeSpace& free_space) {
  // The file was never created, so its removal must not add to the free space.
  if (const auto entry = files_.find(refused_file); entry != files_.end())
    used_bytes_ -= std::exchange(entry->second.allocated_bytes, 0);
  free_space_ = free_space;
  measured_used_bytes_ = used_bytes_;
  if (refused_file == open_pack_) ClosePack();
}

void DiskSpace::RecordWriteError(const Status& error) {
  if (!write_error_.ok()) return;
  write_error_ = error;
  ClosePack();
  if (loop_.HasPassed(next_log_time_)) {
    next_log_time_ = loop_.MakeDeadline(kMinLogInterval);
    Log(LogLevel::kWarning, "spill is suspended until the disk accepts writes: {}",
        error.message());
  }
  tasks_.Spawn(ProbeUntilWritable());
}

Task<> DiskSpace::ProbeUntilWritable() {
  const DiskJob probe{.io_class = IoClass::kMetadata, .run = WriteProbeFile};
  while (!write_error_.ok()) {
    co_await Sleep(loop_, kRetryInterval);
    RefreshFreeSpace();
    write_error_ = co_await queue_.Run(probe);
  }
  on_space_freed_();
}

void DiskSpace::RefreshFreeSpace() {
  if (!loop_.HasPassed(next_refresh_time_)) return;
  next_refresh_time_ = kNoDeadline;
  const auto free_space = std::make_shared<Result<FreeSpace>>(FreeSpace());
  const auto read_free_space = [free_space](Disk& disk) {
    *free_space = disk.GetFreeSpace();
    return free_space->status();
  };
  queue_.Submit({.io_class = IoClass::kMetadata, .run = read_free_space},
                [this, free_space](const Status& status) {
                  next_refresh_time_ = loop_.MakeDeadline(kRetryInterval);
                  free_space_refreshed_.NotifyAll();
                  if (!status.ok()) return RecordWriteError(status);
                  free_space_ = **free_space;
                  measured_used_bytes_ = used_bytes_;
                  if (loop_.HasPassed(discovery_expiry_time_)) discovered_capacity_ = UINT64_MAX;
                  StartPunchingHoles();
                  on_space_freed_();
                });
}

Task<> DiskSpace::MeasureFreeSpace() {
  if (next_refresh_time_ != kNoDeadline) next_refresh_time_ = loop_.GetTime();
  RefreshFreeSpace();
  co_await free_space_refreshed_.Wait();
}

uint64_t DiskSpace::EstimateInodeCapacity() const {
  const uint64_t file_size = files_.empty() ? kMaxObjectBytes : used_bytes_ / files_.size() + 1;
  return std::min(free_space_.file_count, UINT64_MAX / file_size) * file_size;
}

uint64_t DiskSpace::GetFlushableBytes() const {
  return std::min({free_space_.byte_count + free_space_.flush_only_bytes, EstimateInodeCapacity(),
                   SubtractSaturating(discovered_capacity_, used_bytes_)});
}

std::string DiskSpace::DescribeLimit() const {
  if (GetAvailableBytes() == SubtractSaturating(extended_capacity_, used_bytes_)) return "--disk";
  return fmt::format("the free {} of {}",
                     GetAvailableBytes() == EstimateInodeCapacity() ? "inodes" : "space or quota",
                     GetDirectoryOption());
}

uint64_t DiskSpace::GetAvailableBytes() const {
  return write_error_.ok() && disk_failure_.ok() ? GetUnusedBytes() : 0;
}

uint64_t DiskSpace::GetExpectedBytes() const {
  const bool is_only_stalled =
      is_shared_ && MayHoldSoleCopies() &&
      (write_error_.ok() || write_error_.code() == ErrorCode::kUnavailable);
  return is_only_stalled ? GetUnusedBytes() : GetAvailableBytes();
}

uint64_t DiskSpace::GetUnusedBytes(uint64_t excess_bytes) const {
  return std::min({SubtractSaturating(extended_capacity_ + excess_bytes, used_bytes_),
                   free_space_.byte_count, GetFlushableBytes()});
}

uint64_t DiskSpace::GetEffectiveCapacity() const {
  const auto free_bytes =
      static_cast<double>(std::min(free_space_.byte_count, GetFlushableBytes()));
  return std::min(capacity_, used_bytes_ + static_cast<uint64_t>(filesystem_share_ * free_bytes));
}

uint64_t DiskSpace::GetAllocatableBytes() const {
  if (!write_error_.ok() || (is_capacity_enforced_ && !disk_failure_.ok())) return 0;
  if (is_capacity_enforced_) return GetUnusedBytes(allowed_excess_bytes_);
  return SubtractSaturating(GetFlushableBytes(), compaction_reserve_bytes_);
}

uint64_t DiskSpace::GetAvailablePackBytes() const {
  return std::max(GetAvailableBytes(), open_pack_tail_.length);
}

std::string DiskSpace::DescribeError() const {
  if (!disk_failure_.ok()) return disk_failure_.message();
  const bool is_full = free_space_.byte_count == 0 || discovered_capacity_ != UINT64_MAX;
  if (write_error_.ok() && is_full && used_bytes_ < capacity_) {
    return fmt::format("the filesystem of {} is full", GetDirectoryOption());
  }
  return write_error_.message();
}

}  // namespace rostrum
