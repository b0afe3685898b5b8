#include "net/rate_estimator.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

using namespace std::chrono_literals;

TEST(RateEstimatorTest, EstimatesASteadyRateFromFrequentOrRareSamples) {
  for (const Duration interval : {Duration(1ms), Duration(10s)}) {
    RateEstimator estimator(200ms);
    EXPECT_FALSE(estimator.GetRate());
    for (int i = 0; i < 3; ++i) estimator.RecordSample(50 * ToSeconds(interval), interval);
    EXPECT_NEAR(estimator.GetRate().value_or(0), 50, 1e-6);
  }
}

TEST(RateEstimatorTest, AStallLowersTheRate) {
  RateEstimator estimator(200ms);
  estimator.RecordSample(100, 1s);
  estimator.RecordSample(0, 1s);
  EXPECT_LT(estimator.GetRate().value_or(100), 1);
}

}  // namespace
}  // namespace rostrum
