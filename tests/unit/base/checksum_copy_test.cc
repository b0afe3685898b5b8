#include "base/checksum_copy.h"

#include <gtest/gtest.h>
#include <isa-l/crc64.h>

#include <algorithm>
#include <array>
#include <random>

#include "base/checksum.h"
#include "base/vector_checksum.h"

namespace rostrum {
namespace {

uint64_t ComputeReferenceChecksum(ByteView data, uint64_t prefix_checksum) {
  return crc64_ecma_refl(prefix_checksum, reinterpret_cast<const unsigned char*>(data.data()),
                         data.size());
}

TEST(VectorKernelTest, EverySupportedKernelMatchesTheLibrary) {
  constexpr size_t kMaxBytes = 16 * kKiB;
  std::mt19937_64 random(1);
  Bytes input(kMaxBytes + 64);
  std::ranges::generate(input, [&] { return static_cast<std::byte>(random()); });
  for (const crc::VectorKernel& kernel : crc::ListSupportedKernels()) {
    for (size_t size = 2 * crc::kStrideBytes; size <= kMaxBytes; size += crc::kStrideBytes) {
      const ByteView source = ByteView(input).subspan(random() % 64, size);
      const uint64_t prefix_checksum = random();
      const uint64_t expected_checksum = ComputeReferenceChecksum(source, prefix_checksum);
      ASSERT_EQ(kernel.ComputeChecksum(source, prefix_checksum), expected_checksum);
      alignas(64) std::array<std::byte, kMaxBytes> output{};
      ASSERT_EQ(kernel.CopyWithChecksum(source, output.data(), prefix_checksum), expected_checksum);
      ASSERT_TRUE(std::ranges::equal(source, ByteView(output).first(size)));
    }
  }
}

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
    const uint64_t expected_checksum = ComputeReferenceChecksum(source, prefix_checksum);
    ASSERT_EQ(ComputeChecksum(source, prefix_checksum), expected_checksum);
    for (const StoreMode mode : {StoreMode::kCached, StoreMode::kNonTemporal}) {
      Bytes output(expected.size());
      ASSERT_EQ(CopyWithChecksum(source, {&output[offset], size}, mode, prefix_checksum),
                expected_checksum);
      ASSERT_EQ(output, expected);
    }
  }
}

}  // namespace
}  // namespace rostrum
