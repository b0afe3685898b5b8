#include "transfer/serial_send_order.h"

#include <gtest/gtest.h>

#include "support/test_objects.h"

namespace rostrum {
namespace {

class SerialSendOrderTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(order_.TryAdmitChunk(first_, 0, start_time_)); }

  SerialSendOrder order_;
  const ObjectDescriptor first_ = MakeTestObject(1, 100 * kMiB);
  const ObjectDescriptor second_ = MakeTestObject(2, 100 * kMiB);
  const TimePoint start_time_;
};

TEST_F(SerialSendOrderTest, TheNextObjectStartsAfterTheLastChunk) {
  EXPECT_FALSE(order_.TryAdmitChunk(second_, 0, start_time_));
  EXPECT_TRUE(order_.TryAdmitChunk(first_, first_.GetChunkCount() - 1, start_time_));
  EXPECT_TRUE(order_.TryAdmitChunk(first_, first_.GetChunkCount() - 2, start_time_));
  EXPECT_TRUE(order_.TryAdmitChunk(second_, 0, start_time_));
}

TEST_F(SerialSendOrderTest, AStalledObjectBlocksNoOther) {
  EXPECT_TRUE(order_.TryAdmitChunk(second_, 0, start_time_ + std::chrono::seconds(1)));
}

TEST_F(SerialSendOrderTest, SmallObjectsNeverWait) {
  EXPECT_TRUE(order_.TryAdmitChunk(MakeTestObject(3, kMiB), 0, start_time_));
}

}  // namespace
}  // namespace rostrum
