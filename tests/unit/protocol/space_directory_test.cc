#include "protocol/space_directory.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "support/temporary_directory.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST(SpaceSettingsTest, FormattedSettingsParseToTheSameValues) {
  const SpaceSettings custom{2, FailureDomain::kNode, 17, std::chrono::microseconds(1234567)};
  const SpaceSettings diskless{.spill_directory = "/Scratch/it's \"a\" \\ #\n\xC3\xA9 "};
  for (const SpaceSettings& settings : {SpaceSettings(), custom, diskless}) {
    EXPECT_EQ(*ParseSettings(FormatSettings(settings)), settings);
  }
}

TEST(SpaceSettingsTest, AcceptsFormattingVariants) {
  const Result<SpaceSettings> settings = ParseSettings(
      "\xEF\xBB\xBF# comment\r\n\r\n  Tolerated-Failures\t=\"2\"  # two\r\nFAILURE_DOMAIN = ' "
      "Rack'\r\n"
      "failure_timeout = \"1500 MS\"\r\nshard_count = \"Auto\"\r\nformat_version=1");
  ASSERT_TRUE(settings.ok()) << settings.status().message();
  EXPECT_EQ(*settings,
            (SpaceSettings{2, FailureDomain::kRack, {}, std::chrono::milliseconds(1500)}));
}

TEST(SpaceSettingsTest, ErrorsNameTheCause) {
  const std::map<std::string, std::string> expected_errors = {
      {"tolerated_failure = 2", "line 2: unknown setting \"tolerated_failure\""},
      {"tolerated_failures = -1", "tolerated_failures is \"-1\""},
      {"tolerated_failures = 1.5", "tolerated_failures is \"1.5\""},
      {"tolerated_failures = true", "tolerated_failures is \"true\""},
      {"tolerated_failures = 8", "it must be 0 to 7"},
      {"spill_dir = 'spill'", "must be an absolute path"},
      {"spill_dir = 1", "must be a path in quotes"},
      {"shard_count = 0", "shard_count is 0"},
      {"shard_count = 2\nShard_Count = 3", "shard_count is set twice"},
      {"failure_domain = \"row\"", "failure_domain is \"row\""},
      {"failure_timeout = \"1ms\"", "failure_timeout is 0.001 s"},
      {"failure_timeout = 4s", "line 2"}};
  for (const auto& [line, expected_error] : expected_errors) {
    EXPECT_THAT(ParseSettings("format_version = 1\n" + line).status().message(),
                HasSubstr(expected_error));
  }
  EXPECT_THAT(ParseSettings("format_version = 2").status().message(), HasSubstr("reads 1"));
  EXPECT_THAT(ValidateSettings({.spill_directory = "/\xFF"}).message(), HasSubstr("UTF-8"));
  EXPECT_THAT(ParseSettings("").status().message(), HasSubstr("is missing"));
}

class SpaceDirectoryTest : public ::testing::Test {
 protected:
  TemporaryDirectory directory_;
  SpaceDirectory space_ = *SpaceDirectory::Create(directory_.path() / "space", {.shard_count = 3});
};

TEST_F(SpaceDirectoryTest, SecondCreateChangesNothing) {
  EXPECT_EQ(SpaceDirectory::Create(space_.path(), {}).code(), ErrorCode::kAlreadyExists);
  const Result<SpaceDirectory> opened = SpaceDirectory::Open(space_.path());
  EXPECT_EQ(opened->token(), space_.token());
  EXPECT_EQ(opened->settings().shard_count, 3);
}

TEST_F(SpaceDirectoryTest, NamesNeverBecomePathsAndFilesArePrivate) {
  const std::vector<std::string> names = {std::string(64, '%'), "..", "../../escaped", "a\nb",
                                          "nœud"};
  for (const std::string& name : names) {
    const NodeContact contact{name, "../host", "r0", {"127.0.0.1", 7}, "socket", 11};
    ASSERT_TRUE(space_.WriteContact(contact).ok());
    EXPECT_EQ(*space_.ReadContact(name), contact);
  }
  ASSERT_TRUE(WriteFileAtomically(space_.path() / "contacts/n0.tmp-abcdef", {}).ok());
  EXPECT_EQ(*space_.ListNodeNames(), names);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory_.path())) {
    EXPECT_TRUE(entry.path().string().starts_with(space_.path().string())) << entry;
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry;
  }
  EXPECT_EQ(space_.WriteContact({std::string(65, 'n'), "host"}).code(),
            ErrorCode::kInvalidArgument);
}

TEST_F(SpaceDirectoryTest, ListsANodeUnderItsLatestHost) {
  ASSERT_TRUE(space_.WriteContact({"n0", "first"}).ok());
  ASSERT_TRUE(space_.WriteContact({"n0", "second"}).ok());
  EXPECT_THAT(*space_.ListNodeNames("first"), IsEmpty());
  EXPECT_THAT(*space_.ListNodeNames("second"), ElementsAre("n0"));
}

