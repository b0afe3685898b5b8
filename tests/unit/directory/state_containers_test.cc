// Compares the compact containers of the shard state with standard ones.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "directory/state/number_history.h"
#include "directory/state/snapshot_queue.h"
#include "directory/state/snapshot_table.h"
#include "directory/state/sorted_id_set.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

enum class RowId : uint32_t {};

std::vector<uint32_t> ListIds(const SortedIdSet<uint32_t>& set, uint32_t min_id) {
  std::vector<uint32_t> ids;
  set.VisitIds(min_id, [&](uint32_t id) {
    ids.push_back(id);
    return true;
  });
  return ids;
}

TEST(SortedIdSetTest, MatchesASetThroughSplitsAndErasedLeaves) {
  constexpr uint32_t kIdCount = 2000;
  std::mt19937 random(1);
  SortedIdSet<uint32_t> actual;
  std::set<uint32_t> expected;
  for (uint32_t step = 0; step < 16 * kIdCount; ++step) {
    // The phases insert in order, erase at random, insert at random and erase in order.
    const uint32_t phase = step / kIdCount % 4;
    const uint32_t id = (phase == 0 ? 2 * step : phase == 3 ? step : random()) % kIdCount;
    if (phase % 2 == 0) {
      ASSERT_EQ(actual.InsertId(id), expected.insert(id).second);
    } else {
      actual.EraseId(id);
      expected.erase(id);
    }
    ASSERT_EQ(actual.size(), expected.size());
    if (step % 50 != 0) continue;
    const uint32_t min_id = random() % kIdCount;
    ASSERT_EQ(ListIds(actual, min_id), std::vector(expected.lower_bound(min_id), expected.end()));
  }
}

TEST(SortedIdSetTest, ExtractsRangesAtAndBetweenLeafBoundaries) {
  constexpr uint32_t kIdCount = 1000;
  for (const uint32_t min_id : {0, 1, 254, 255, 256, 999, 1000}) {
    for (const uint32_t id_count : {0, 1, 255, 600, 2000}) {
      SortedIdSet<uint32_t> set;
      std::vector<uint32_t> expected_inside;
      std::vector<uint32_t> expected_outside;
      for (uint32_t id = 0; id < kIdCount; ++id) {
        set.InsertId(id);
        (id >= min_id && id < min_id + id_count ? expected_inside : expected_outside).push_back(id);
      }
      const SortedIdSet<uint32_t> range = set.ExtractRange(min_id, min_id + id_count);
      ASSERT_EQ(ListIds(range, 0), expected_inside);
      ASSERT_EQ(ListIds(set, 0), expected_outside);
      ASSERT_EQ(range.size(), expected_inside.size());
      ASSERT_EQ(set.size(), expected_outside.size());
    }
  }
}

TEST(SnapshotTableTest, CursorIgnoresWritesBetweenItsReads) {
  std::mt19937 random(1);
  SnapshotTable<RowId, uint64_t> table;
  std::map<RowId, uint64_t> rows;
  const auto write_random_row = [&] {
    const uint64_t value = random();
    const auto id = static_cast<RowId>(random() % 500);
    if (!table.Contains(id)) {
      rows[table.InsertRow(value)] = value;
    } else if (value % 2 == 0) {
      rows[id] = table.GetMutableRow(id) = value;
    } else {
      table.EraseRow(id);
      rows.erase(id);
    }
  };
  for (int round = 0; round < 50; ++round) {
    write_random_row();
    const std::map<RowId, uint64_t> expected(rows.begin(), rows.end());
    std::map<RowId, uint64_t> actual;
    SnapshotTable<RowId, uint64_t>::Cursor cursor(table);
    for (auto entry = cursor.ReadNextRow(); entry.second != nullptr; entry = cursor.ReadNextRow()) {
      actual[entry.first] = *entry.second;
      write_random_row();
    }
    ASSERT_EQ(actual, expected);
  }
}

TEST(SnapshotQueueTest, CursorKeepsItsRowsWhileIdsWrapAround) {
  constexpr uint64_t kRowCount = 3000;
  constexpr uint64_t kFirstValue = UINT32_MAX - kRowCount / 2;
  SnapshotQueue<RowId, uint64_t> queue(RowId{kFirstValue});
  for (uint64_t index = 0; index < kRowCount; ++index) queue.PushRow(kFirstValue + index);
  SnapshotQueue<RowId, uint64_t>::Cursor cursor(queue);
  for (uint64_t value = kFirstValue; value < kFirstValue + kRowCount; ++value) {
    const auto expected_id = static_cast<RowId>(value);
    ASSERT_EQ(queue.PopRow(), value);
    ASSERT_FALSE(queue.Contains(expected_id));
    queue.PushRow(value + kRowCount);
    ASSERT_EQ(queue.GetRow(static_cast<RowId>(value + kRowCount)), value + kRowCount);
    const auto [id, row] = cursor.ReadNextRow();
    ASSERT_EQ(id, expected_id);
    ASSERT_EQ(*row, value);
  }
  EXPECT_EQ(cursor.ReadNextRow().second, nullptr);
}

TEST(WordListTest, KeepsWordsWithAndWithoutTheTopBitThroughCopiesAndEncoding) {
  constexpr uint64_t kTopBit = uint64_t{1} << 63;
  for (const uint64_t first_word : {uint64_t{0}, kTopBit - 1, kTopBit, ~uint64_t{0}}) {
    WordList actual;
    std::vector<uint64_t> expected;
    for (uint64_t index = 0; index < 6; ++index) {
      ASSERT_EQ(Encode(WordList(actual)), Encode(expected));
      actual = *Decode<WordList>(Encode(actual));
      actual.push_back(first_word + index);
      expected.push_back(first_word + index);
    }
  }
}

TEST(NumberHistoryTest, ContainsExactlyTheAppendedNumbersUntilItsLimit) {
  std::mt19937 random(1);
  NumberHistory history;
  std::set<uint64_t> expected;
  for (uint64_t number = 100;
       history.GetProgressionCount() < NumberHistory::kMaxProgressionCount;) {
    number += random() % 4 * 2 - 2;
    history.Append(number);
    expected.insert(number);
    ASSERT_EQ(history.GetLastNumber(), number);
    ASSERT_TRUE(history.IsValid());
  }
  for (uint64_t number = 0; number < *expected.rbegin() + 10; ++number) {
    ASSERT_EQ(history.Contains(number), expected.contains(number)) << number;
  }
}

}  // namespace
}  // namespace rostrum
