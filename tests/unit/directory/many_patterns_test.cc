// A batch takes no time in proportion to the pairs of a group's patterns (I13).
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "directory/subscription/subscriber_table.h"
#include "support/shard_state_driver.h"
#include "support/step_timing.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class ManyPatternsTest : public testing::Test, public ShardStateDriver {};

// A registration indexes each pattern once. Comparing all pairs takes over 100 times as long.
TEST_F(ManyPatternsTest, BatchesOfAClosedStreamDoNotCompareAllPatterns) {
  constexpr NodeId kNode{2};
  std::vector<RegisterSubscriberRequest> requests(8,
                                                  {.node = kNode, .incarnation = Incarnation{1}});
  for (uint64_t member = 0; member < requests.size(); ++member) {
    SubscriptionSpec& spec = requests[member].spec;
    spec = {.id = SubscriptionId{member}, .group = "g"};
    for (int index = 0; index < 4096; ++index) {
      spec.patterns.push_back(fmt::format("task/{}-{}", member, index));
      if (index < 100) PutVersion(spec.patterns.back());
    }
  }
  map.streams["task"].state = StreamState::kClosed;
  PublishMap();
  SimulatedLoop loop;
  ClusterView view(loop, kNode, {});
  view.Update({.map = std::make_shared<ClusterMap>(map)});
  SubscriberTable table(loop, view, reader, {});
  std::vector<Subscriber*> members;
  const Duration registration_time = MeasureCpuTime([&] {
    for (const RegisterSubscriberRequest& request : requests) {
      const FetchEventsRequest fetch{.subscription = request.spec.id,
                                     .token = *table.RegisterSubscriber(request),
                                     .credit_bytes = kMiB};
      members.push_back(*table.FindRequester(fetch));
      table.AcceptRequest(*members.back(), fetch);
    }
  });
  loop.RunFor(1s);
  const Duration batch_time = MeasureCpuTime([&] {
    for (Subscriber* member : members) {
      const EventBatch batch = table.BuildBatch(*member, /*is_required=*/true).value();
      EXPECT_TRUE(batch.holds_unacknowledged && batch.progress == ShardProgress::kEnded);
    }
  });
  RecordProperty("batch_percent", static_cast<int>(100 * batch_time / registration_time));
  EXPECT_LT(batch_time / 1us, 10 * registration_time / 1us);
}

}  // namespace
}  // namespace rostrum
