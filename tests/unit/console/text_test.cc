#include "console/text.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

TEST(TextTest, EscapesControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(EscapeText("größe/温度 \"1\""), "größe/温度 \"1\"");
  EXPECT_EQ(EscapeText("a\nb\x1b[2J"), "a\\nb\\x1b[2J");
  EXPECT_EQ(EscapeText("\xc2\x9b\xff\xe6"), "\\xc2\\x9b\\xff\\xe6");
}

TEST(TextTest, AlignsEscapedCells) {
  EXPECT_EQ(FormatTable({{"NAME", "SIZE"}, {"a\nbcd", "1"}}), "NAME    SIZE\na\\nbcd  1\n");
}

TEST(TextTest, TruncatesLongLists) {
  EXPECT_EQ(SummarizeList({"a", "b"}), "a, b");
  EXPECT_EQ(SummarizeList(std::vector<std::string>(40, "n")), "n, n, n, n, n, n, n, n and 32 more");
}

}  // namespace
}  // namespace rostrum
