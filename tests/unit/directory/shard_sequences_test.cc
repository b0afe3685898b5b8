#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "directory/state/name_origin.h"
#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

class ShardSequencesTest : public testing::Test, public ShardStateDriver {
 protected:
  ErrorCode PutWithSequence(Sequence sequence, std::optional<int64_t> step = std::nullopt) {
    CommitRequest request = MakeCommit("s/a");
    request.metadata.step = step;
    request.sequence = sequence.number;
    request.sequence_source = sequence.source;
    return Apply(request).code();
  }

  CommitOutcome PutAsClient(uint64_t client, uint64_t timestamp) {
    CommitRequest request = MakeCommit("s/a");
    request.put = {ClientId{client}, timestamp};
    return Apply(request)->outcome;
  }

  void EvictEarlierPuts() {
    for (size_t count = 0; count < PutHistory::kMinPutCount; ++count) PutVersion("other/a");
    while (state.GetNextDeadline()) AdvanceTime(PutHistory::kMinAge);
  }
};

TEST_F(ShardSequencesTest, ShuffledEventSequencesCommitExactlyOnce) {
  std::vector<Version> numbers(2000);
  std::iota(numbers.begin(), numbers.end(), 1);
  std::ranges::shuffle(numbers, std::mt19937(1));
  for (const ErrorCode expected : {ErrorCode::kOk, ErrorCode::kAlreadyExists}) {
    for (const Version number : numbers) ASSERT_EQ(PutWithSequence({{1, 5}, number}), expected);
  }
}

TEST_F(ShardSequencesTest, EntriesOfTheThirdReleaseForgetOldNumbers) {
  rules = ShardRules::kRelease3Revision3;
  for (Version number = 10; number <= 10 * (EventSequenceSet::kMaxRangeCount + 1); number += 10) {
    ASSERT_EQ(PutWithSequence({{1, 5}, number}), ErrorCode::kOk);
  }
  EXPECT_EQ(PutWithSequence({{1, 5}, 10}), ErrorCode::kStaleSequence);
  EXPECT_EQ(PutWithSequence({{1, 5}, 20}), ErrorCode::kAlreadyExists);
  EXPECT_EQ(PutWithSequence({{1, 5}, 15}), ErrorCode::kOk);
  EXPECT_EQ(PutWithSequence({{1, 5}, 15}), ErrorCode::kStaleSequence);
}

TEST_F(ShardSequencesTest, EvictionKeepsActiveAndNewSources) {
  rules = ShardRules::kRelease3Revision3;  // It forgets a source at its eviction.
  const SequenceSource long_lived{1, 1};
  const SequenceSource with_fast_clock{2, 1'000'000'000};
  ASSERT_EQ(PutWithSequence({with_fast_clock, 1}), ErrorCode::kOk);
  for (uint64_t id = 10; id < 3 * EventSequenceSet::kMaxSourceCount; ++id) {
    ASSERT_EQ(PutWithSequence({{id, id}, 1}), ErrorCode::kOk);
    if (id % 10 == 0) {
      ASSERT_EQ(PutWithSequence({long_lived, id / 10}), ErrorCode::kOk);
    }
  }
  EXPECT_EQ(PutWithSequence({{10, 10}, 1}), ErrorCode::kStaleSequence);
  EXPECT_EQ(PutWithSequence({long_lived, 1}), ErrorCode::kAlreadyExists);
}

TEST_F(ShardSequencesTest, ShuffledBacklogOfManySourcesCommitsExactlyOnce) {
  std::vector<uint64_t> ids(5 * EventSequenceSet::kMaxSourceCount);
  std::iota(ids.begin(), ids.end(), 1);
  for (const ErrorCode expected : {ErrorCode::kOk, ErrorCode::kAlreadyExists}) {
    std::ranges::shuffle(ids, std::mt19937(ToInteger(expected)));
    for (const uint64_t id : ids) {
      const SequenceSource source{MixBits(id), MakeOrigin(static_cast<RaftGroupId>(id % 4), id)};
      ASSERT_EQ(PutWithSequence({source, 1 + id % 300}), expected);
    }
  }
}

TEST_F(ShardSequencesTest, NumberBelowManyGapsCommitsExactlyOnce) {
  for (Version number = 2; number <= 30'000; number += 2)
    ASSERT_EQ(PutWithSequence({{1, 5}, number}), ErrorCode::kOk);
  for (const ErrorCode expected : {ErrorCode::kOk, ErrorCode::kAlreadyExists}) {
    for (const Version number : {1, 15'001, 29'999})
      EXPECT_EQ(PutWithSequence({{1, 5}, number}), expected);
  }
  for (Version number = 2; number <= 30'000; number += 2)
    ASSERT_EQ(PutWithSequence({{1, 5}, number}), ErrorCode::kAlreadyExists);
}

// Known issue: the first input of a backlog is stale once newer ones have been forgotten.
class ForgottenEventSequencesTest : public testing::Test {
 protected:
  static Sequence MakeSequence(uint64_t input_index) {
    return {{MixBits(input_index), MakeOrigin(RaftGroupId{0}, input_index)}, 1};
  }

  // Omits input 1. The outputs fill two segments of old sequences.
  void InsertLaterInputs(size_t max_old_segment_count) {
    for (uint64_t index = 2; index < 3 * EventSequenceSet::kMaxSourceCount + 2; ++index)
      set_.Insert(MakeSequence(index), index, max_old_segment_count);
  }

  bool IsFirstInputNew() const {
    return set_.GetMembership(MakeSequence(1)) == EventSequenceSet::Membership::kAbsent;
  }

  EventSequenceSet set_;
};

// The limit is 0 in a shard that is over three quarters full, and 128 in any other.
TEST_F(ForgottenEventSequencesTest, FirstInputIsNewBeyondTheSegmentLimit) {
  InsertLaterInputs(/*max_old_segment_count=*/0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsFirstInputNew()), "IsFirstInputNew");
}

TEST_F(ForgottenEventSequencesTest, FirstInputIsNewAfterARollbackOfAnOldSequence) {
  InsertLaterInputs(EventSequenceSet::kMaxOldSegmentCount);
  ASSERT_TRUE(IsFirstInputNew());
  set_.Erase(MakeSequence(2));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsFirstInputNew()), "IsFirstInputNew");
}

