#include "store/spill_format.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/checksum.h"
#include "base/errors.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

struct HeaderPrefix {
  boost::endian::little_uint64_t magic;
  boost::endian::little_uint64_t checksum;  // Of the rest of the prefix and the body.
  boost::endian::little_uint32_t format_version;
  boost::endian::little_uint32_t body_size;
};

constexpr uint64_t kMagic = 0x4c4c495053545352;  // "RSTSPILL"
constexpr size_t kChecksummedOffset = offsetof(HeaderPrefix, format_version);
constexpr uint64_t kMaxVarintSize = 10;
// Upper bounds on the encoded sizes without entries, and without the name and checksums.
constexpr uint64_t kMaxFixedHeaderSize = sizeof(HeaderPrefix) + 33;
constexpr uint64_t kMaxFixedEntrySize = 42;
constexpr uint64_t kMaxHeaderSize = kMiB + kMaxObjectBytes / kMinChunkBytes * kMaxVarintSize;

Status MakeHeaderError(std::string_view reason) {
  return MakeError(ErrorCode::kCorruption, "spill block header {}", reason);
}

bool IsValidEntry(const BlockEntry& entry) {
  return ValidateDescriptor(entry.object).ok() &&
         entry.chunk_checksums.size() == entry.object.GetChunkCount();
}

// Version 1 does not store the offset.
uint64_t ComputeVersion1DataOffset(const BlockHeader& header) {
  constexpr uint64_t kHeaderSize = 50;
  constexpr uint64_t kEntrySize = 38;
  uint64_t offset = kHeaderSize;
  for (const BlockEntry& entry : header.entries) {
    offset += kEntrySize + entry.object.name.size() + entry.chunk_checksums.size() * kMaxVarintSize;
  }
  return AlignUp(offset, header.file.is_pack ? 1 : kSectorBytes);
}

// Returns how many bytes from the start of `file` can contain headers.
Result<uint64_t> ReadScanSize(Disk& disk, const SpillFileInfo& file) {
  const uint64_t readable_size = AlignDown(file.size, kSectorBytes);
  if (file.id.is_pack || readable_size == 0) return std::min(readable_size, kMaxPackFileBytes);
  const AlignedMemory sector(kSectorBytes);
  ROSTRUM_RETURN_IF_ERROR(disk.Read(file.id, 0, sector.bytes()));
  const Result<uint64_t> header_size = DecodeHeaderSize(sector.bytes());
  return header_size.ok() ? std::min(readable_size, AlignUp(*header_size, kSectorBytes)) : 0;
}

// False also if the objects are not within `contents`, which start at the start of the file.
bool HasIntactData(const BlockHeader& header, ByteView contents) {
  uint64_t offset = header.offset + BlockLayout(header).GetDataOffset();
  for (const BlockEntry& entry : header.entries) {
    if (offset + entry.object.size > contents.size()) return false;
    for (uint32_t index = 0; index < entry.chunk_checksums.size(); ++index) {
      const ByteView chunk = contents.subspan(offset, entry.object.GetChunkLength(index));
      if (ComputeChecksum(chunk) != entry.chunk_checksums[index]) return false;
      offset += chunk.size();
    }
  }
  return true;
}

}  // namespace

uint64_t GetMaxEntrySize(const ObjectDescriptor& object) {
  return kMaxFixedEntrySize + object.name.size() + object.GetChunkCount() * kMaxVarintSize;
}

BlockLayout::BlockLayout(const BlockHeader& header)
    : is_pack_(header.file.is_pack), stored_data_offset_(header.data_offset) {
  for (const BlockEntry& entry : header.entries) AddObject(entry.object);
}

void BlockLayout::AddObject(const ObjectDescriptor& object) {
  max_entries_size_ += GetMaxEntrySize(object);
  data_size_ += object.size;
}

uint64_t BlockLayout::GetDataOffset() const {
  if (stored_data_offset_ != 0) return stored_data_offset_;
  // The chunks of an object file are aligned, so they move between disk and arena without a copy.
  return AlignUp(kMaxFixedHeaderSize + max_entries_size_, is_pack_ ? 1 : kSectorBytes);
}

