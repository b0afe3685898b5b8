#include "cluster/map_writer.h"

#include <gtest/gtest.h>

#include "support/simulated_network.h"
#include "support/step_timing.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class SingleVoterGroup : public raft::Group {
 public:
  explicit SingleVoterGroup(ControllerState& state) : state_(state) {}

  void Bootstrap() override {}
  void Rebootstrap(std::optional<Bytes> /*first_command*/) override {}
  void SetPlacement(raft::Placement /*placement*/) override {}
  Task<Result<Bytes>> Propose(Bytes command) override {
    EXPECT_TRUE(state_.ApplyCommand(*Decode<ControllerCommand>(command)));
    co_return Encode(Result(EmptyReply{}));
  }
  Task<Status> AwaitReadBarrier() override { co_return Status(); }
  bool IsLeader() const override { return true; }
  raft::GroupStatus GetStatus() const override { return {}; }

 private:
  ControllerState& state_;
};

TEST(MapWriterTest, RepeatedStreamChangesDoNotCopyTheStreamTable) {
  constexpr uint64_t kRankCount = 1000;
  ControllerState state;
  state.map.epoch = Epoch{1};
  state.map.phase = SpacePhase::kRestarting;  // No voter is placed.
  for (int index = 0; index < 4000; ++index)
    state.map.streams[std::to_string(index)].options.until_consumed = {"analysis", "training"};
  const Duration copy_time = MeasureCpuTime([&] {
    const ClusterMap copy = state.map;
    EXPECT_TRUE(copy == state.map);
  });

  SimulatedLoop loop;
  SimulatedNetwork network(loop);
  Rpc& rpc = network.GetRpc(NodeId{1}, Plane::kConsensus);
  const ClusterView view(rpc.loop(), NodeId{1}, {});
  SingleVoterGroup group(state);
  MapWriter writer(rpc, view, group, state);
  for (const session::StreamChange& change : std::vector<session::StreamChange>{
           StreamOptions{.keep_last = 2}, session::StreamClosure{}, session::StreamDeletion{}}) {
    std::vector<Task<Result<MapChangeReply>>> calls;
    const uint64_t change_count = state.change_count;
    const Duration longest_step = MeasureLongestStep(loop, 1s, [&] {
      for (uint64_t rank = 0; rank < kRankCount; ++rank) {
        calls.push_back(
            writer.CommitChange(StreamChangeRequest{.id = {ClientId{rank}, change_count},
                                                    .stream = "field",
                                                    .change = change,
                                                    .known_change_count = change_count}));
      }
    });
    EXPECT_LT(longest_step / 1us, copy_time / 1us * 50);
    for (auto& call : calls)
      EXPECT_EQ(loop.RunTask(std::move(call))->retry_change_count, std::nullopt);
  }
  EXPECT_EQ(state.map.streams.at("field").state, StreamState::kDeleted);
}

}  // namespace
}  // namespace rostrum
