#include "store/filesystem_check.h"

#include <gmock/gmock.h>
#include <linux/magic.h>

namespace rostrum {
namespace {

using testing::HasSubstr;

TEST(FilesystemCheckTest, RefusesNetworkFilesystemsByName) {
  const std::map<uint32_t, std::string> names = {
      {NFS_SUPER_MAGIC, "NFS"},     {CIFS_SUPER_MAGIC, "CIFS"}, {SMB2_SUPER_MAGIC, "SMB"},
      {CEPH_SUPER_MAGIC, "CephFS"}, {V9FS_MAGIC, "9P"},         {0x0bd00bd0, "Lustre"},
      {0x47504653, "GPFS"}};
  for (const auto& [type, name] : names) {
    const Status status = CheckFilesystemType("/scratch/data", type);
    EXPECT_EQ(status.code(), ErrorCode::kInvalidArgument);
    EXPECT_THAT(status.message(), HasSubstr("\"/scratch/data\" is on " + name));
    EXPECT_THAT(status.message(), HasSubstr("--allow-any-filesystem"));
  }
}

TEST(FilesystemCheckTest, AcceptsLocalFilesystems) {
  const std::vector<uint32_t> types = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                       OVERLAYFS_SUPER_MAGIC};
  for (const uint32_t type : types) EXPECT_TRUE(CheckFilesystemType("/data", type).ok());
}

}  // namespace
}  // namespace rostrum
