#include "protocol/duration_histogram.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

TEST(DurationHistogramTest, UpperBoundsAreInclusive) {
  for (size_t index = 0; index < DurationHistogram::kBoundedBucketCount; ++index) {
    const Duration bound = DurationHistogram::GetUpperBound(index);
    DurationHistogram histogram;
    histogram.RecordDuration(bound);
    histogram.RecordDuration(bound + Duration(1));
    EXPECT_EQ(histogram.counts[index], 1U);
    EXPECT_EQ(histogram.counts[index + 1], 1U);
    EXPECT_EQ(histogram.sum, 2 * bound + Duration(1));
  }
}

TEST(DurationHistogramTest, ExtremeDurationsGoToTheOuterBuckets) {
  DurationHistogram histogram;
  histogram.RecordDuration(Duration::zero());
  histogram.RecordDuration(std::chrono::hours(24));
  EXPECT_EQ(histogram.counts.front(), 1U);
  EXPECT_EQ(histogram.counts.back(), 1U);
}

}  // namespace
}  // namespace rostrum
