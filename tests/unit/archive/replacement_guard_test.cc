#include "archive/replacement_guard.h"

#include <gtest/gtest.h>

#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

class ReplacementGuardTest : public testing::Test, protected ShardStateDriver {};

TEST_F(ReplacementGuardTest, OmittedVersionWhoseHoldersHaveRestartedIsUnavailableAndNotLost) {
  const CommitRequest put = PutVersion("omitted/a");
  const std::filesystem::path directory = "checkpoint";
  CheckpointManifest previous{.space_id = "space"};
  previous.streams.push_back(
      {.stream_name = "omitted", .names = {{{.name = "omitted/a"}, {{.version = 1}}}}});
  const std::optional<SpaceAncestry> ancestry = SpaceAncestry();
  const std::set<std::string> selected_streams = {"selected"};
  const ReplacementGuard guard{directory, previous, previous.space_id, ancestry, selected_streams};

  RestartNode(0);
  RestartNode(1);
  EXPECT_EQ(guard.CheckShard(RaftGroupId{0}, state).code(), ErrorCode::kUnavailable);
  OfferReplica(put, MakeClaim(0));
  EXPECT_TRUE(guard.CheckShard(RaftGroupId{0}, state).ok());
}

}  // namespace
}  // namespace rostrum
