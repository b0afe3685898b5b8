#include "support/simulated_disk.h"

#include <algorithm>
#include <deque>

#include "base/errors.h"
#include "base/notifier.h"
#include "store/aligned_memory.h"

namespace rostrum {

class SimulatedDisk::Handle final : public Disk {
 public:
  Handle(SimulatedDisk& disk, EventLoop& loop) : disk_(disk), loop_(loop) {}

  void RunInBackground(std::function<void()> job) override { jobs_.Spawn(RunJob(std::move(job))); }

  Result<std::vector<SpillFileInfo>> ListFiles() override {
    std::vector<SpillFileInfo> infos;
    for (const auto& [id, file] : disk_.files) {
      const uint64_t size = file.contents.size();
      infos.push_back({.id = id, .size = size, .hole_bytes = CountHoleBytes(file)});
    }
    return infos;
  }

  Result<uint64_t> ReadFileSize(SpillFileId file) override {
    return disk_.files.at(file).contents.size();
  }

  Result<FreeSpace> GetFreeSpace() override {
    const uint64_t reserve = disk_.conditions.log_reserve_bytes;
    const uint64_t spill_bytes = SubtractSaturating(GetFreeBytes(), reserve);
    return FreeSpace{
        .byte_count = spill_bytes,
        .flush_only_bytes = SubtractSaturating(GetFreeBytes(), reserve / 2) - spill_bytes};
  }

  std::optional<WriteLimit> ReadWriteLimit() override { return disk_.conditions.write_limit; }

  Status Probe() override {
    const Conditions& conditions = disk_.conditions;
    if (conditions.fails_writes) return MakeIoError();
    if (GetFreeBytes() < kSectorBytes) return {ErrorCode::kBackpressure, "No space left on device"};
    return conditions.fails_syncs || conditions.fails_reads ? MakeIoError() : Status();
  }

  Status CheckFileExists(SpillFileId file) override {
    if (disk_.files.contains(file)) return {};
    return {ErrorCode::kCorruption, "No such file or directory"};
  }

  Status CreateFile(SpillFileId file, uint64_t size) override {
    if (disk_.conditions.fails_writes) return MakeIoError();
    if (size > GetFreeBytes()) return {ErrorCode::kBackpressure, "No space left on device"};
    if (disk_.files.emplace(file, File{Bytes(size), size}).second) return {};
    return {ErrorCode::kAlreadyExists, "File exists"};
  }

  Status RemoveFile(SpillFileId file) override {
    constexpr size_t kMaxUnsyncedRemovalCount = 4;
    FileMap& removals = disk_.unsynced_removals_;
    removals.insert(disk_.files.extract(file));
    if (removals.size() > kMaxUnsyncedRemovalCount) removals.erase(removals.begin());
    return {};
  }

  Status Read(SpillFileId file, uint64_t offset, MutableByteView buffer) override {
    ++disk_.read_count;
    transferred_bytes_ += buffer.size();
    if (disk_.conditions.fails_reads) return MakeIoError();
    ROSTRUM_RETURN_IF_ERROR(CheckFileExists(file));
    const std::optional<uint64_t> unreadable_offset = disk_.files.at(file).unreadable_offset;
    if (unreadable_offset >= offset && unreadable_offset < offset + buffer.size())
      return MakeIoError();
    const Result<MutableByteView> sectors = FindSectors(file, {offset, buffer.size()});
    if (sectors.ok()) std::copy(sectors->begin(), sectors->end(), buffer.begin());
    return sectors.status();
  }

  Status Write(SpillFileId file, uint64_t offset, ByteView data) override {
    if (disk_.conditions.fails_writes) return MakeIoError();
    const Result<MutableByteView> sectors = FindSectors(file, {offset, data.size()});
    ROSTRUM_RETURN_IF_ERROR(sectors);
    std::copy(data.begin(), data.end(), sectors->begin());
    std::vector<uint64_t>& unsynced_offsets = disk_.files.at(file).unsynced_sector_offsets;
    for (uint64_t i = 0; i < data.size(); i += kSectorBytes) unsynced_offsets.push_back(offset + i);
    ++disk_.write_count;
    transferred_bytes_ += data.size();
    return {};
  }

  Status PunchHole(SpillFileId file, Extent range) override {
    if (!disk_.conditions.supports_holes) return {ErrorCode::kIoError, "Operation not supported"};
    const Result<MutableByteView> sectors = FindSectors(file, range);
    ROSTRUM_RETURN_IF_ERROR(sectors);
    std::ranges::fill(*sectors, std::byte{});
    File& entry = disk_.files.at(file);
    for (uint64_t offset = range.offset; offset < range.GetEnd(); offset += kSectorBytes) {
      if (entry.hole_offsets.insert(offset).second)
        entry.allocated_bytes = SubtractSaturating(entry.allocated_bytes, kSectorBytes);
    }
    return {};
  }

