#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "protocol/records.h"
#include "store/arena_buffer.h"

namespace rostrum {

// The memory of one chunk: part of a copy in RAM, or a staging buffer of a copy on disk.
struct ChunkBuffer {
  MutableByteView data;
  uint64_t checksum = 0;
  std::optional<uint64_t> arena_offset;  // Set if `data` is in the arena's memfd.
  std::shared_ptr<void> pin;             // Keeps `data` valid.
};

// One node's copy of an object, in RAM, on disk or both. Chunks become ready in any order and are
// immutable from then on. A reference keeps a complete copy readable after its removal from the
// Store. Thread-safe; callbacks run inside the call or on any thread, with no lock held.
class Copy {
 public:
  using ChunkCallback = std::function<void(Result<ChunkBuffer>)>;

  virtual ~Copy() = default;

  virtual const ObjectDescriptor& GetDescriptor() const = 0;
  virtual bool IsChunkReady(uint32_t index) const = 0;
  virtual uint64_t GetReadyBytes() const = 0;
  // The combination of the chunk checksums. Empty until every chunk is ready.
  virtual std::optional<uint64_t> GetChecksum() const = 0;
  // Requires that every chunk is ready.
  virtual std::vector<uint64_t> GetChunkChecksums() const = 0;

  // Returns null unless the copy is in RAM.
  virtual std::shared_ptr<ArenaBuffer> PinMemory() = 0;
  // Publishes a chunk that was written through PinMemory. Ignores a chunk that is ready.
  virtual void MarkChunkReady(uint32_t index, uint64_t checksum) = 0;

  // Writes a chunk in either tier: BeginChunkWrite provides the memory, and FinishChunkWrite takes
  // it back filled, with its verified checksum. A chunk has one writer at a time, which gives up by
  // destroying the buffer.
  virtual void BeginChunkWrite(uint32_t index, ChunkCallback on_buffer) = 0;
  virtual void FinishChunkWrite(uint32_t index, ChunkBuffer buffer) = 0;

  // Provides the chunk once it is ready. A chunk from disk is verified first.
  virtual void ReadChunk(uint32_t index, ChunkCallback on_chunk) = 0;

  // Reports that every chunk is ready. This and the chunk callbacks get an error if the copy is
  // removed while incomplete, or its disk fails.
  virtual void NotifyOnCompletion(std::function<void(Status)> on_done) = 0;
};

}  // namespace rostrum
