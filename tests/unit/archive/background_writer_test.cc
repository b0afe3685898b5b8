#include "archive/background_writer.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <vector>

namespace rostrum {
namespace {

constexpr uint64_t kSliceBytes = BackgroundWriter::kSliceBytes;

class BackgroundWriterTest : public testing::Test {
 protected:
  uint64_t GetFileSize() const { return lseek(file_.get(), 0, SEEK_END); }

  const FileDescriptor file_{memfd_create("pack", MFD_CLOEXEC)};
};

TEST_F(BackgroundWriterTest, EachSliceWaitsUntilTheLinkIsIdle) {
  std::vector<uint64_t> sizes_at_polls;
  const auto is_link_busy = [&] {
    sizes_at_polls.push_back(GetFileSize());
    return sizes_at_polls.size() % 2 == 1;
  };
  BackgroundWriter writer(is_link_busy, std::chrono::hours(1));
  Bytes data(2 * kSliceBytes + 100);
  for (size_t index = 0; index < data.size(); ++index) data[index] = std::byte(index % 251);
  ASSERT_TRUE(writer.WriteData(file_, 0, ByteView(data).first(10)).ok());
  ASSERT_TRUE(writer.WriteData(file_, 10, ByteView(data).subspan(10)).ok());
  EXPECT_EQ(sizes_at_polls, (std::vector<uint64_t>{10, 10, kSliceBytes, kSliceBytes}));
  lseek(file_.get(), 0, SEEK_SET);
  EXPECT_TRUE(*ReadToEnd(file_, "pack", 2 * data.size()) == data);
}

TEST_F(BackgroundWriterTest, LinkThatStaysBusyDoesNotStopIt) {
  BackgroundWriter writer([] { return true; }, std::chrono::milliseconds(20));
  ASSERT_TRUE(writer.WriteData(file_, 0, Bytes(8 * kSliceBytes)).ok());
  EXPECT_EQ(GetFileSize(), 8 * kSliceBytes);
}

}  // namespace
}  // namespace rostrum
