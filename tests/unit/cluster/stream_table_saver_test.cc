#include "cluster/stream_table_saver.h"

#include <gmock/gmock.h>

#include "support/simulated_network.h"

namespace rostrum {
namespace {

class FullSpaceDirectory final : public SeedSource {
 public:
  Task<std::vector<Endpoint>> LoadEndpoints(size_t /*max_count*/) override {
    co_return std::vector<Endpoint>();
  }
  Task<Status> MarkInitialized() override { co_return Status(); }
  RaftGroupGenerations GetRecordedGenerations() const override { return {}; }
  Task<Status> RecordGenerations(RaftGroupGenerations /*generations*/) override {
    co_return Status();
  }
  Task<Result<StreamTable>> LoadStreamTable() override { co_return StreamTable(); }
  Task<Status> SaveStreamTable(StreamTable table) override {
    refused_epochs.push_back(table.epoch);
    co_return Status(ErrorCode::kIoError, "No space left on device");
  }

  std::vector<Epoch> refused_epochs;
};

// Only the refusal of a later epoch marks a saved table as outdated.
TEST(StreamTableSaverTest, EachChangeAwaitsItsOwnAttemptAfterARefusedWrite) {
  SimulatedLoop loop;
  SimulatedNetwork network(loop);
  Rpc& rpc = network.GetRpc(MakeNodeId("leader"), Plane::kControl);
  ClusterView view(rpc.loop(), rpc.local_node(), {});
  FullSpaceDirectory directory;
  const StreamTableSaver saver(rpc, view, directory, 1);
  ClusterMap map;
  for (const Epoch epoch : {Epoch{1}, Epoch{2}, Epoch{3}}) {
    map.epoch = epoch;
    map.streams["stream" + std::to_string(ToInteger(epoch))] = {};
    view.Update({.map = std::make_shared<ClusterMap>(map),
                 .leaders = {{kControllerGroup, rpc.local_node()}}});
    const AwaitStreamTableRequest request{epoch};
    const TimePoint deadline = loop.MakeDeadline(std::chrono::milliseconds(100));
    ASSERT_TRUE(loop.RunTask(rpc.Call(rpc.local_node(), request, deadline)).ok());
    EXPECT_EQ(directory.refused_epochs.size(), ToInteger(epoch));
    EXPECT_EQ(directory.refused_epochs.back(), epoch);
  }
}

}  // namespace
}  // namespace rostrum
