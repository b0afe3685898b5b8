#include "client/memory/element_padding.h"

#include <gtest/gtest.h>

#include <string>

namespace rostrum::client {
namespace {

// Returns two elements after ClearElementPadding, with "x" for a kept byte and "." for a zero.
std::string ShowClearedElements(const std::string& dtype, uint64_t item_size) {
  const StoredArray array{.description = {.dtype = dtype, .item_size = item_size, .shape = {2}},
                          .offset = 1,
                          .size = 2 * item_size};
  std::string bytes(array.size + 1, 'x');
  ClearElementPadding({&array, 1}, std::as_writable_bytes(std::span(bytes)));
  std::ranges::replace(bytes, '\0', '.');
  EXPECT_EQ(HasElementPadding({&array, 1}), bytes.find('.') != std::string::npos);
  EXPECT_EQ(bytes.substr(1, item_size), bytes.substr(1 + item_size));
  return bytes.substr(1, item_size);
}

TEST(ElementPaddingTest, ClearsOnlyBytesWithoutAValue) {
  EXPECT_EQ(ShowClearedElements("<f8", 8), "xxxxxxxx");
  EXPECT_EQ(ShowClearedElements("<f16", 16), "xxxxxxxxxx......");
  EXPECT_EQ(ShowClearedElements(">c32", 32), "......xxxxxxxxxx......xxxxxxxxxx");
  EXPECT_EQ(ShowClearedElements("<f16@binary128", 16), std::string(16, 'x'));
  EXPECT_EQ(ShowClearedElements(R"({"names": ["a@", "b", "c"], "offsets": [10, 0, 1],
      "formats": ["<U1", "<M8[ns]", "bfloat16"], "itemsize": 16})",
                                16),
            "xxxxxxxx..xxxx..");
  EXPECT_EQ(ShowClearedElements(R"({"offsets": [1], "itemsize": 9, "formats":
      [[{"formats": ["|u1"], "offsets": [1], "itemsize": 2}, [2, 2]]]})",
                                9),
            "..x.x.x.x");
}

TEST(ElementPaddingTest, KeepsEveryByteOfADtypeThatItCannotInterpret) {
  for (const char* dtype :
       {"", "particle", "<f16", "{", "{}", R"({"formats": ["<i4"], "offsets": [6], "itemsize": 8})",
        R"({"formats": ["pair"], "offsets": [0], "itemsize": 8})",
        R"({"formats": ["<i2"], "offsets": [0], "itemsize": 4})",
        R"({"formats": [["<i2", [-1]]], "offsets": [0], "itemsize": 8})"}) {
    EXPECT_EQ(ShowClearedElements(dtype, 8), "xxxxxxxx") << dtype;
  }
}

}  // namespace
}  // namespace rostrum::client
