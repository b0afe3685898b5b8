#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "protocol/replica_messages.h"
#include "store/copy_table.h"
#include "store/disk_space.h"
#include "store/pack_batch.h"
#include "store/staging_pool.h"

namespace rostrum {

inline constexpr size_t kRecoveryStepSize = 1024;  // Copies per step of the loop (I13).

// Moves the bytes of copies between RAM and the spill files. Every read is verified (I6).
class DiskTier {
 public:
  using ReadErrorHandler = std::function<void(ObjectId)>;

  DiskTier(const std::shared_ptr<LoopHandle>& handle, DiskQueue& queue, DiskSpace& space);

  const std::shared_ptr<ChunkStager>& stager() const { return stager_; }
  uint64_t written_bytes() const { return written_bytes_; }
  uint64_t read_bytes() const { return read_bytes_; }
  void SetReadErrorHandler(ReadErrorHandler handler) { on_read_error_ = std::move(handler); }

  // Reserves an object file. The location has no block if there is no space.
  DiskLocation AllocateFile(const ObjectDescriptor& object);

  // These write complete copies and then set their disk locations. They reserve the space before
  // they first suspend, or fail with kBackpressure. For a copy that was filled on disk, WriteCopy
  // adds the header. A copy whose sync failed keeps its block until a new one has been written.
  Task<Status> WriteCopy(std::shared_ptr<StoredCopy> copy);
  Task<Status> WriteBatch(PackBatch batch);
  // WriteBatch that returns the locations instead of setting them. Only spill is paced.
  Task<Result<std::vector<DiskLocation>>> WritePackBlocks(PackBatch& batch, bool is_spill);

  // Reads a complete copy into `destination` or, if that is null, only verifies it.
  Task<Status> ReadCopy(std::shared_ptr<StoredCopy> copy, std::shared_ptr<ArenaBuffer> destination);

  // Verifies and syncs a recovered copy, before an older block of its object is released.
  Task<Status> ConfirmCopy(std::shared_ptr<StoredCopy> copy);
  // Reads the header of a written block, without which the next process cannot find its copies.
  Task<Status> VerifyHeader(std::shared_ptr<DiskBlock> block);

  // These transfer the bytes of an inline copy that is only on disk.
  Task<Status> WriteInlineData(const StoredCopy& copy, ByteView data);
  Task<Result<Bytes>> ReadInlineData(const StoredCopy& copy, ReadClass read_class);
  bool HasQueuedInlineReads(ReadClass read_class) const {
    return inline_read_buffers_[ToInteger(read_class)].HasWaiters();
  }

  // Returns the copies whose headers in `file` are intact, except those of an earlier call.
  Task<CopyList> RecoverFile(SpillFileInfo file);
  // Returns the files that RecoverFile could not read completely.
  std::vector<SpillFileInfo> ListUnreadableFiles() const;
  // Returns an empty string if none of them exists.
  std::string DescribeUnreadableFiles() const;
  void SetUnsupportedFormatHandler(std::function<void(Status)> handler) {
    on_unsupported_format_ = std::move(handler);
  }

 private:
  class Stager;

  struct ScannedFile {
    SpillFileInfo info;
    std::vector<Extent> adopted_ranges;  // In order.
    Status error;
  };

  Task<Status> SpillChunk(StoredCopy& copy, const DiskLocation& location, uint32_t index);
  // Copies a chunk from the current block of `copy` to `location`.
  Task<Status> RelocateChunk(StoredCopy& copy, const DiskLocation& location, uint32_t index);
  // Writes `data` and the rest of its last sector. `pin` keeps that memory valid.
  Task<Status> WriteSectors(std::shared_ptr<DiskBlock> block, uint64_t offset, ByteView data,
                            std::shared_ptr<void> pin, bool is_spill = false,
                            const StoredCopy* spilled_copy = nullptr);
  // Reads the sectors that cover a chunk to `sectors`, which `pin` keeps valid.
  Task<Result<ChunkBuffer>> ReadChunk(const StoredCopy& copy, const DiskLocation& location,
                                      uint32_t index, std::byte* sectors,
                                      std::shared_ptr<void> pin);
  Task<Status> LoadChunk(const StoredCopy& copy, const DiskLocation& location, uint32_t index,
                         std::shared_ptr<ArenaBuffer> destination);

  Task<> ServeChunkRead(std::shared_ptr<StoredCopy> copy, DiskLocation location, uint32_t index,
                        Copy::ChunkCallback on_chunk);
  // Fails with kAlreadyExists if the copy has been loaded into RAM meanwhile.
  Task<Result<ChunkBuffer>> ReadChunkToSend(const StoredCopy& copy, const DiskLocation& location,
                                            uint32_t index);
  // Runs a `write` of a copy that is filled on disk, unless the disk hangs.
  Task<Status> RunDirectWrite(Task<Status> write, uint64_t object_size);
  Task<Status> StageAndWriteData(const StoredCopy& copy, ByteView data);
  Task<Status> ReadFileSize(SpillFileInfo& file);
  Task<> ServeWriteBuffer(uint32_t length, Copy::ChunkCallback on_buffer);
  Task<> ServeChunkWrite(std::shared_ptr<StoredCopy> copy, uint32_t index, ChunkBuffer buffer);

  EventLoop& loop_;
  DiskQueue& queue_;
  DiskSpace& space_;
  std::shared_ptr<ChunkStager> stager_;
  // Peers hold the first two kinds of buffer for as long as their sockets take. With a shared pool,
  // two nodes that copy to each other's disks could deadlock.
  StagingPool send_buffers_;
  StagingPool receive_buffers_;
  // No write waits for the buffer of a read, so a flush ends under any load of reads.
  StagingPool write_buffers_;
  StagingPool load_buffers_;
  std::array<StagingPool, 3> inline_read_buffers_;  // Indexed by ReadClass.
  ReadErrorHandler on_read_error_;
  std::map<SpillFileId, ScannedFile> unreadable_files_;
  uint64_t recovery_error_count_ = 0;
  std::function<void(Status)> on_unsupported_format_;
  uint64_t written_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  TaskGroup tasks_;
};

}  // namespace rostrum
