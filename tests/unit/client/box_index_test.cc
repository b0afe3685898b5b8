#include "client/steps/box_index.h"

#include <gmock/gmock.h>

#include <random>

namespace rostrum::client {
namespace {

IndexBox GenerateBox(std::mt19937& random, size_t axis_count, uint64_t max_length) {
  IndexBox box;
  while (box.size() < axis_count) {
    const uint64_t begin = random() % 40;
    box.push_back({begin, begin + random() % max_length});
  }
  return box;
}

bool HaveCommonElement(const IndexBox& first, const IndexBox& second) {
  for (size_t axis = 0; axis < first.size(); ++axis) {
    bool has_common_index = false;
    for (uint64_t index = first[axis].begin; index < first[axis].end; ++index)
      has_common_index |= index >= second[axis].begin && index < second[axis].end;
    if (!has_common_index) return false;
  }
  return true;
}

TEST(BoxIndexTest, FindsTheBoxesThatALinearScanFinds) {
  std::mt19937 random(1);
  for (const size_t axis_count : {0, 1, 2, 3, 5}) {
    for (const size_t box_count : {0, 1, 8, 9, 500}) {
      std::vector<IndexBox> boxes;
      while (boxes.size() < box_count) boxes.push_back(GenerateBox(random, axis_count, 12));
      const BoxIndex box_index(boxes);
      for (int query_count = 0; query_count < 50; ++query_count) {
        const IndexBox query = GenerateBox(random, axis_count, 30);
        std::vector<size_t> expected_indexes;
        for (size_t index = 0; index < boxes.size(); ++index) {
          if (HaveCommonElement(boxes[index], query)) expected_indexes.push_back(index);
        }
        ASSERT_EQ(box_index.FindIntersections(query), expected_indexes);
      }
    }
  }
}

}  // namespace
}  // namespace rostrum::client
