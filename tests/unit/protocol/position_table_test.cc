#include "protocol/position_table.h"

#include <gtest/gtest.h>

#include <random>

namespace rostrum {
namespace {

TEST(PositionTableTest, EqualsAMapAfterRandomChanges) {
  std::minstd_rand random(1);
  PositionTable table;
  std::map<std::string, Version> expected;
  for (const Version position_limit : {1000, 1, 3}) {
    for (int count = 0; count < 60'000; ++count) {
      const std::string name = "stream/" + std::to_string(random() % 15'000);
      ASSERT_EQ(table.GetPosition(name), expected[name]) << name;
      expected[name] = random() % position_limit;
      table.SetPosition(name, expected[name]);
    }
    std::erase_if(expected, [](const auto& entry) { return entry.second == 0; });
    std::map<std::string, Version> positions;
    for (auto page = table.ReadPage("", 700); !page.empty();
         page = table.ReadPage(positions.rbegin()->first, 700)) {
      EXPECT_EQ(page.size(), std::min<size_t>(700, expected.size() - positions.size()));
      positions.merge(page);
    }
    EXPECT_EQ(positions, expected);
  }
}

}  // namespace
}  // namespace rostrum
