#include "client/memory/object_encoding.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/checksum.h"
#include "unit/client/client_fixture.h"

namespace rostrum::client {
namespace {

Bytes ReadStoredBytes(const EncodedPayload& encoded) {
  Bytes stored(encoded.size, std::byte{0xff});
  const uint64_t checksum = encoded.memory.ReadWithChecksum(0, stored);
  EXPECT_EQ(checksum, ComputeChecksum(stored));
  return stored;
}

// Returns a view of `buffer` with permuted, sliced and reversed axes.
ArrayView MakeRandomView(std::mt19937& random, Bytes& buffer) {
  ArrayView array{.dtype = "|V", .item_size = 1 + random() % 16};
  std::vector<size_t> axes(random() % 5);
  std::iota(axes.begin(), axes.end(), 0);
  std::ranges::shuffle(axes, random);
  array.shape.resize(axes.size());
  array.strides.resize(axes.size());
  uint64_t size = array.item_size;
  uint64_t first_offset = 0;
  for (const size_t axis : axes) {
    array.shape[axis] = 1 + random() % (axes.size() < 3 ? 70 : 9);
    const uint64_t stride = size * (random() % 4 == 0 ? 2 : 1);
    const bool is_reversed = random() % 4 == 0;
    array.strides[axis] = static_cast<int64_t>(stride) * (is_reversed ? -1 : 1);
    if (is_reversed) first_offset += stride * (array.shape[axis] - 1);
    size = stride * array.shape[axis];
  }
  buffer = MakeRandomBytes(size);
  array.data = &buffer[first_offset];
  return array;
}

void AppendElements(const ArrayView& array, size_t axis, const std::byte* data, Bytes& output) {
  if (axis == array.shape.size()) {
    output.insert(output.end(), data, data + array.item_size);
    return;
  }
  for (int64_t i = 0; i < static_cast<int64_t>(array.shape[axis]); ++i) {
    AppendElements(array, axis + 1, data + i * array.strides[axis], output);
  }
}

Bytes ListElements(const ArrayView& array) {
  Bytes elements;
  AppendElements(array, 0, static_cast<const std::byte*>(array.data), elements);
  return elements;
}

// Reads and writes the elements in two ranges that meet at `split` modulo their size.
void CheckReadAndWrite(const ArrayView& view, size_t split) {
  const StridedArray array(view);
  Bytes elements(array.size());
  split %= elements.size();
  array.Read(0, MutableByteView(elements).first(split));
  array.Read(split, MutableByteView(elements).subspan(split));
  ASSERT_EQ(elements, ListElements(view));

  std::ranges::reverse(elements);
  array.Write(0, ByteView(elements).first(split));
  array.Write(split, ByteView(elements).subspan(split));
  ASSERT_EQ(elements, ListElements(view));
}

TEST(StridedArrayTest, ReadsAndWritesAnyRangeInCOrder) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 1000 && !HasFailure(); ++iteration) {
    Bytes buffer;
    const ArrayView view = MakeRandomView(random, buffer);
    CheckReadAndWrite(view, random());
  }
}

TEST(StridedArrayTest, TransposesMatricesOfSeveralTiles) {
  for (const int64_t item_size : {1, 2, 4, 8, 12}) {
    const Bytes buffer = MakeRandomBytes(item_size * 301 * 275);
    const ArrayView view{"",
                         "|V",
                         static_cast<uint64_t>(item_size),
                         {301, 275},
                         {item_size, 301 * item_size},
                         buffer.data()};
    CheckReadAndWrite(view, 1001);
  }
}

class ObjectEncodingTest : public testing::Test {
 protected:
  const Bytes elements_ = MakeRandomBytes(24);
  std::vector<ArrayView> arrays_ = {{"matrix", "<f4", 4, {2, 3}, {}, elements_.data()},
                                    {"empty", "<f8", 8, {0, 7}, {}, nullptr},
                                    {"scalar", "<i2", 2, {}, {}, elements_.data()}};
};

TEST_F(ObjectEncodingTest, MatchesTheDocumentedFormat) {
  using std::string_view_literals::operator""sv;
  Bytes expected = CopyBytes(AsBytes("RSTA\1\0\0\0\x1c\0\0\0\0\0\0\0\1\5\0\3<f4\4\2\2\3\0"sv));
  expected.resize(kArrayAlignment);
  std::ranges::copy(elements_, std::back_inserter(expected));
  EXPECT_EQ(ReadStoredBytes(*EncodePayload(arrays_[0])), expected);
}

TEST_F(ObjectEncodingTest, NamedArraysKeepTheirOrderAndAreAligned) {
  const Bytes stored = ReadStoredBytes(*EncodePayload(arrays_));
  const auto decoded = *DecodeHeader(PayloadKind::kNamedArrays, stored, stored.size());
  ASSERT_EQ(decoded.size(), arrays_.size());
  for (size_t i = 0; i < decoded.size(); ++i) {
    EXPECT_EQ(decoded[i].description.name, arrays_[i].name);
    EXPECT_EQ(decoded[i].description.shape, arrays_[i].shape);
    EXPECT_EQ(decoded[i].offset % kArrayAlignment, 0);
    EXPECT_TRUE(std::ranges::equal(ByteView(stored).subspan(decoded[i].offset, decoded[i].size),
                                   ByteView(elements_).first(decoded[i].size)));
  }
}

TEST_F(ObjectEncodingTest, RefusesInvalidArrays) {
  const void* data = elements_.data();
  const std::vector<Payload> payloads = {
      std::vector{arrays_[0], arrays_[0]}, ArrayView{"", "", 4, {1}, {}, data},
      ArrayView{"", "<f4", 4, {1}, {}, nullptr}, ArrayView{"", "<f4", 4, {2, 3}, {4}, data},
      ArrayView{"", "<f4", 4, {uint64_t{1} << 32, uint64_t{1} << 32}, {}, data}};
  for (const Payload& payload : payloads) {
    EXPECT_EQ(EncodePayload(payload).code(), ErrorCode::kInvalidArgument);
  }
}

TEST_F(ObjectEncodingTest, AMutatedHeaderNeverDescribesBytesOutsideTheObject) {
  const Bytes original = ReadStoredBytes(*EncodePayload(arrays_));
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    Bytes stored = original;
    stored[random() % kArrayAlignment] = static_cast<std::byte>(random());
    if (random() % 8 == 0) stored.resize(random() % stored.size());
    const auto decoded = DecodeHeader(PayloadKind::kNamedArrays, stored, stored.size());
    if (!decoded.ok()) {
      ASSERT_EQ(decoded.code(), ErrorCode::kCorruption);
      continue;
    }
    for (const StoredArray& array : *decoded) ASSERT_LE(array.offset + array.size, stored.size());
  }
}

}  // namespace
}  // namespace rostrum::client
