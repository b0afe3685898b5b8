#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "store/copy.h"
#include "store/copy_state.h"

namespace rostrum {

class StoredCopy;
struct DiskBlock;

struct DiskLocation {
  std::shared_ptr<DiskBlock> block;  // Null if the copy is not on disk.
  uint64_t offset = 0;               // Of the object's first byte in the file.
  // The block has failed a check or is being compacted. It is kept until it passes a check, or
  // another block replaces it.
  bool is_suspect = false;

  bool operator==(const DiskLocation&) const = default;
};

// Moves the chunks of copies that are not in RAM. Thread-safe.
class ChunkStager {
 public:
  virtual ~ChunkStager() = default;

  virtual void ReadChunk(std::shared_ptr<StoredCopy> copy, DiskLocation location, uint32_t index,
                         Copy::ChunkCallback on_chunk) = 0;
  virtual void AcquireWriteBuffer(uint32_t length, Copy::ChunkCallback on_buffer) = 0;
  // Marks the chunk as ready once it is on disk, or fails the copy.
  virtual void WriteChunk(std::shared_ptr<StoredCopy> copy, uint32_t index, ChunkBuffer buffer) = 0;
};

// The store's Copy. It always has memory, a disk location or both.
class StoredCopy final : public Copy,
                         public CopyState,
                         public std::enable_shared_from_this<StoredCopy> {
 public:
  StoredCopy(ObjectDescriptor object, std::shared_ptr<ArenaBuffer> memory, DiskLocation location,
             std::shared_ptr<ChunkStager> stager);

  const ObjectDescriptor& GetDescriptor() const override { return object_; }
  bool IsChunkReady(uint32_t index) const override;
  uint64_t GetReadyBytes() const override;
  std::optional<uint64_t> GetChecksum() const override;
  std::shared_ptr<ArenaBuffer> PinMemory() override;
  void MarkChunkReady(uint32_t index, uint64_t checksum) override;
  void BeginChunkWrite(uint32_t index, ChunkCallback on_buffer) override;
  void FinishChunkWrite(uint32_t index, ChunkBuffer buffer) override;
  void ReadChunk(uint32_t index, ChunkCallback on_chunk) override;
  void NotifyOnCompletion(std::function<void(Status)> on_done) override;

  // Ends an incomplete copy with `error`, which its waiters get. Ignored if the copy is complete.
  void Fail(const Status& error);

  // The chunks must be ready.
  uint64_t GetChunkChecksum(uint32_t index) const;
  std::vector<uint64_t> GetChunkChecksums() const override;

  bool IsInMemory() const;
  bool IsOnDisk() const;
  DiskLocation GetDiskLocation() const;
  void SetMemory(std::shared_ptr<ArenaBuffer> memory);
  void SetDiskLocation(DiskLocation location);
  // True if anything but this copy refers to its memory.
  bool IsMemoryPinned() const;

 private:
  struct Waiters {
    std::multimap<uint32_t, ChunkCallback> readers;  // By chunk index.
    std::vector<std::function<void(Status)>> completion_callbacks;
    Status failure;
  };

  // These require `mutex_`.
  Waiters& GetWaiters();
  Status CheckChunk(uint32_t index) const;

  const ObjectDescriptor object_;
  const std::shared_ptr<ChunkStager> stager_;
  mutable std::mutex mutex_;
  std::shared_ptr<ArenaBuffer> memory_;
  DiskLocation location_;
  boost::container::small_vector<std::optional<uint64_t>, 1> chunk_checksums_;  // Set when ready.
  uint64_t ready_bytes_ = 0;
  uint64_t checksum_ = 0;             // Valid once every chunk is ready.
  std::unique_ptr<Waiters> waiters_;  // Null in a complete copy, to keep that small.
};

}  // namespace rostrum
