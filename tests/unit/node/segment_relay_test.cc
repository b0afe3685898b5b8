#include "node/get/segment_relay.h"

#include <gtest/gtest.h>

#include "support/simulated_space.h"
#include "support/test_objects.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

TEST(SegmentRelayTest, ASegmentOutlastsATimeoutOfAResponsiveHolder) {
  SimulatedLoop loop(1);
  SimulatedSpace space(loop, {.transfer_tunables = {.max_detour_count = 0}});
  ASSERT_TRUE(space.Initialize().ok());
  const SimulatedHost& holder = space.hosts()[0];
  const SimulatedHost& relay = space.hosts()[1];
  const ObjectDescriptor object = MakeTestObject(1, 2 * kMinRelayedBytes);
  ASSERT_TRUE(
      loop.RunTask(StoreTestObject(loop, *holder.process->store, object, CopyPurpose::kRead)).ok());

  // Only chunks are dropped, as in the queue of a full link.
  SimulatedBulkPlane& plane = space.bulk_plane();
  SimulatedTransfer* const source = plane.transfers.extract(holder.id).mapped();
  const CacheSegmentRequest request{object, 0, {holder.id}};
  Rpc& rpc = space.network().GetRpc(relay.id, Plane::kData);
  ASSERT_TRUE(loop.RunTask(rpc.Call(relay.id, request, kNoDeadline)).ok());
  loop.RunFor(plane.silence_timeout + 200ms);
  plane.transfers.emplace(holder.id, source);
  loop.RunFor(1s);

  const auto segment = relay.process->store->FindCopy(GetSegment(object, 0).descriptor.id);
  ASSERT_NE(segment, nullptr);
  EXPECT_TRUE(segment->GetChecksum().has_value());
}

}  // namespace
}  // namespace rostrum
