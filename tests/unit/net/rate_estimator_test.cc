#include "net/rate_estimator.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

using namespace std::chrono_literals;

TEST(RateEstimatorTest, EstimatesASteadyRateFromFrequentOrRareSamples) {
  for (const Duration interval : {Duration(1ms), Duration(10s)}) {
    RateEstimator estimator(200ms);
    EXPECT_FALSE(estimator.GetRate(TimePoint(1h)));
    for (int i = 0; i < 3; ++i) estimator.RecordSample(50 * ToSeconds(interval), interval);
    EXPECT_NEAR(estimator.GetRate(TimePoint(1h)).value_or(0), 50, 1e-6);
  }
}

TEST(RateEstimatorTest, IdleTimeKeepsTheRateAndAStallLowersIt) {
  const TimePoint start_time(1h);
  RateEstimator estimator(200ms);
  estimator.BeginOperation(start_time);
  estimator.RecordProgress(100, start_time + 1s);
  estimator.EndOperation(start_time + 1s);
  EXPECT_NEAR(estimator.GetRate(start_time + 60s).value_or(0), 100, 1e-6);
  estimator.BeginOperation(start_time + 60s);
  EXPECT_LT(estimator.GetRate(start_time + 61s).value_or(100), 1);
}

TEST(RateEstimatorTest, ConcurrentOperationsShareTheirBusyTime) {
  const TimePoint start_time(1h);
  RateEstimator estimator(200ms);
  for (int i = 0; i < 2; ++i) estimator.BeginOperation(start_time);
  estimator.RecordProgress(200, start_time + 1s);
  estimator.EndOperation(start_time + 1s);
  EXPECT_TRUE(estimator.IsBusy());
  EXPECT_NEAR(estimator.GetRate(start_time + 1s).value_or(0), 200, 1e-6);
}

}  // namespace
}  // namespace rostrum
