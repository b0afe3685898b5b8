#include "store/disk_tier.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/for_each_index.h"
#include "base/log.h"
#include "store/file_scan.h"

namespace rostrum {
namespace {

constexpr size_t kChunkWindowSize = 4;

Status MakeDiskFullError() { return {ErrorCode::kBackpressure, "the disk tier has no space"}; }
Status MakeRemovalError() { return {ErrorCode::kNotFound, "the copy was removed"}; }

StagingPool CreateInlineReadPool(const std::shared_ptr<LoopHandle>& handle) {
  return {handle, /*max_buffer_count=*/12, /*buffer_bytes=*/kMaxInlineBytes + kSectorBytes};
}

// Reads the first `length` bytes of `block`, or more if its header is longer.
Status ReadHeader(Disk& disk, const DiskBlock& block, uint64_t length) {
  const AlignedMemory sectors(length);
  ROSTRUM_RETURN_IF_ERROR(disk.Read(block.file, block.range.offset, sectors.bytes()));
  const Result<uint64_t> header_size = DecodeHeaderSize(sectors.bytes());
  if (header_size.ok() && *header_size > length && *header_size <= block.range.length) {
    return ReadHeader(disk, block, AlignUp(*header_size, kSectorBytes));
  }
  const Status status = DecodeBlockHeader(sectors.bytes(), block.file, block.range.offset).status();
  if (status.ok()) return {};
  return MakeError(ErrorCode::kCorruption, "spill file {:x}: {}", block.file.number,
                   status.message());
}

}  // namespace

// Forwards the calls of transfer threads to the loop.
class DiskTier::Stager final : public ChunkStager {
 public:
  Stager(std::shared_ptr<LoopHandle> handle, DiskTier& tier)
      : handle_(std::move(handle)), tier_(&tier) {}

  void ReadChunk(std::shared_ptr<StoredCopy> copy, DiskLocation location, uint32_t index,
                 Copy::ChunkCallback on_chunk) override {
    Spawn(&DiskTier::ServeChunkRead, std::move(copy), std::move(location), index,
          std::move(on_chunk));
  }

  void AcquireWriteBuffer(uint32_t length, Copy::ChunkCallback on_buffer) override {
    Spawn(&DiskTier::ServeWriteBuffer, length, std::move(on_buffer));
  }

  void WriteChunk(std::shared_ptr<StoredCopy> copy, uint32_t index, ChunkBuffer buffer) override {
    Spawn(&DiskTier::ServeChunkWrite, std::move(copy), index, std::move(buffer));
  }

 private:
  template <typename... Args>
  void Spawn(Task<> (DiskTier::*method)(Args...), Args... args) {
    handle_->Post([tier = tier_, method, ... args = std::move(args)]() mutable {
      tier->tasks_.Spawn((tier->*method)(std::move(args)...));
    });
  }

