// The layout of spill files; see docs/formats/spill-file.md.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "store/aligned_memory.h"
#include "store/disk.h"

namespace rostrum {

inline constexpr uint32_t kSpillFormatVersion = 2;
inline constexpr uint64_t kMaxPackFileBytes = 8 * kMiB;

struct BlockEntry {
  ObjectDescriptor object;
  std::vector<uint64_t> chunk_checksums;
};

// A block is a range of sectors that is written once: this header, then the entries' bytes.
struct BlockHeader {
  // The block's own position. It exposes a misdirected write, and object bytes that look like a
  // header.
  SpillFileId file;
  uint64_t offset = 0;
  std::vector<BlockEntry> entries;
  // Of the first object, in the block. In a new header, 0 leaves the choice to BlockLayout.
  uint64_t data_offset = 0;
};

// An upper bound on the bytes that `object` adds to a header. It does not depend on the checksums,
// so the data can be written before they are known.
uint64_t GetMaxEntrySize(const ObjectDescriptor& object);

// Computes the size of a block from its objects.
class BlockLayout {
 public:
  explicit BlockLayout(bool is_pack) : is_pack_(is_pack) {}
  explicit BlockLayout(const BlockHeader& header);
  // The only block of an object file.
  explicit BlockLayout(const ObjectDescriptor& object) : is_pack_(false) { AddObject(object); }

  void AddObject(const ObjectDescriptor& object);
  // The offset of the first object in the block. The others follow without padding.
  uint64_t GetDataOffset() const;
  uint64_t GetLength() const { return AlignUp(GetDataOffset() + data_size_, kSectorBytes); }

 private:
  bool is_pack_;
  uint64_t stored_data_offset_ = 0;
  uint64_t max_entries_size_ = 0;
  uint64_t data_size_ = 0;
};

// Fills `block` up to the data offset.
void EncodeBlockHeader(const BlockHeader& header, MutableByteView block);

// Returns how many bytes DecodeBlockHeader needs, given the block's first sector.
Result<uint64_t> DecodeHeaderSize(ByteView block);

// Decodes the header of the block that was read from `offset` of `file`. Fails with
// kInvalidArgument for an intact header of a later release, and otherwise with kCorruption.
Result<BlockHeader> DecodeBlockHeader(ByteView block, SpillFileId file, uint64_t offset);

// Returns the intact headers in `file`, in order. The blocks do not overlap, and lie within the
// file. It blocks on `disk`, and reads all of a pack file.
Result<std::vector<BlockHeader>> ReadBlockHeaders(Disk& disk, const SpillFileInfo& file);
// The same for the `contents` that were read from the start of `file`. It adds the offsets of the
// blocks whose objects match their checksums to `intact_offsets`.
Result<std::vector<BlockHeader>> DecodeBlockHeaders(ByteView contents, const SpillFileInfo& file,
                                                    std::set<uint64_t>* intact_offsets = nullptr);

}  // namespace rostrum
