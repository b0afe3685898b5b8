#include "protocol/lineage_messages.h"
#include "unit/directory/directory_cluster.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

using RegeneratorTest = DirectoryClusterTest;

TEST_F(RegeneratorTest, LookupsOfAllInputsMayExceedTheFailureTimeout) {
  const ObjectId input = PutVersion("input", {5, 6});
  CommitRequest request{
      .epoch = map_.epoch, .put = {ClientId{2}, 1}, .object = {.id = {2, 1}, .name = "output"}};
  request.claims = {GetHolder(7).ClaimCopy(request.object.id)};
  request.lineage = {"recipe", std::vector(kMaxLineageInputCount, VersionReference{"input", 1})};
  request.pins = {std::vector(kMaxLineageInputCount, input), 2, 1};
  ASSERT_TRUE(CallShard(request)->relies_on_lineage);

  network_.SetConditions({.min_delay = 3ms, .max_delay = 4ms});
  KillNode(7);
  const TimePoint deadline = loop_.MakeDeadline(20s);
  while (GetShardStatus().recipes["recipe"].streams["output"].worker_error.empty()) {
    ASSERT_FALSE(loop_.HasPassed(deadline)) << "no regeneration was requested";
  }
}

}  // namespace
}  // namespace rostrum
