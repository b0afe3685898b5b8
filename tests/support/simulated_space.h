// A space of whole, real nodes on the simulated loop, network and disks.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "node/node.h"
#include "support/observed_raft_host.h"
#include "support/simulated_disk.h"
#include "support/simulated_storage.h"
#include "support/simulated_transfer.h"

namespace rostrum {

struct SimulatedSpaceOptions {
  uint32_t node_count = 6;
  uint32_t rack_count = 3;  // Node i is in rack i % rack_count.
  SpaceSettings settings{.shard_count = 2};
  StoreOptions store{.ram_bytes = 16 * kMiB, .disk_bytes = 256 * kMiB};
  std::optional<StoreOptions> secondary_store;  // For every node but the first of its rack.
  uint64_t min_compaction_bytes = raft::HostOptions().min_compaction_bytes;
  bool changes_ports = true;  // Each process listens on a new port, as without `--port`.
  PutTunables put_tunables;
  ApplyObserver on_apply = [](const AppliedCommand&) {};
  TransferTunables transfer_tunables;
};

// One run of `rostrum node`.
struct SimulatedProcess {
  EventLoop& loop;
  std::unique_ptr<SimulatedStorage> raft_storage;
  std::unique_ptr<raft::Host> raft_host;
  std::unique_ptr<Store> store;
  std::unique_ptr<SimulatedTransfer> transfer;
  std::unique_ptr<Node> node;
  std::unique_ptr<TaskGroup> tasks = std::make_unique<TaskGroup>();  // They end with the process.
};

// What outlives a node's processes.
struct SimulatedHost {
  NodeContact contact;
  NodeId id = contact.GetId();
  StoreOptions store_options;
  SimulatedRaftDisk raft_disk;
  SimulatedDisk object_disk;
  Bytes shutdown_record;
  uint32_t start_count = 0;
  std::shared_ptr<SimulatedProcess> process;  // Others hold only weak references.
};

class SimulatedSpace : private SeedSource {
 public:
  // Starts every node.
  SimulatedSpace(SimulatedLoop& loop, SimulatedSpaceOptions options);
  ~SimulatedSpace() override;

  SimulatedLoop& loop() { return loop_; }
  SimulatedNetwork& network() { return network_; }
  SimulatedBulkPlane& bulk_plane() { return bulk_plane_; }
  const SimulatedSpaceOptions& options() const { return options_; }
  std::deque<SimulatedHost>& hosts() { return hosts_; }
  SimulatedHost& GetHost(NodeId node) { return *hosts_by_id_.at(node); }
  SimulatedHost& DrawHost() { return hosts_[loop_.GenerateRandom() % hosts_.size()]; }

  // Runs the loop until `rostrum init` would return.
  Result<SpaceStatus> Initialize();

  // These ignore a host that is already in the requested state.
  void StartNode(SimulatedHost& host);
  void CrashNode(SimulatedHost& host,
                 SimulatedNetwork::FailureMode mode = SimulatedNetwork::FailureMode::kReset);
  // Acts like SIGTERM: the process exits later, after syncing its replicas and logs.
  void TerminateNode(SimulatedHost& host);

 private:
  Task<std::vector<Endpoint>> LoadEndpoints(size_t max_count) override;
  Task<Status> MarkInitialized() override;
  RaftGroupGenerations GetRecordedGenerations() const override { return generations_; }
  Task<Status> RecordGenerations(RaftGroupGenerations generations) override;
  Task<Status> SaveStreamTable(StreamTable table) override;
  Task<Result<StreamTable>> LoadStreamTable() override { co_return stream_table_; }

  Task<> ShutDownProcess(SimulatedHost& host);
  // Ends the current process in a later callback.
  void ScheduleExit(SimulatedHost& host);

  SimulatedLoop& loop_;
  const SimulatedSpaceOptions options_;
  SimulatedNetwork network_;
  SimulatedBulkPlane bulk_plane_{.network = network_, .tunables = options_.transfer_tunables};
  bool is_initialized_ = false;
  RaftGroupGenerations generations_;
  StreamTable stream_table_;
  std::deque<SimulatedHost> hosts_;
  std::map<NodeId, SimulatedHost*> hosts_by_id_;
};

}  // namespace rostrum