// Sources are evicted and return, and the limit changes.
TEST(EventSequenceSetTest, ForgettingNeverTurnsACommittedSequenceIntoANewOne) {
  std::mt19937 random(1);
  EventSequenceSet set;
  std::set<std::pair<uint64_t, Version>> committed;
  size_t forgotten_count = 0;
  for (Version output = 1; output <= 120'000; ++output) {
    const uint64_t id = 1 + (random() % 4 == 0 ? random() % 3 : random() % (1 + output / 2));
    const Sequence sequence{{MixBits(id), MakeOrigin(RaftGroupId{0}, id)},
                            1 + random() % (id <= 3 ? 100'000 : 3)};
    const auto membership = set.GetMembership(sequence);
    const bool has_committed = committed.contains({id, sequence.number});
    using enum EventSequenceSet::Membership;
    ASSERT_NE(membership, has_committed ? kAbsent : kPresent);
    forgotten_count += membership == kForgotten ? 1 : 0;
    if (membership == kAbsent) {
      if (output % 20'000 < 10) set = *Decode<EventSequenceSet>(Encode(set));
      set.Insert(sequence, output, output / 30'000 % 2 == 0 ? 4 : 1);
      committed.emplace(id, sequence.number);
    } else if (has_committed && output > 110'000 && output % 100 == 0) {
      set.Erase({{sequence.source.id}, sequence.number});
      committed.erase({id, sequence.number});
      ASSERT_NE(set.GetMembership(sequence), kPresent);
    }
  }
  EXPECT_GT(forgotten_count, 0);
  EXPECT_TRUE(set.IsValid());
}

TEST_F(ShardSequencesTest, FastClockMakesNoLaterSourceStale) {
  PutAsClient(7, 3'600'000'000'000);
  DeleteStream("s");
  for (uint64_t index = 1; index < 2 * EventSequenceSet::kMaxSourceCount; ++index) {
    const uint64_t origin = LookUp(PutVersion("task/" + std::to_string(index)).object.name)->origin;
    ASSERT_EQ(PutWithSequence({{2 * index, origin}, 1}), ErrorCode::kOk);
    ASSERT_EQ(PutWithSequence({{2 * index + 1, MakeOrigin(RaftGroupId{1}, index)}, 1}),
              ErrorCode::kOk);
  }
}

TEST_F(ShardSequencesTest, RecreatedNameHasAHigherOriginWhateverTheClock) {
  PutAsClient(7, 5'000'000'000);
  const uint64_t origin = LookUp("s/a")->origin;
  DeleteStream("s");
  PutAsClient(8, 5'000'000'000);
  EXPECT_GT(LookUp("s/a")->origin, origin);
}

TEST_F(ShardSequencesTest, ImportWithoutOriginsGivesEachIncarnationItsOwn) {
  const auto import_and_put = [this] {
    EXPECT_TRUE(
        Apply(RestoreNameRequest{.name = "s/a", .latest_version = 1, .call_epoch = map.epoch})
            .ok());
    PutVersion("s/a");
    return LookUp("s/a")->origin;
  };
  const uint64_t origin = import_and_put();
  DeleteStream("s");
  EXPECT_GT(import_and_put(), origin);
}

TEST_F(ShardSequencesTest, EntriesOfTheFirstReleaseKeepTheirResults) {
  rules = ShardRules::kRelease1;
  ASSERT_EQ(PutWithSequence(1, 100), ErrorCode::kOk);
  EXPECT_EQ(PutWithSequence(1, 200), ErrorCode::kAlreadyExists);
  ASSERT_TRUE(Apply(RetireAfterStepRequest{{}, "s/*", 0, state.time()}).ok());
  EXPECT_EQ(PutWithSequence(1, 100), ErrorCode::kAlreadyExists);
}

TEST_F(ShardSequencesTest, ClientWithAFastClockExpiresNoOtherClientsPut) {
  constexpr uint64_t kFutureTime = 3'600'000'000'000;
  constexpr uint64_t kClientCount = 2 * ClientMinTimestamps::kMaxClientCount;
  ASSERT_EQ(PutAsClient(2, kFutureTime), CommitOutcome::kCommitted);
  for (uint64_t client = 3; client < kClientCount; ++client) PutAsClient(client, client);
  EvictEarlierPuts();
  EXPECT_EQ(PutAsClient(kClientCount, kClientCount), CommitOutcome::kCommitted);
  DeleteStream("s");
  EXPECT_EQ(PutAsClient(kClientCount + 1, kClientCount), CommitOutcome::kCommitted);

  EXPECT_EQ(PutAsClient(2, kFutureTime), CommitOutcome::kExpired);
  for (uint64_t client = 3; client < kClientCount; ++client) {
    ASSERT_EQ(PutAsClient(client, client), CommitOutcome::kExpired);
  }
}

}  // namespace
}  // namespace rostrum
