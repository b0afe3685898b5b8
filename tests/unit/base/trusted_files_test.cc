#include "base/trusted_files.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/file.h"
#include "support/temporary_directory.h"

namespace rostrum {
namespace {

class TrustedFilesTest : public testing::Test {
 protected:
  static constexpr uid_t kOtherUid = 61002;

  void SetUp() override {
    ASSERT_TRUE(CreatePrivateDirectory(directory_).ok());
    ASSERT_TRUE(WriteFileAtomically(file_, AsBytes("contents")).ok());
  }

  static mode_t ReadMode(const std::filesystem::path& path) {
    return static_cast<mode_t>(std::filesystem::status(path).permissions());
  }

  TemporaryDirectory root_;
  const std::filesystem::path directory_ = root_.path() / "directory";
  const std::filesystem::path file_ = directory_ / "file";
};

TEST_F(TrustedFilesTest, MakesOnlyTheDirectoryItselfPrivate) {
  chmod(root_.path().c_str(), 0775);
  chmod(directory_.c_str(), 0775);
  EXPECT_TRUE(PreparePrivateDirectory(directory_).ok());
  EXPECT_EQ(ReadMode(directory_), 0700);
  EXPECT_EQ(ReadMode(root_.path()), 0775);
}

TEST_F(TrustedFilesTest, RefusesASharedDirectoryAndKeepsItsMode) {
  chmod(directory_.c_str(), 01777);
  EXPECT_EQ(OpenPrivateDirectory(directory_).code(), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(CheckHasTrustedOwner(directory_).ok());
  EXPECT_EQ(ReadMode(directory_), 01777);
}

TEST_F(TrustedFilesTest, RefusesAWritableFileWithoutTruncatingIt) {
  std::filesystem::create_symlink(file_, directory_ / "link");
  for (const mode_t mode : {0660, 0602}) {
    chmod(file_.c_str(), mode);
    for (const char* name : {"file", "link"}) {
      EXPECT_EQ(OpenTrustedFile(directory_ / name, O_WRONLY | O_CREAT | O_TRUNC).code(),
                ErrorCode::kPermissionDenied);
    }
  }
  chmod(file_.c_str(), 0644);
  EXPECT_EQ(AsText(*ReadTrustedFile(directory_ / "link", kKiB)), "contents");
  EXPECT_TRUE(OpenTrustedFile(file_, O_WRONLY | O_TRUNC).ok());
  EXPECT_EQ(std::filesystem::file_size(file_), 0);
}

TEST_F(TrustedFilesTest, DescriptorFollowsARenamedDirectory) {
  const Result<FileDescriptor> directory = OpenPrivateDirectory(directory_);
  std::filesystem::rename(directory_, root_.path() / "renamed");
  EXPECT_EQ(ReadTrustedFile(file_, kKiB).code(), ErrorCode::kNotFound);
  EXPECT_TRUE(OpenTrustedFileAt(*directory, file_, O_RDONLY).ok());
}

TEST_F(TrustedFilesTest, RefusesWhatAnotherUserOwns) {
  const std::filesystem::path link = root_.path() / "link";
  std::filesystem::create_symlink(directory_, link);
  std::filesystem::create_symlink(file_, directory_ / "link");
  for (const auto& path : {link, directory_, directory_ / "link", file_}) {
    ASSERT_TRUE(ReadTrustedFile(link / "link", kKiB).ok());
    if (lchown(path.c_str(), kOtherUid, -1) != 0) GTEST_SKIP() << "needs root, to chown";
    EXPECT_EQ(ReadTrustedFile(link / "link", kKiB).code(), ErrorCode::kPermissionDenied) << path;
    for (const char* suffix : {"", "/", "/."}) {
      EXPECT_EQ(OpenPrivateDirectory(link.string() + suffix).ok(), path.parent_path() == directory_)
          << path << suffix;
    }
    ASSERT_EQ(lchown(path.c_str(), geteuid(), -1), 0);
  }
}

}  // namespace
}  // namespace rostrum