void EncodeBlockHeader(const BlockHeader& header, MutableByteView block) {
  const MutableByteView output = block.first(BlockLayout(header).GetDataOffset());
  BlockHeader stored_header = header;
  stored_header.data_offset = output.size();
  const Bytes body = Encode(stored_header);
  ROSTRUM_CHECK(sizeof(HeaderPrefix) + body.size() <= output.size());
  HeaderPrefix prefix{kMagic, 0, kSpillFormatVersion, static_cast<uint32_t>(body.size())};
  const ByteView prefix_bytes = std::as_bytes(std::span(&prefix, 1));
  prefix.checksum =
      ComputeChecksum(body, ComputeChecksum(prefix_bytes.subspan(kChecksummedOffset)));
  const auto body_start = std::ranges::copy(prefix_bytes, output.begin()).out;
  std::fill(std::ranges::copy(body, body_start).out, output.end(), std::byte{});
}

Result<uint64_t> DecodeHeaderSize(ByteView block) {
  HeaderPrefix prefix{};
  if (block.size() < sizeof(prefix)) return MakeHeaderError("is truncated");
  std::memcpy(&prefix, block.data(), sizeof(prefix));
  if (prefix.magic != kMagic) return MakeHeaderError("has no magic number");
  if (prefix.body_size > kMaxHeaderSize) return MakeHeaderError("exceeds the size limit");
  return sizeof(prefix) + prefix.body_size;
}

Result<BlockHeader> DecodeBlockHeader(ByteView block, SpillFileId file, uint64_t offset) {
  const Result<uint64_t> size = DecodeHeaderSize(block);
  ROSTRUM_RETURN_IF_ERROR(size);
  if (*size > block.size()) return MakeHeaderError("is truncated");
  const ByteView encoded = block.first(*size);
  HeaderPrefix prefix{};
  std::memcpy(&prefix, encoded.data(), sizeof(prefix));
  if (prefix.checksum != ComputeChecksum(encoded.subspan(kChecksummedOffset))) {
    return MakeHeaderError("fails its checksum");
  }
  Result<BlockHeader> header = Decode<BlockHeader>(encoded.subspan(sizeof(prefix)));
  if (prefix.format_version > kSpillFormatVersion || !header.ok()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "spill file {:016x} has an intact header of format version {} that this "
                     "release, of version {}, cannot read",
                     file.number, prefix.format_version.value(), kSpillFormatVersion);
  }
  if (prefix.format_version == 1) header->data_offset = ComputeVersion1DataOffset(*header);
  if (header->file != file || header->offset != offset) {
    return MakeHeaderError("belongs to another position");
  }
  if (header->entries.empty() || (!file.is_pack && header->entries.size() > 1) ||
      !std::ranges::all_of(header->entries, IsValidEntry)) {
    return MakeHeaderError("has invalid entries");
  }
  if (header->data_offset < *size || header->data_offset > kMaxHeaderSize ||
      (!file.is_pack && header->data_offset % kSectorBytes != 0)) {
    return MakeHeaderError("has an invalid data offset");
  }
  return header;
}

Result<std::vector<BlockHeader>> ReadBlockHeaders(Disk& disk, const SpillFileInfo& file) {
  const Result<uint64_t> scan_size = ReadScanSize(disk, file);
  ROSTRUM_RETURN_IF_ERROR(scan_size);
  const AlignedMemory contents(*scan_size);
  ROSTRUM_RETURN_IF_ERROR(disk.Read(file.id, 0, contents.bytes()));
  return DecodeBlockHeaders(contents.bytes(), file);
}

Result<std::vector<BlockHeader>> DecodeBlockHeaders(ByteView contents, const SpillFileInfo& file,
                                                    std::set<uint64_t>* intact_offsets) {
  std::vector<BlockHeader> headers;
  for (uint64_t offset = 0; offset < contents.size();) {
    Result<BlockHeader> header = DecodeBlockHeader(contents.subspan(offset), file.id, offset);
    if (header.code() == ErrorCode::kInvalidArgument) return header.status();
    // Holes and torn writes can precede intact blocks.
    offset += header.ok() ? BlockLayout(*header).GetLength() : kSectorBytes;
    if (!header.ok() || offset > file.size) continue;
    if (intact_offsets != nullptr && HasIntactData(*header, contents))
      intact_offsets->insert(header->offset);
    headers.push_back(std::move(*header));
  }
  return headers;
}

}  // namespace rostrum