  std::shared_ptr<LoopHandle> handle_;
  DiskTier* tier_;
};

DiskTier::DiskTier(const std::shared_ptr<LoopHandle>& handle, DiskQueue& queue, DiskSpace& space)
    : loop_(handle->loop()),
      queue_(queue),
      space_(space),
      stager_(std::make_shared<Stager>(handle, *this)),
      send_buffers_(handle, /*max_buffer_count=*/32),
      receive_buffers_(handle, /*max_buffer_count=*/16),
      write_buffers_(handle, /*max_buffer_count=*/12),
      load_buffers_(handle, /*max_buffer_count=*/12),
      inline_read_buffers_{CreateInlineReadPool(handle), CreateInlineReadPool(handle),
                           CreateInlineReadPool(handle)} {}

DiskLocation DiskTier::AllocateFile(const ObjectDescriptor& object) {
  const BlockLayout layout(object);
  return {space_.AllocateObjectBlock(layout.GetLength()), layout.GetDataOffset()};
}

Task<Status> DiskTier::WriteCopy(std::shared_ptr<StoredCopy> copy) {
  const ObjectDescriptor& object = copy->GetDescriptor();
  DiskLocation location = copy->GetDiskLocation();
  const std::shared_ptr<ArenaBuffer> memory = copy->PinMemory();
  if (memory || location.is_suspect || space_.HasFailedSync(*location.block)) {
    location = AllocateFile(object);
    if (!location.block) co_return MakeDiskFullError();
    const IndexedOperation write_chunk = [&](uint32_t index) {
      return SpillChunk(*copy, location, index);
    };
    ROSTRUM_CO_RETURN_IF_ERROR(
        co_await RunForEachIndex(loop_, object.GetChunkCount(), kChunkWindowSize, write_chunk));
  }
  // The header goes last, so a file that a crash interrupts is discarded without being read.
  const auto header = std::make_shared<AlignedMemory>(location.offset);
  EncodeBlockHeader({location.block->file, 0, {{object, copy->GetChunkChecksums()}}},
                    header->bytes());
  const Status status =
      co_await WriteSectors(location.block, 0, header->bytes(), header,
                            /*is_spill=*/memory != nullptr, memory ? copy.get() : nullptr);
  // The file may be gone, while the copy already counts as a replica and has no other bytes.
  const bool may_be_damaged = !status.ok() && status.code() != ErrorCode::kUnavailable &&
                              location == copy->GetDiskLocation();
  if (may_be_damaged && on_read_error_) on_read_error_(object.id);
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  location.block->objects.assign(1, object.id);
  space_.MarkWritten(*location.block);
  copy->SetDiskLocation(std::move(location));
  co_return Status();
}

Task<Status> DiskTier::SpillChunk(StoredCopy& copy, const DiskLocation& location, uint32_t index) {
  if (!copy.is_in_store) co_return MakeRemovalError();
  const std::shared_ptr<ArenaBuffer> memory = copy.PinMemory();
  if (!memory) co_return co_await RelocateChunk(copy, location, index);
  const uint64_t offset = location.offset + copy.GetDescriptor().GetChunkOffset(index);
  co_return co_await WriteSectors(location.block, offset, memory->GetChunk(index), memory,
                                  /*is_spill=*/true, &copy);
}

Task<Status> DiskTier::RelocateChunk(StoredCopy& copy, const DiskLocation& location,
                                     uint32_t index) {
  const DiskLocation source = copy.GetDiskLocation();
  const StagingPool::Buffer buffer = co_await write_buffers_.Acquire();
  const auto chunk = co_await ReadChunk(copy, source, index, buffer->bytes().data(), buffer);
  ROSTRUM_CO_RETURN_IF_ERROR(chunk);
  // A chunk in a pack file does not start at a sector boundary.
  const MutableByteView data = buffer->bytes().first(chunk->data.size());
  std::memmove(data.data(), chunk->data.data(), data.size());
  const uint64_t offset = location.offset + copy.GetDescriptor().GetChunkOffset(index);
  co_return co_await WriteSectors(location.block, offset, data, buffer);
}

Task<Status> DiskTier::WriteBatch(PackBatch batch) {
  const Result<std::vector<DiskLocation>> locations =
      co_await WritePackBlocks(batch, /*is_spill=*/true);
  ROSTRUM_CO_RETURN_IF_ERROR(locations);
  for (size_t index = 0; index < locations->size(); ++index)
    batch.copies()[index]->SetDiskLocation((*locations)[index]);
  co_return Status();
}

Task<Result<std::vector<DiskLocation>>> DiskTier::WritePackBlocks(PackBatch& batch, bool is_spill) {
  const DiskSpace::BlockList blocks = space_.AllocatePackBlocks(batch.block_lengths());
  if (blocks.empty()) co_return MakeDiskFullError();
  const StagingPool::Buffer buffer = co_await write_buffers_.Acquire();
  const uint64_t start = blocks.front()->range.offset;
  const MutableByteView data = buffer->bytes().first(blocks.back()->range.GetEnd() - start);
  std::vector<DiskLocation> locations = batch.EncodeBlocks(blocks, data);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await WriteSectors(blocks.front(), start, data, buffer, is_spill));
  for (const std::shared_ptr<DiskBlock>& block : blocks) space_.MarkWritten(*block);
  co_return locations;
}

