#include "client/dataset/sample_queue.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

namespace rostrum::client {
namespace {

using NamedVersion = std::pair<std::string, Version>;

class SampleQueueTest : public testing::Test {
 protected:
  static constexpr uint32_t kShardCount = 4;
  static constexpr size_t kPageNameCount = 256;

  struct Shard {
    Epoch epoch{1};
    StreamEntry stream;
    std::map<std::string, NameState> names;
  };

  NameState& GetName(const std::string& name) {
    NameState& state = shards_[std::hash<std::string>()(name) % kShardCount].names[name];
    state.name = name;
    return state;
  }

  void PutNames(size_t name_count, Version version_count) {
    for (size_t index = 0; index < name_count; ++index) {
      GetName(fmt::format("data/{:06}", index)).live_versions.InsertRange({1, version_count});
    }
  }

  Result<NameStatePage> ReadPage(const ListNameStatesRequest& request) {
    if (++page_count_ == failing_page_number_) return Status(ErrorCode::kUnavailable, "injected");
    const Shard& shard = shards_[ToInteger(request.shard)];
    NameStatePage page{.epoch = shard.epoch, .shard_count = kShardCount, .stream = shard.stream};
    for (auto name = shard.names.upper_bound(request.start_after);
         name != shard.names.end() && !page.has_more; ++name) {
      page.names.push_back(name->second);
      page.has_more = page.names.size() == kPageNameCount;
    }
    return page;
  }

  Result<RoundStatus> PrepareRound(const RoundShape& shape) {
    return queue_.PrepareRound(shape, [this](const auto& request) { return ReadPage(request); });
  }

  std::vector<SampleKey> TakeRound(const RoundShape& shape) {
    EXPECT_TRUE(PrepareRound(shape).ok());
    return queue_.TakeRound(shape);
  }

  // Acknowledges each round, until one is empty.
  std::vector<NamedVersion> DrainBacklog(const RoundShape& shape) {
    std::vector<NamedVersion> versions;
    for (std::vector<SampleKey> keys; !(keys = TakeRound(shape)).empty();) {
      for (const SampleKey& key : keys) {
        versions.emplace_back(key.name, key.version);
        GetName(key.name).acknowledgements["training"].InsertRange({key.version, key.version});
      }
    }
    return versions;
  }

  std::array<Shard, kShardCount> shards_;
  SampleQueue queue_{"data/*", "training", /*complete_steps=*/false, /*seed=*/1};
  size_t page_count_ = 0;
  size_t failing_page_number_ = 0;
};

TEST_F(SampleQueueTest, RoundListsAboutAsManyNamesAsItHasSamples) {
  PutNames(100'000, 1);
  for (int round = 0; round < 20; ++round) {
    page_count_ = 0;
    EXPECT_EQ(TakeRound({32, 2048}).size(), 2048);
    EXPECT_LE(page_count_, 2048 / kPageNameCount + kShardCount);
  }
}

TEST_F(SampleQueueTest, NamesOfManyPagesTakeTurns) {
  PutNames(5000, 3);
  const std::vector<NamedVersion> versions = DrainBacklog({1, 64});
  EXPECT_EQ(std::set(versions.begin(), versions.end()).size(), 15000);
  EXPECT_EQ(versions.size(), 15000);
  EXPECT_TRUE(std::ranges::is_sorted(versions, {}, &NamedVersion::second));
}

TEST_F(SampleQueueTest, ShuffleIssuesEachVersionOnceBeyondItsBuffer) {
  PutNames(40'000, 2);
  const std::vector<NamedVersion> versions = DrainBacklog({8, 4096, /*shuffle=*/true});
  EXPECT_EQ(std::set(versions.begin(), versions.end()).size(), 80'000);
  EXPECT_EQ(versions.size(), 80'000);
}

TEST_F(SampleQueueTest, EndNeedsAListingThatBeganAfterTheClosure) {
  PutNames(3000, 1);
  ASSERT_EQ(TakeRound({1, 64}).size(), 64);
  GetName("data/0").live_versions.InsertRange({1, 1});  // It precedes the running pass.
  for (Shard& shard : shards_) shard.stream.state = StreamState::kClosed;
  EXPECT_EQ(DrainBacklog({1, 64}).size(), 3001 - 64);
  EXPECT_TRUE(PrepareRound({1, 64})->has_stream_ended);
}

TEST_F(SampleQueueTest, FailedPageLosesNoName) {
  PutNames(3000, 1);
  failing_page_number_ = 3;
  EXPECT_EQ(PrepareRound({1, 64}).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(DrainBacklog({1, 64}).size(), 3000);
}

TEST_F(SampleQueueTest, ReturnedKeysComeFirstUnlessCommittedOrRetired) {
  PutNames(1, 10);
  const std::vector<SampleKey> keys = TakeRound({1, 4});
  queue_.ReturnKeys(keys);
  queue_.MarkCommitted(std::span(keys).first(1));
  GetName("data/000000").live_versions.Erase(3);
  std::vector<Version> versions;
  for (const SampleKey& key : TakeRound({1, 4})) versions.push_back(key.version);
  EXPECT_EQ(versions, (std::vector<Version>{2, 4, 5, 6}));
}

TEST_F(SampleQueueTest, InvalidationRemovesRolledBackVersionsOfEveryPage) {
  PutNames(5000, 1);
  queue_.ReturnKeys(TakeRound({1, 5000}));
  for (Shard& shard : shards_) shard.names.clear();
  queue_.InvalidateListing();
  EXPECT_TRUE(TakeRound({1, 64}).empty());
}

TEST_F(SampleQueueTest, ShardThatHasNotAppliedADeletionContributesNoName) {
  PutNames(100, 1);
  const std::vector<SampleKey> old_keys = TakeRound({1, 10});
  shards_[2] = {.epoch = Epoch{5}, .stream = {.deletion_epoch = Epoch{4}}};
  shards_[2].names["data/new"] = {.name = "data/new", .live_versions = {.floor = 1}};
  const std::vector<SampleKey> keys = TakeRound({1, 10});
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(keys[0].name, "data/new");
  EXPECT_EQ(keys[0].epoch, Epoch{5});
  queue_.ReturnKeys(old_keys);
  EXPECT_TRUE(TakeRound({1, 10}).empty());
}

}  // namespace
}  // namespace rostrum::client
