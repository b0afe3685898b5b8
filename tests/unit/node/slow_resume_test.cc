// Slows and freezes the disk of a node that has restarted, in any phase of its scan and
// verification.
#include <gmock/gmock.h>

#include <random>

#include "replica_fixture.h"

namespace rostrum {
namespace {

using std::chrono::seconds;

class SlowResumeTest : public ReplicaFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  size_t CountIntactOffers() const {
    return std::ranges::count(offers_, CopyCondition::kIntact,
                              [](const ReplicaOffer& offer) { return offer.claim.condition; });
  }

  void RunAndExpectNoDenial(Duration duration) {
    const ProbeCopiesRequest request{.objects = objects_, .includes_stalled_copies = true};
    const TimePoint deadline = loop_.MakeDeadline(duration);
    for (; !loop_.HasPassed(deadline); loop_.RunFor(seconds(1)))
      ASSERT_EQ(Call(kFirst, request)->size(), objects_.size());
  }

  std::vector<ObjectId> objects_;
};

TEST_P(SlowResumeTest, NoCopyIsDeniedAndAllAreOffered) {
  std::mt19937_64 random(GetParam());
  for (uint64_t number = 1; number <= 24; ++number) {
    const uint64_t size = number % 8 == 0 ? 4 * kMiB : 100 * kKiB;
    objects_.push_back(
        CommitVersion(kFirst, MakeTestObject(number, size), Durability::kDisk).object.id);
  }
  SimulatedDisk& disk = GetDisk(kFirst);
  disk.conditions.bytes_per_second = (100 + random() % 400) * kKiB;
  const seconds read_time(disk.GetAllocatedBytes() / disk.conditions.bytes_per_second);
  offers_.clear();
  RestartAfterPowerLoss(kFirst);

  RunAndExpectNoDenial(seconds(random() % read_time.count()));
  disk.conditions.is_hung = true;
  RunAndExpectNoDenial(seconds(random() % 300));
  disk.conditions.is_hung = false;
  const TimePoint deadline = loop_.MakeDeadline(4 * read_time + seconds(60));
  while (GetProcess(kFirst).holder->HasUnreportedCopies() ||
         CountIntactOffers() < objects_.size()) {
    ASSERT_FALSE(loop_.HasPassed(deadline)) << CountIntactOffers();
    RunAndExpectNoDenial(seconds(1));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowResumeTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace rostrum
