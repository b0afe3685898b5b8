#include "directory/state/name_reclamation.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

TEST(DeltaCodedMapTest, BehavesLikeASortedMap) {
  std::mt19937 random(1);
  const auto draw_text = [&](size_t max_size) {
    std::string text(random() % max_size, 'a');
    for (char& character : text) {
      if (random() % 8 == 0) character = static_cast<char>(random());
    }
    return text;
  };
  DeltaCodedMap map;
  std::map<std::string, std::string> expected;
  for (int count = 0; count < 20000; ++count) {
    std::string key = draw_text(100);
    if (const auto next = expected.lower_bound(key); next != expected.end() && count % 3 == 0) {
      key = next->first;
    }
    if (const auto entry = expected.extract(key)) {
      ASSERT_EQ(map.FindValue(key), entry.mapped());
      map.EraseKey(key);
    } else {
      ASSERT_FALSE(map.FindValue(key));
      map.InsertEntry({key, expected[key] = draw_text(300)});
    }
  }
  while (map.EraseFromFirstBlock("aaaa", "ab")) {
  }
  expected.erase(expected.lower_bound("aaaa"), expected.lower_bound("ab"));
  EXPECT_EQ(map.size(), expected.size());
  DeltaCodedMap::Iterator iterator = map.FindLowerBound("");
  for (const auto& [key, value] : expected) {
    ASSERT_TRUE(iterator.IsValid());
    ASSERT_EQ(std::pair(iterator.entry().key, iterator.entry().value), std::pair(key, value));
    iterator.Advance();
  }
  EXPECT_FALSE(iterator.IsValid());
}

TEST(DeltaCodedMapTest, RejectsAMalformedBlock) {
  using namespace std::string_literals;
  for (const std::string& data : {""s, "\x05\0\0"s, "\x45z"s, "\x41z\0"s, "\0\0\0"s}) {
    EXPECT_FALSE(DeltaCodedMap().RestoreBlock({}, {1, data}));
  }
}

void RunReclamation(ShardStateDriver& driver) {
  while (NeedsReclamation(driver.state)) {
    TickCommand tick;
    PlanReclamation(driver.state, tick);
    ASSERT_TRUE(driver.Apply(tick).ok());
  }
}

TEST(NameReclamationTest, RetiredNamesTakeAFewBytesUntilTheirStreamIsDeleted) {
  constexpr int kNameCount = 50000;
  ShardStateDriver driver;
  driver.memory_budget_bytes = 32 * kNameCount;
  driver.DeclareStream("s", {.until_consumed = {"g"}});
  for (int index = 0; index < kNameCount; ++index) {
    const std::string name = fmt::format("s/step{}/rank{}", index / 20, index % 20);
    driver.PutVersion(name, index / 20);
    driver.AckVersions(name, "g", 1, 1);
    RunReclamation(driver);
  }
  EXPECT_EQ(driver.LookUp("s/step700/rank3").code(), ErrorCode::kRetired);
  driver.DeleteStream("s");
  EXPECT_TRUE(driver.state.IsSweeping());
  EXPECT_EQ(driver.LookUp("s/step999/rank3").code(), ErrorCode::kNotFound);
  driver.FinishSweep();
  RunReclamation(driver);
  EXPECT_EQ(driver.state.catalog().memory_bytes(), 0);
}

TEST(NameReclamationTest, DelayedDuplicateOfAReclaimedNameDoesNotCommit) {
  ShardStateDriver driver;
  const auto reclaim_name = [&](const std::string& name) {
    driver.RetireVersion(name, 1);
    ASSERT_TRUE(driver.Apply(TickCommand{.idle_names = {name}}).ok());
  };
  const std::vector<CommitRequest> puts = {driver.PutVersion("s/a"), driver.PutVersion("s/b")};
  reclaim_name("s/a");
  for (size_t count = 0; count < PutHistory::kMinPutCount; ++count) driver.PutVersion("s/c");
  driver.AdvanceTime(2 * PutHistory::kMinAge);
  EXPECT_EQ(driver.Apply(puts[0])->outcome, CommitOutcome::kExpired);
  reclaim_name("s/b");
  EXPECT_EQ(driver.Apply(puts[1])->outcome, CommitOutcome::kExpired);
}

Bytes EncodeAnswers(const ShardStateDriver& driver, const std::string& name, int64_t step) {
  Bytes answers;
  Encoder encoder(answers);
  encoder.Write(driver.replies.back());
  encoder.Write(driver.LookUp(name));
  encoder.Write(driver.LookUp(name, {.step = step}));
  encoder.Write(driver.reader.FindNextEvent(name, "g", 0));
  for (const char* pattern : {"s", "s/*", "s/1*"}) {
    encoder.Write(driver.reader.Read(
        ListNameStatesRequest{.pattern = pattern, .start_after = name, .includes_history = true}));
  }
  return answers;
}

TEST(NameReclamationTest, NoAnswerDependsOnWhichNamesAreReclaimed) {
  std::mt19937 random(1);
  const auto draw_name = [&] {
    const std::string stream = random() % 4 == 0 ? "s-t" : "s";
    return random() % 20 == 0 ? stream : fmt::format("{}/{}", stream, random() % 30);
  };
  ShardStateDriver reclaiming;
  ShardStateDriver reference;
  for (int count = 0; count < 4000; ++count) {
    const std::string name = draw_name();
    const uint32_t choice = random() % 500;
    const int64_t step = random() % 10;
    for (ShardStateDriver* driver : {&reclaiming, &reference}) {
      TickCommand tick;
      if (driver == &reclaiming) tick.idle_names = {draw_name(), draw_name()};
      ASSERT_TRUE(driver->Apply(tick).ok());
      if (choice == 0) {
        driver->DeleteStream("s");
      } else if (choice < 20) {
        driver->DeclareStream("s", {.until_consumed = {"g"}});
      } else if (choice < 250) {
        CommitRequest commit = driver->MakeCommit(name);
        commit.metadata.step = step;
        commit.sequence = step + 1;
        commit.sequence_source.id = choice % 3;
        std::ignore = driver->Apply(commit);
      } else if (choice < 450) {
        driver->AckVersions(name, "g", 1,
                            std::max<Version>(driver->reader.GetLatestVersion(name), 1));
      } else {
        driver->RetireVersion(name, 1);
      }
    }
    ASSERT_TRUE(EncodeAnswers(reclaiming, name, step) == EncodeAnswers(reference, name, step));
    const std::string other = draw_name();
    ASSERT_TRUE(EncodeAnswers(reclaiming, other, step) == EncodeAnswers(reference, other, step));
  }
  EXPECT_GT(reclaiming.state.catalog().reclaimed_names().header().reclaim_count, 200);
}

}  // namespace
}  // namespace rostrum
