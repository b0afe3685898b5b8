#include "base/units.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;

TEST(UnitsTest, ParsesSizes) {
  EXPECT_EQ(*ParseSize("0"), 0);
  EXPECT_EQ(*ParseSize("300MB"), 300'000'000);
  EXPECT_EQ(*ParseSize(" 1.5 gib\r"), 3 * kGiB / 2);
  EXPECT_EQ(*ParseSize("4G"), 4 * kGiB);
  EXPECT_EQ(*ParseSize("9007199254740993"), (uint64_t{1} << 53) + 1);
}

TEST(UnitsTest, RejectsInvalidSizes) {
  for (const char* text : {"", "MB", "-1", "1,5GB", "1 Gbit", "nan", "inf", "9000PiB"}) {
    EXPECT_EQ(ParseSize(text).code(), ErrorCode::kInvalidArgument) << text;
  }
  EXPECT_THAT(ParseSize("1XB").status().message(), testing::HasSubstr("\"1XB\""));
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(*ParseDuration("0.25"), milliseconds(250));
  EXPECT_EQ(*ParseDuration("250MS"), milliseconds(250));
  EXPECT_EQ(*ParseDuration("1.5 min"), milliseconds(90'000));
  EXPECT_FALSE(ParseDuration("-1s").ok());
  EXPECT_FALSE(ParseDuration("1e9d").ok());
}

TEST(UnitsTest, FormatsThreeSignificantDigits) {
  EXPECT_EQ(FormatSize(0), "0 B");
  EXPECT_EQ(FormatSize(999'900), "1 MB");
  EXPECT_EQ(FormatSize(300'000'000), "300 MB");
  EXPECT_EQ(FormatSize(kGiB), "1.07 GB");
  EXPECT_EQ(FormatDuration(std::chrono::microseconds(37'240)), "37.2 ms");
  EXPECT_EQ(FormatDuration(std::chrono::hours(2000)), "2000 h");
}

}  // namespace
}  // namespace rostrum
