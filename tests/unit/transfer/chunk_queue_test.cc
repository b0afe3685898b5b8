#include "transfer/chunk_queue.h"

#include <gmock/gmock.h>

#include "support/simulated_disk.h"
#include "support/simulated_loop.h"
#include "support/test_objects.h"

namespace rostrum {
namespace {

using testing::ElementsAre;

TEST(ChunkQueueTest, AChunkReturnsToTheFrontWhenItsLastRequestEnds) {
  SimulatedLoop loop;
  SimulatedDisk disk;
  const auto store = *Store::Open(loop, {.ram_bytes = 16 * kMiB}, disk.Open(loop));
  const ObjectDescriptor object = MakeTestObject(1, 4 * kMiB);
  const auto copy = *loop.RunTask(store->CreateCopy(object, CopyPurpose::kRead, kNoDeadline));
  ChunkQueue queue(*copy, {7, 2, 5, 3});

  EXPECT_THAT(queue.TakeChunks(2), ElementsAre(7, 2));
  queue.AddDuplicate(7);
  EXPECT_FALSE(queue.CanDuplicate(7));
  queue.ReturnChunk(7);
  EXPECT_THAT(queue.TakeChunks(1), ElementsAre(5));
  queue.ReturnChunk(7);
  queue.MarkStored(2);
  queue.ReturnChunk(2);
  EXPECT_THAT(queue.TakeChunks(9), ElementsAre(7, 3));
  EXPECT_EQ(queue.missing_bytes(), 3 * object.chunk_size);
}

}  // namespace
}  // namespace rostrum