ShutdownRecord MakeShutdownRecord(const std::string& socket_name) {
  return {Bytes(3, std::byte{7}), socket_name, Incarnation{2}};
}

TEST_F(SpaceDirectoryTest, ShutdownRecordIsReadOnce) {
  ASSERT_TRUE(space_.WriteShutdownRecord("n0", MakeShutdownRecord("first")).ok());
  EXPECT_EQ(space_.TakeShutdownRecord("n0")->log_positions, Bytes(3, std::byte{7}));
  EXPECT_EQ(*space_.TakeShutdownRecord("n0"), ShutdownRecord());
}

TEST_F(SpaceDirectoryTest, ShutdownRecordVouchesOnlyForItsProcess) {
  ASSERT_TRUE(space_.WriteShutdownRecord("n0", MakeShutdownRecord("first")).ok());
  EXPECT_TRUE(space_.HasShutdownRecord("n0", Incarnation{2}));
  EXPECT_FALSE(space_.HasShutdownRecord("n0", Incarnation{3}));
  ASSERT_TRUE(space_.WriteContact({.name = "n0", .host = "host", .socket_name = "second"}).ok());
  EXPECT_FALSE(space_.HasShutdownRecord("n0"));
  ASSERT_TRUE(space_.WriteShutdownRecord("n0", MakeShutdownRecord("second")).ok());
  ASSERT_TRUE(space_.WriteShutdownRecord("n0", MakeShutdownRecord("first")).ok());
  EXPECT_TRUE(space_.HasShutdownRecord("n0"));
}

TEST_F(SpaceDirectoryTest, CopyOfAShutdownRecordHasNoLogPositions) {
  ASSERT_TRUE(space_.WriteShutdownRecord("n0", MakeShutdownRecord("first")).ok());
  const TemporaryDirectory copy;
  std::filesystem::copy(space_.path(), copy.path(), std::filesystem::copy_options::recursive);
  const Result<SpaceDirectory> restored = SpaceDirectory::Open(copy.path());
  EXPECT_TRUE(restored->HasShutdownRecord("n0"));
  EXPECT_THAT(restored->TakeShutdownRecord("n0")->log_positions, IsEmpty());
}

TEST_F(SpaceDirectoryTest, PositionsOfAnEarlierReleaseCountOnlyInASharedDirectory) {
  const std::filesystem::path path = space_.path() / "shutdown-records" / "n0";
  ASSERT_TRUE(CreatePrivateDirectory(path.parent_path()).ok());
  for (const std::string name : {"n0", "n1"}) {
    ASSERT_TRUE(space_.WriteContact({.name = name, .host = "host", .socket_name = name}).ok());
    ASSERT_TRUE(WriteFileAtomically(path, AsBytes("positions")).ok());
    EXPECT_TRUE(space_.HasShutdownRecord("n0", Incarnation{3}));
    EXPECT_EQ(AsText(space_.TakeShutdownRecord("n0")->log_positions),
              name == "n0" ? "" : "positions");
  }
}

TEST_F(SpaceDirectoryTest, OnlyTimeoutsAndBudgetsCanChangeAfterInitialization) {
  const auto check_edit = [&](const SpaceSettings& settings) {
    EXPECT_TRUE(
        WriteFileAtomically(space_.path() / "settings.toml", AsBytes(FormatSettings(settings)))
            .ok());
    return SpaceDirectory::Open(space_.path())->CheckFixedSettings().code();
  };
  EXPECT_EQ(check_edit({.tolerated_failures = 2}), ErrorCode::kOk);
  ASSERT_TRUE(space_.MarkInitialized().ok());
  EXPECT_EQ(check_edit({.shard_count = 3, .failure_timeout = std::chrono::seconds(9)}),
            ErrorCode::kOk);
  EXPECT_EQ(check_edit({.tolerated_failures = 2, .shard_count = 3}), ErrorCode::kInvalidArgument);
}

TEST_F(SpaceDirectoryTest, RemoveKeepsOtherFilesAndAllowsANewSpace) {
  ASSERT_TRUE(space_.MarkInitialized().ok());
  EXPECT_EQ(space_.MarkInitialized().code(), ErrorCode::kAlreadyExists);
  ASSERT_TRUE(WriteFileAtomically(space_.path() / "notes.txt", {}).ok());
  ASSERT_TRUE(space_.Remove().ok());
  EXPECT_EQ(SpaceDirectory::Open(space_.path()).code(), ErrorCode::kNotFound);
  EXPECT_TRUE(fs::exists(space_.path() / "notes.txt"));

  const Result<SpaceDirectory> successor = SpaceDirectory::Create(space_.path(), {});
  EXPECT_NE(successor->GetId(), space_.GetId());
  EXPECT_TRUE(successor->MarkInitialized().ok());
}

}  // namespace
}  // namespace rostrum
