#include "store/spill_parent.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "store/file_disk.h"
#include "support/temporary_directory.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

class SpillParentTest : public testing::Test {
 protected:
  SpillParentTest() {
    fs::create_directories(path_);
    fs::create_directories(log_directory_);
    std::ofstream(path_ / "start-2").close();
    parent_ = *SpillParent::Open(path_);
    parent_->SetStartMarker("start-", "start-2");
    reserve_ = std::make_shared<LogReserve>(parent_, kGiB, log_directory_);
    disk_ = *OpenFileDisk(path_ / "spill", reserve_);
  }

  static void WaitForNextOwnershipCheck() {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }

  // A busy machine may need several calls.
  uint64_t AdjustAndMeasureReserve() {
    for (int count = 0; count < 32; ++count) reserve_->AdjustReserveFiles();
    uint64_t byte_count = 0;
    for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
      if (entry.path().filename().string().starts_with("ballast-")) byte_count += entry.file_size();
    }
    return byte_count;
  }

  TemporaryDirectory directory_;
  const fs::path path_ = directory_.path() / "shared";
  const fs::path log_directory_ = directory_.path() / "raft";
  std::shared_ptr<SpillParent> parent_;
  std::shared_ptr<LogReserve> reserve_;
  std::unique_ptr<Disk> disk_;
};

TEST_F(SpillParentTest, ReplacedProcessChangesNoFile) {
  constexpr SpillFileId kFile{1};
  ASSERT_TRUE(disk_->CreateFile(kFile, 4 * kKiB).ok());
  fs::rename(path_ / "start-2", path_ / "start-4");
  WaitForNextOwnershipCheck();
  EXPECT_FALSE(disk_->CreateFile({2}, 4 * kKiB).ok());
  EXPECT_FALSE(disk_->PunchHole(kFile, {0, 4 * kKiB}).ok());
  EXPECT_FALSE(disk_->RemoveFile(kFile).ok());
  EXPECT_FALSE(reserve_->ReleaseReserveFile());
  EXPECT_TRUE(parent_->IsAbandoned());
  EXPECT_EQ(disk_->ListFiles()->size(), 1);
}

TEST_F(SpillParentTest, DeletedMarkerDoesNotStopTheWrites) {
  fs::remove(path_ / "start-2");
  EXPECT_TRUE(disk_->CreateFile({1}, 4 * kKiB).ok());
  EXPECT_FALSE(parent_->IsAbandoned());
}

TEST_F(SpillParentTest, ReserveFilesFollowTheSizeOfTheLogs) {
  EXPECT_EQ(AdjustAndMeasureReserve(), kMiB);
  std::ofstream(log_directory_ / "log").close();
  fs::resize_file(log_directory_ / "log", 2 * kMiB);
  EXPECT_EQ(AdjustAndMeasureReserve(), 4 * kMiB);
  fs::remove(log_directory_ / "log");
  EXPECT_LE(AdjustAndMeasureReserve(), 2 * kMiB);
}

}  // namespace
}  // namespace rostrum