Task<Status> DiskTier::WriteSectors(std::shared_ptr<DiskBlock> block, uint64_t offset,
                                    ByteView data, std::shared_ptr<void> pin, bool is_spill,
                                    const StoredCopy* spilled_copy) {
  ROSTRUM_CO_RETURN_IF_ERROR(co_await space_.AwaitFileCreation(*block));
  ByteView remaining(data.data(), AlignUp(data.size(), kSectorBytes));
  while (!remaining.empty()) {
    if (spilled_copy != nullptr && !spilled_copy->is_in_store) co_return MakeRemovalError();
    const ByteView sectors =
        is_spill ? remaining.first(std::min(remaining.size(), queue_.GetSpillWriteSize()))
                 : remaining;
    const auto write_sectors = [block, offset, sectors, pin](Disk& disk) {
      return disk.Write(block->file, offset, sectors);
    };
    DiskJob job{IoClass::kWrite, sectors.size(), write_sectors, is_spill};
    if (spilled_copy != nullptr) job.spilled_object = spilled_copy->GetDescriptor().id;
    const Status status = co_await queue_.Run(std::move(job));
    if (status.code() == ErrorCode::kCancelled) co_return MakeRemovalError();
    if (!status.ok()) {
      space_.RecordWriteError(status);
      co_return status;
    }
    written_bytes_ += sectors.size();
    offset += sectors.size();
    remaining = remaining.subspan(sectors.size());
  }
  co_return Status();
}

Task<Status> DiskTier::ReadCopy(std::shared_ptr<StoredCopy> copy,
                                std::shared_ptr<ArenaBuffer> destination) {
  const DiskLocation location = copy->GetDiskLocation();
  const IndexedOperation load_chunk = [&](uint32_t index) {
    return LoadChunk(*copy, location, index, destination);
  };
  co_return co_await RunForEachIndex(loop_, copy->GetDescriptor().GetChunkCount(), kChunkWindowSize,
                                     load_chunk);
}

Task<Status> DiskTier::ConfirmCopy(std::shared_ptr<StoredCopy> copy) {
  const std::shared_ptr<DiskBlock> block = copy->GetDiskLocation().block;
  ROSTRUM_CO_RETURN_IF_ERROR(co_await ReadCopy(copy, nullptr));
  co_return co_await space_.SyncBlock(*block);
}

Task<Status> DiskTier::VerifyHeader(std::shared_ptr<DiskBlock> block) {
  const TimePoint start_time = loop_.GetTime();
  const DiskJob job{IoClass::kRead, kSectorBytes,
                    [block](Disk& disk) { return ReadHeader(disk, *block, kSectorBytes); }};
  ROSTRUM_CO_RETURN_IF_ERROR(co_await queue_.Run(job));
  block->header_check_time = start_time;
  co_return Status();
}

Task<Status> DiskTier::WriteInlineData(const StoredCopy& copy, ByteView data) {
  return RunDirectWrite(StageAndWriteData(copy, data), data.size());
}

Task<Status> DiskTier::StageAndWriteData(const StoredCopy& copy, ByteView data) {
  const DiskLocation location = copy.GetDiskLocation();
  const StagingPool::Buffer buffer = co_await write_buffers_.Acquire();
  const MutableByteView staged_data = buffer->bytes().first(data.size());
  std::copy(data.begin(), data.end(), staged_data.begin());
  co_return co_await WriteSectors(location.block, location.offset, staged_data, buffer);
}

Task<Result<Bytes>> DiskTier::ReadInlineData(const StoredCopy& copy, ReadClass read_class) {
  if (copy.GetDescriptor().size == 0) co_return Bytes();
  const DiskLocation location = copy.GetDiskLocation();
  const StagingPool::Buffer buffer = co_await inline_read_buffers_[ToInteger(read_class)].Acquire();
  const auto chunk = co_await ReadChunk(copy, location, 0, buffer->bytes().data(), buffer);
  ROSTRUM_CO_RETURN_IF_ERROR(chunk);
  co_return CopyBytes(chunk->data);
}

Task<Status> DiskTier::LoadChunk(const StoredCopy& copy, const DiskLocation& location,
                                 uint32_t index, std::shared_ptr<ArenaBuffer> destination) {
  const bool is_aligned = !location.block->file.is_pack && !copy.GetDescriptor().IsInline();
  if (destination && is_aligned) {
    std::byte* sectors = destination->GetChunk(index).data();
    const auto chunk = co_await ReadChunk(copy, location, index, sectors, destination);
    co_return chunk.status();
  }
  const StagingPool::Buffer buffer = co_await load_buffers_.Acquire();
  const auto chunk = co_await ReadChunk(copy, location, index, buffer->bytes().data(), buffer);
  if (chunk.ok() && !destination)
    read_bytes_ -= chunk->data.size();  // Verification does not count.
  if (chunk.ok() && destination) {
    std::copy(chunk->data.begin(), chunk->data.end(), destination->GetChunk(index).begin());
  }
  co_return chunk.status();
}

