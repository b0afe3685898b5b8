// Replaces a node of a space that puts of random sizes have filled.
#include <gtest/gtest.h>

#include <array>
#include <string>

#include "base/checksum.h"
#include "support/seeds.h"
#include "support/simulated_session.h"
#include "support/test_objects.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

class FullSpace {
 public:
  explicit FullSpace(uint64_t seed) : loop_(seed) {}

  void FillSpace() {
    ASSERT_TRUE(space_.Initialize().ok());
    space_.CrashNode(space_.hosts().back());
    loop_.RunFor(10s);
    ASSERT_TRUE(loop_.RunTask(session_.SendHello()).ok());
    for (uint64_t index = 0; index < stream_count_; ++index) {
      const StreamOptions options{
          .until_consumed = {"analysis"},
          .durability = DrawBelow(4) == 0 ? Durability::kDisk : Durability::kMemory};
      ASSERT_TRUE(
          Call(session::ChangeStreamRequest{CreateCallId(), fmt::format("s{}", index), options})
              .ok());
    }
    PutFor(10s);
  }

  // The last host is in the same rack as the failed one. The producer keeps running.
  void ReplaceNode() {
    space_.CrashNode(*(space_.hosts().end() - 1 - space_.options().rack_count));
    PutFor(DrawBelow(10) * 1s);
    space_.StartNode(space_.hosts().back());
    PutFor(20s);
    loop_.RunFor(20s);
  }

  void ExpectProtected() {
    const Result<SpaceStatus> status = Call(session::StatusRequest{});
    ASSERT_TRUE(status.ok());
    for (const auto& [name, stream] : status->streams) {
      EXPECT_EQ(stream.under_protected_count, 0) << testing::PrintToString(status->problems);
    }
  }

 private:
  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }
  PutId CreateCallId() { return {ClientId{1}, ++call_count_}; }

  void PutFor(Duration duration) {
    for (const TimePoint end_time = loop_.MakeDeadline(duration); !loop_.HasPassed(end_time);) {
      const std::string name =
          fmt::format("s{}/{}", DrawBelow(stream_count_), DrawBelow(name_count_));
      const uint64_t size = min_size_ + DrawBelow(kMaxInlineBytes - min_size_);
      const Bytes data = MakeTestContents(MakeTestObject(call_count_, size));
      std::ignore = Call(
          session::PutInlineRequest{{CreateCallId(), name, size}, data, ComputeChecksum(data)});
    }
  }

  template <typename Request>
  Result<typename Request::Reply> Call(Request request) {
    request.timeout = 300ms;
    return loop_.RunTask(session_.Call(request, request.timeout));
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_{loop_,
                        {.node_count = static_cast<uint32_t>(5 + DrawBelow(3)),
                         .store = {.ram_bytes = kMiB, .disk_bytes = kMiB}}};
  SimulatedSession session_{loop_, space_.hosts().front()};
  const uint64_t stream_count_ = 1 + DrawBelow(3);
  const uint64_t name_count_ = std::array{1, 8, 1000}[DrawBelow(3)];
  const uint64_t min_size_ = (4 + DrawBelow(50)) * kKiB;
  uint64_t call_count_ = 0;
};

TEST(FullSpaceReplacementTest, ReplacementRestoresTheProtectionOfEveryVersion) {
  ForEachSeed(20, [](uint64_t seed) {
    FullSpace space(seed);
    ASSERT_NO_FATAL_FAILURE(space.FillSpace());
    space.ReplaceNode();
    space.ExpectProtected();
  });
}

}  // namespace
}  // namespace rostrum::simulation
