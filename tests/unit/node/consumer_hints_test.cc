#include "node/put/consumer_hints.h"

#include "protocol/subscription_messages.h"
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
  EXPECT_THAT(hints.GetConsumers(inline_object), testing::IsEmpty());
  EXPECT_THAT(hints.GetConsumers(large_object), ElementsAre(kSecond));
  loop_.RunFor(std::chrono::seconds(1));
  EXPECT_THAT(hints.GetConsumers(inline_object), ElementsAre(kSecond));
}

TEST_F(ConsumerHintsTest, AsksTheShardOnlyAfterASlowPut) {
  RpcHandlers shard(network_.GetRpc(kShardLeader, Plane::kConsensus).dispatcher());
  shard.Register<FindConsumersRequest>(
      [](const FindConsumersRequest&) -> Result<std::vector<NodeId>> {
        return std::vector{kThird};
      });
  ConsumerHints hints(loop_, GetProcess(kFirst).view, GetProcess(kFirst).leaders);
  const ObjectDescriptor object = MakeTestObject(1, kMiB, "stream/0");
  for (const auto& [put_milliseconds, expected_node] :
       {std::pair(0, kSecond), {500, kThird}, {5, kSecond}}) {
    loop_.RunFor(std::chrono::milliseconds(put_milliseconds));
    hints.RecordConsumers("stream/0", {kSecond});
    loop_.RunFor(std::chrono::seconds(5));
    if (const std::optional<Duration> wait_time = hints.BeginPut(object)) {
      EXPECT_TRUE(loop_.RunTask(hints.QueryConsumers(object, *wait_time)).ok());
    }
    EXPECT_THAT(hints.GetConsumers(object), ElementsAre(expected_node));
  }
}

}  // namespace
}  // namespace rostrum