Task<Result<ChunkBuffer>> DiskTier::ReadChunk(const StoredCopy& copy, const DiskLocation& location,
                                              uint32_t index, std::byte* sectors,
                                              std::shared_ptr<void> pin) {
  const ObjectDescriptor& object = copy.GetDescriptor();
  const uint64_t offset = location.offset + object.GetChunkOffset(index);
  const uint64_t padding = offset % kSectorBytes;
  const MutableByteView buffer(sectors,
                               AlignUp(padding + object.GetChunkLength(index), kSectorBytes));
  const ChunkBuffer chunk{.data = buffer.subspan(padding, object.GetChunkLength(index)),
                          .checksum = copy.GetChunkChecksum(index),
                          .pin = std::move(pin)};
  const auto read_and_verify = [block = location.block, start = offset - padding, buffer, chunk,
                                index](Disk& disk) {
    ROSTRUM_RETURN_IF_ERROR(disk.Read(block->file, start, buffer));
    if (ComputeChecksum(chunk.data) == chunk.checksum) return Status();
    return MakeError(ErrorCode::kCorruption, "chunk {} in spill file {:x} fails its checksum",
                     index, block->file.number);
  };
  auto read = queue_.Run({IoClass::kRead, buffer.size(), read_and_verify});
  const Status status = co_await read;
  if (!status.ok()) {
    if (status.code() != ErrorCode::kUnavailable && on_read_error_) on_read_error_(object.id);
    co_return status;
  }
  read_bytes_ += chunk.data.size();
  co_return chunk;
}

Task<> DiskTier::ServeChunkRead(std::shared_ptr<StoredCopy> copy, DiskLocation location,
                                uint32_t index, Copy::ChunkCallback on_chunk) {
  auto read = queue_.RunUnlessHung(ReadChunkToSend(*copy, location, index), IoClass::kRead,
                                   copy->GetDescriptor().size);
  auto chunk = co_await read;
  if (chunk.code() == ErrorCode::kAlreadyExists)
    co_return copy->ReadChunk(index, std::move(on_chunk));
  on_chunk(std::move(chunk));
}

Task<Result<ChunkBuffer>> DiskTier::ReadChunkToSend(const StoredCopy& copy,
                                                    const DiskLocation& location, uint32_t index) {
  // A load that is in progress will have the chunk.
  if (copy.disk_operation) co_await copy.disk_operation->Wait();
  if (copy.IsInMemory()) co_return Status(ErrorCode::kAlreadyExists, "the copy is in RAM");
  const StagingPool::Buffer buffer = co_await send_buffers_.Acquire();
  co_return co_await ReadChunk(copy, location, index, buffer->bytes().data(), buffer);
}

Task<Status> DiskTier::RunDirectWrite(Task<Status> write, uint64_t object_size) {
  auto guarded_write = queue_.RunUnlessHung(std::move(write), IoClass::kWrite, object_size);
  const Status status = co_await guarded_write;
  // The put's next attempt must go elsewhere.
  if (status.code() == ErrorCode::kUnavailable) space_.RecordWriteError(status);
  co_return status;
}

Task<> DiskTier::ServeWriteBuffer(uint32_t length, Copy::ChunkCallback on_buffer) {
  const StagingPool::Buffer buffer = co_await receive_buffers_.Acquire();
  on_buffer(ChunkBuffer{.data = buffer->bytes().first(length), .pin = buffer});
}

Task<> DiskTier::ServeChunkWrite(std::shared_ptr<StoredCopy> copy, uint32_t index,
                                 ChunkBuffer buffer) {
  if (copy->IsChunkReady(index)) co_return;
  const DiskLocation location = copy->GetDiskLocation();
  const uint64_t offset = location.offset + copy->GetDescriptor().GetChunkOffset(index);
  auto write = RunDirectWrite(WriteSectors(location.block, offset, buffer.data, buffer.pin),
                              copy->GetDescriptor().size);
  const Status status = co_await write;
  if (status.ok()) {
    copy->MarkChunkReady(index, buffer.checksum);
  } else {
    copy->Fail(status);
  }
}

