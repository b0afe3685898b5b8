#include "node/put/consumer_hints.h"

#include "replica_fixture.h"

namespace rostrum {
namespace {

using ConsumerHintsTest = ReplicaFixture;
using testing::ElementsAre;

TEST_F(ConsumerHintsTest, DeclinedDeliverySuspendsTheHintOfInlineObjectsForASecond) {
  ConsumerHints hints(loop_, GetProcess(kFirst).view, GetProcess(kFirst).leaders);
  const ObjectDescriptor inline_object = MakeTestObject(1, kKiB, "stream/0");
  const ObjectDescriptor large_object = MakeTestObject(2, kMiB, "stream/0");
  hints.RecordConsumers("stream/0", {kSecond});
  hints.SuspendInlineDeliveries("stream/0");
  hints.RecordConsumers("stream/0", {kSecond});
  EXPECT_THAT(loop_.RunTask(hints.FindConsumers(inline_object)), testing::IsEmpty());
  EXPECT_THAT(loop_.RunTask(hints.FindConsumers(large_object)), ElementsAre(kSecond));
  loop_.RunFor(std::chrono::seconds(1));
  EXPECT_THAT(loop_.RunTask(hints.FindConsumers(inline_object)), ElementsAre(kSecond));
}

}  // namespace
}  // namespace rostrum
