#include "base/checksum_copy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/checksum.h"

namespace rostrum {
namespace {

TEST(CopyWithChecksumTest, MatchesACopyAndAChecksumAtAnySizeAndAlignment) {
  std::mt19937_64 random(1);
  Bytes input(40 * kKiB);
  std::ranges::generate(input, [&] { return static_cast<std::byte>(random()); });
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const size_t size = random() % (iteration % 4 == 0 ? input.size() - 64 : kKiB);
    const ByteView source = ByteView(input).subspan(random() % 64, size);
    const size_t offset = random() % 64;
    Bytes expected(size + 128);
    std::ranges::copy(source, &expected[offset]);
    const uint64_t prefix_checksum = random();
    for (const StoreMode mode : {StoreMode::kCached, StoreMode::kNonTemporal}) {
      Bytes output(expected.size());
      ASSERT_EQ(CopyWithChecksum(source, {&output[offset], size}, mode, prefix_checksum),
                ComputeChecksum(source, prefix_checksum));
      ASSERT_EQ(output, expected);
    }
  }
}

}  // namespace
}  // namespace rostrum
