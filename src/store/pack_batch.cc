#include "store/pack_batch.h"

#include <algorithm>
#include <cstring>

#include "store/staging_pool.h"

namespace rostrum {

PackBatch::PackBatch(uint64_t max_length)
    : remaining_length_(std::min(max_length, StagingPool::kBufferBytes)) {}

bool PackBatch::Add(std::shared_ptr<StoredCopy> copy) {
  // One live object keeps its whole block allocated, and each block is padded to a sector.
  constexpr uint64_t kTargetBlockBytes = 64 * kKiB;
  constexpr size_t kMaxCopyCount = 2048;  // Bounds the time for which one batch occupies the loop.
  const bool starts_block = headers_.empty() || block_lengths_.back() >= kTargetBlockBytes;
  BlockLayout block = starts_block ? BlockLayout(/*is_pack=*/true) : last_block_;
  block.AddObject(copy->GetDescriptor());
  const uint64_t added_length = block.GetLength() - (starts_block ? 0 : block_lengths_.back());
  if (added_length > remaining_length_ || copies_.size() == kMaxCopyCount) return false;

  if (starts_block) {
    headers_.emplace_back();
    block_lengths_.push_back(0);
  }
  remaining_length_ -= added_length;
  block_lengths_.back() += added_length;
  last_block_ = block;
  headers_.back().entries.push_back({copy->GetDescriptor(), copy->GetChunkChecksums()});
  copies_.push_back(std::move(copy));
  return true;
}

std::vector<DiskLocation> PackBatch::EncodeBlocks(const DiskSpace::BlockList& blocks,
                                                  MutableByteView output) {
  std::vector<DiskLocation> locations;
  for (size_t block_index = 0; block_index < blocks.size(); ++block_index) {
    const std::shared_ptr<DiskBlock>& block = blocks[block_index];
    BlockHeader& header = headers_[block_index];
    header.file = block->file;
    header.offset = block->range.offset;
    EncodeBlockHeader(header, output);
    uint64_t offset = BlockLayout(header).GetDataOffset();
    for (const BlockEntry& entry : header.entries) {
      const std::shared_ptr<ArenaBuffer> memory = copies_[locations.size()]->PinMemory();
      block->objects.push_back(entry.object.id);
      locations.push_back({block, header.offset + offset});
      for (uint32_t chunk_index = 0; chunk_index < entry.object.GetChunkCount(); ++chunk_index) {
        const ByteView chunk = memory->GetChunk(chunk_index);
        std::memcpy(&output[offset], chunk.data(), chunk.size());
        offset += chunk.size();
      }
    }
    std::ranges::fill(output.subspan(offset, block->range.length - offset), std::byte{});
    output = output.subspan(block->range.length);
  }
  return locations;
}

}  // namespace rostrum