std::vector<SpillFileInfo> DiskTier::ListUnreadableFiles() const {
  std::vector<SpillFileInfo> files;
  files.reserve(unreadable_files_.size());
  for (const auto& [id, file] : unreadable_files_) files.push_back(file.info);
  return files;
}

std::string DiskTier::DescribeUnreadableFiles() const {
  for (const auto& [id, file] : unreadable_files_) {
    if (file.error.code() == ErrorCode::kNotFound) continue;
    return fmt::format("{} spill files have had read errors since the start, such as {:016x}: {}",
                       unreadable_files_.size(), id.number, file.error.message());
  }
  return "";
}

Task<Status> DiskTier::ReadFileSize(SpillFileInfo& file) {
  const auto size = std::make_shared<Result<uint64_t>>(uint64_t{0});
  const DiskJob job{.io_class = IoClass::kMetadata, .run = [size, id = file.id](Disk& disk) {
                      *size = disk.ReadFileSize(id);
                      return size->status();
                    }};
  ROSTRUM_CO_RETURN_IF_ERROR(co_await RunUntilAnswered(loop_, queue_, job));
  file = {file.id, **size};
  space_.AddExistingBytes(file);
  co_return Status();
}

Task<CopyList> DiskTier::RecoverFile(SpillFileInfo file) {
  // The first scan must reach the other files quickly.
  const bool is_retry = unreadable_files_.contains(file.id);
  FileScan scan;
  if (!file.is_size_known) scan.status = co_await ReadFileSize(file);
  if (scan.status.ok())
    scan = co_await ScanFile(loop_, queue_, file, /*skips_bad_sectors=*/is_retry);
  ScannedFile& scanned_file = unreadable_files_[file.id];
  scanned_file.info = file;
  scanned_file.error = scan.status;
  std::vector<Extent>& ranges = scanned_file.adopted_ranges;
  std::vector<BlockHeader> headers;
  DiskSpace::BlockList blocks;
  for (BlockHeader& header : scan.headers) {
    const Extent range{header.offset, BlockLayout(header).GetLength()};
    const auto successor = std::ranges::upper_bound(ranges, range.offset, {}, &Extent::GetEnd);
    if (successor != ranges.end() && successor->offset < range.GetEnd()) continue;
    ranges.insert(successor, range);
    blocks.push_back(space_.AdoptBlock(file.id, range));
    headers.push_back(std::move(header));
  }
  if (scan.status.ok()) {
    if (ranges.empty()) {
      Log(LogLevel::kWarning,
          "deleting spill file {:x}, whose header is damaged or was never written", file.id.number);
    }
    space_.FinishAdoption(file, ranges);
    unreadable_files_.erase(file.id);
  } else {
    if (scan.status.code() == ErrorCode::kInvalidArgument) on_unsupported_format_(scan.status);
    if (std::has_single_bit(++recovery_error_count_)) {
      Log(LogLevel::kError, "spill file {:x} is unreadable, and is retried ({} errors so far): {}",
          file.id.number, recovery_error_count_, scan.status.message());
    }
  }

  CopyList copies;
  auto block = blocks.begin();
  for (const BlockHeader& header : headers) {
    DiskLocation location{*block++, header.offset + BlockLayout(header).GetDataOffset()};
    const bool is_intact = scan.intact_offsets.contains(header.offset);
    for (const BlockEntry& entry : header.entries) {
      copies.push_back(std::make_shared<StoredCopy>(entry.object, nullptr, location, stager_));
      copies.back()->is_verified_by_scan = is_intact;
      for (uint32_t index = 0; index < entry.chunk_checksums.size(); ++index) {
        copies.back()->MarkChunkReady(index, entry.chunk_checksums[index]);
      }
      location.block->objects.push_back(entry.object.id);
      location.offset += entry.object.size;
      if (copies.size() % kRecoveryStepSize == 0) co_await Sleep(loop_, Duration::zero());
    }
  }
  co_return copies;
}

}  // namespace rostrum
