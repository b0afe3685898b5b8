#include "store/spill_format.h"

#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>
#include <limits>

#include "base/checksum.h"
#include "protocol/codec.h"
#include "protocol/names.h"
#include "support/test_objects.h"

namespace rostrum {
namespace {

constexpr SpillFileId kPackFile{.number = 5, .is_pack = true};

Bytes EncodeHeader(const BlockHeader& header) {
  Bytes block(BlockLayout(header).GetDataOffset());
  EncodeBlockHeader(header, block);
  block.resize(*DecodeHeaderSize(block));
  return block;
}

Bytes EncodeSmallHeader() { return EncodeHeader({kPackFile, 0, {{MakeTestObject(1, 100), {42}}}}); }

TEST(SpillFormatTest, LargestFieldValuesFitBeforeTheData) {
  constexpr uint64_t kMax = std::numeric_limits<uint64_t>::max();
  const ObjectDescriptor object{{kMax, kMax}, std::string(kMaxNameBytes, 'n'), 64 * kGiB, kMiB};
  BlockHeader header{
      {kMax, true}, kMax, {{object, std::vector<uint64_t>(object.GetChunkCount(), kMax)}}};
  const Result<BlockHeader> decoded = DecodeBlockHeader(EncodeHeader(header), header.file, kMax);
  ASSERT_TRUE(decoded.ok());
  header.data_offset = BlockLayout(header).GetDataOffset();
  EXPECT_EQ(Encode(*decoded), Encode(header));
}

TEST(SpillFormatTest, LayoutUsesTheStoredDataOffset) {
  const BlockHeader header{kPackFile, 0, {{MakeTestObject(1, 100), {42}}}, /*data_offset=*/5000};
  const BlockLayout layout(*DecodeBlockHeader(EncodeHeader(header), kPackFile, 0));
  EXPECT_EQ(layout.GetDataOffset(), 5000);
  EXPECT_EQ(layout.GetLength(), 2 * kSectorBytes);
}

TEST(SpillFormatTest, DetectsEveryBitFlipAndTruncation) {
  const Bytes block = EncodeSmallHeader();
  for (size_t bit = 0; bit < 8 * block.size(); ++bit) {
    Bytes flipped = block;
    flipped[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_EQ(DecodeBlockHeader(flipped, kPackFile, 0).code(), ErrorCode::kCorruption);
    EXPECT_FALSE(DecodeBlockHeader(ByteView(block).first(bit / 8), kPackFile, 0).ok());
  }
}

TEST(SpillFormatTest, RejectsAHeaderAtAnotherPosition) {
  EXPECT_TRUE(DecodeBlockHeader(EncodeSmallHeader(), kPackFile, 0).ok());
  EXPECT_FALSE(DecodeBlockHeader(EncodeSmallHeader(), kPackFile, kSectorBytes).ok());
  EXPECT_FALSE(DecodeBlockHeader(EncodeSmallHeader(), {6, true}, 0).ok());
}

TEST(SpillFormatTest, DistinguishesAnotherVersionFromCorruption) {
  Bytes block = EncodeSmallHeader();
  block[16] = std::byte{kSpillFormatVersion + 1};
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&block[8]),
                                  ComputeChecksum(ByteView(block).subspan(16)));
  EXPECT_EQ(DecodeBlockHeader(block, kPackFile, 0).code(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace rostrum
