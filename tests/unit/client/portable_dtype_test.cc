#include "client/memory/portable_dtype.h"

#include <gtest/gtest.h>

namespace rostrum::client {
namespace {

constexpr std::string_view kArmSuffix = "@binary128";

std::string TransferDtype(const std::string& dtype, std::string_view producer,
                          std::string_view consumer) {
  return ConvertToHostDtype(ConvertToStoredDtype(dtype, producer), consumer);
}

TEST(PortableDtypeTest, MarksALongDoubleOnlyOnAnotherKindOfProcessor) {
  for (const std::string dtype : {"<f16", "<c32", R"({"names": ["a@b"], "formats": ["<f16"]})"}) {
    EXPECT_EQ(ConvertToStoredDtype(dtype, kX87Suffix), dtype);
    EXPECT_EQ(TransferDtype(dtype, kX87Suffix, kX87Suffix), dtype);
    EXPECT_EQ(TransferDtype(dtype, kArmSuffix, kArmSuffix), dtype);
    EXPECT_EQ(TransferDtype(dtype, kX87Suffix, kArmSuffix), dtype + "@x87");
    EXPECT_EQ(TransferDtype(dtype, kArmSuffix, kX87Suffix), dtype + "@binary128");
    EXPECT_EQ(TransferDtype(dtype + "@x87", kArmSuffix, kX87Suffix), dtype);
  }
}

TEST(PortableDtypeTest, LeavesOtherTypesUnchanged) {
  for (const std::string dtype : {"<c16", R"({"names": ["f16"], "formats": ["<f8"]})"}) {
    EXPECT_EQ(TransferDtype(dtype, kArmSuffix, kX87Suffix), dtype);
  }
}

}  // namespace
}  // namespace rostrum::client