  Result<Bytes> ReadReserveUsage() override {
    if (disk_.conditions.fails_reads) return MakeIoError();
    if (disk_.reserve_usage.empty()) return Status(ErrorCode::kNotFound, "No such file");
    return disk_.reserve_usage;
  }

  Status WriteReserveUsage(ByteView contents) override {
    if (disk_.conditions.fails_writes) return MakeIoError();
    disk_.reserve_usage = CopyBytes(contents);
    return {};
  }

  Status SyncFile(SpillFileId file) override {
    if (disk_.conditions.fails_writes || disk_.conditions.fails_syncs ||
        !disk_.files.contains(file))
      return MakeIoError();
    disk_.files.at(file).unsynced_sector_offsets.clear();
    ++disk_.sync_count;
    return {};
  }

  Status SyncDirectory() override {
    for (auto& [id, file] : disk_.files) file.is_name_synced = true;
    disk_.unsynced_removals_.clear();
    return {};
  }

 private:
  static Status MakeIoError() { return {ErrorCode::kIoError, "Input/output error"}; }

  static uint64_t CountHoleBytes(const File& file) {
    return std::min(file.contents.size(), file.hole_offsets.size() * kSectorBytes);
  }

  uint64_t GetFreeBytes() const {
    return SubtractSaturating(disk_.conditions.filesystem_bytes, disk_.GetAllocatedBytes());
  }

  Task<> RunJob(std::function<void()> job) {
    const Conditions& conditions = disk_.conditions;
    const uint64_t range = (conditions.max_delay - conditions.min_delay).count() + 1;
    co_await Sleep(loop_, conditions.min_delay + Duration(loop_.GenerateRandom() % range));
    if (conditions.seek_time != Duration::zero() || conditions.bytes_per_second != 0) {
      queued_jobs_.push_back(std::move(job));
      if (device_.GetTaskCount() == 0) device_.Spawn(RunQueuedJobs());
      co_return;
    }
    while (conditions.is_hung) co_await Sleep(loop_, std::chrono::milliseconds(500));
    job();
  }

  Task<> RunQueuedJobs() {
    const Conditions& conditions = disk_.conditions;
    for (; !queued_jobs_.empty(); queued_jobs_.pop_front()) {
      co_await Sleep(loop_, conditions.seek_time);
      while (conditions.is_hung) co_await Sleep(loop_, std::chrono::milliseconds(500));
      transferred_bytes_ = 0;
      std::exchange(queued_jobs_.front(), nullptr)();
      if (conditions.bytes_per_second == 0) continue;
      co_await Sleep(loop_,
                     Duration(transferred_bytes_ * std::nano::den / conditions.bytes_per_second));
    }
  }

  Result<MutableByteView> FindSectors(SpillFileId id, Extent range) {
    ROSTRUM_CHECK(range.offset % kSectorBytes == 0 && range.length % kSectorBytes == 0);
    const auto file = disk_.files.find(id);
    if (file == disk_.files.end()) return Status(ErrorCode::kIoError, "No such file or directory");
    if (range.GetEnd() > file->second.contents.size()) {
      return Status(ErrorCode::kCorruption, "the file is truncated");
    }
    return MutableByteView(file->second.contents).subspan(range.offset, range.length);
  }

  SimulatedDisk& disk_;
  EventLoop& loop_;
  std::deque<std::function<void()>> queued_jobs_;
  uint64_t transferred_bytes_ = 0;  // By the current job.
  TaskGroup device_;
  TaskGroup jobs_;
};

std::unique_ptr<Disk> SimulatedDisk::Open(EventLoop& loop) {
  return std::make_unique<Handle>(*this, loop);
}

void SimulatedDisk::LosePower(EventLoop& loop) {
  const auto is_lost = [&] { return loop.GenerateRandom() % 2 == 0; };
  std::erase_if(unsynced_removals_, [&](const auto& /*entry*/) { return !is_lost(); });
  files.merge(std::exchange(unsynced_removals_, {}));
  std::erase_if(files,
                [&](const auto& entry) { return !entry.second.is_name_synced && is_lost(); });
  for (auto& [id, file] : files) {
    for (const uint64_t offset : std::exchange(file.unsynced_sector_offsets, {})) {
      if (is_lost()) std::fill_n(&file.contents[offset], kSectorBytes, std::byte{});
    }
    file.is_name_synced = true;
  }
}

bool SimulatedDisk::FlipRandomBit(EventLoop& loop) {
  if (files.empty()) return false;
  const auto file_index = static_cast<ptrdiff_t>(loop.GenerateRandom() % files.size());
  Bytes& contents = std::next(files.begin(), file_index)->second.contents;
  const uint64_t bit_index = loop.GenerateRandom() % (8 * contents.size());
  contents[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
  return true;
}

uint64_t SimulatedDisk::GetAllocatedBytes() const {
  uint64_t byte_count = 0;
  for (const auto& [id, file] : files) byte_count += file.allocated_bytes;
  return byte_count;
}

}  // namespace rostrum
