#include "base/inline_vector.h"

#include <gmock/gmock.h>

#include <random>
#include <vector>

namespace rostrum {
namespace {

TEST(InlineVectorTest, MatchesAVectorWhileItGrowsAndShrinks) {
  std::mt19937 random(1);
  InlineVector<uint32_t, 2> actual;
  std::vector<uint32_t> expected;
  for (uint32_t step = 0; step < 20000; ++step) {
    const uint32_t insertion_percent = step / 500 % 2 == 0 ? 70 : 25;
    const auto index = static_cast<ptrdiff_t>(random() % (expected.size() + 1));
    if (random() % 100 < insertion_percent) {
      actual.insert(actual.begin() + index, step);
      expected.insert(expected.begin() + index, step);
    } else if (index < std::ssize(expected)) {
      actual.erase(actual.begin() + index);
      expected.erase(expected.begin() + index);
    }
    ASSERT_TRUE(std::ranges::equal(actual, expected)) << "step " << step;
  }
}

TEST(InlineVectorTest, CopyIsIndependentOfItsSource) {
  InlineVector<int, 1> source;
  source.push_back(1);
  const InlineVector<int, 1> inline_copy = source;
  source.push_back(2);
  const InlineVector<int, 1> heap_copy = source;
  source[0] = 3;
  EXPECT_THAT(inline_copy, testing::ElementsAre(1));
  EXPECT_THAT(heap_copy, testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace rostrum
