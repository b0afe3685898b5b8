// The blocks that a scan finds in a spill file are disjoint, within the file and valid.

#include "fuzz/fuzz_target.h"
#include "store/spill_format.h"
#include "support/simulated_disk.h"
#include "support/simulated_loop.h"

namespace rostrum {

void FuzzParser(ByteView input) {
  SimulatedLoop loop(1);
  SimulatedDisk disk;
  const SpillFileId id{.number = 0, .is_pack = ConsumeValue<uint8_t>(input) % 2 == 1};
  // Headers start at sector boundaries, so each part of the input becomes the start of a sector.
  Bytes& contents = disk.files[id].contents;
  while (!input.empty()) {
    const auto part = ConsumeValue<std::array<std::byte, 128>>(input);
    contents.insert(contents.end(), part.begin(), part.end());
    contents.resize(AlignUp(contents.size(), kSectorBytes));
  }

  const auto headers = ReadBlockHeaders(*disk.Open(loop), {id, contents.size()});
  if (!headers.ok()) return;
  uint64_t end_offset = 0;
  for (BlockHeader header : *headers) {
    const uint64_t length = BlockLayout(header).GetLength();
    ROSTRUM_CHECK(header.offset >= end_offset && length <= contents.size() - header.offset);
    end_offset = header.offset + length;
    header.data_offset = 0;  // That of a version 1 header may be too small for this version.
    Bytes block(BlockLayout(header).GetLength());
    EncodeBlockHeader(header, block);
    ROSTRUM_CHECK(DecodeBlockHeader(block, id, header.offset).ok());
  }
}

}  // namespace rostrum
