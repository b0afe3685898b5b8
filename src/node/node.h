// The composition of one node. docs/architecture.md describes the paths of a put and a get, and
// defines the terms and the invariants (I1, I2, ...) that the comments use. A client's request
// enters in session/, and continues in:
//   put/: this node coordinates a put. Start at put_operation.h.
//   get/: it makes a version readable for a client. Start at object_reader.h.
//   subscription/ and steps/: it delivers events and complete steps.
//   admin/: it coordinates a command on the whole space.
// replica/ holds copies for the puts and repairs of any node, and link/ tests this node's link.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "cluster/controller_service.h"
#include "cluster/membership.h"
#include "cluster/request_forwarder.h"
#include "cluster/voter_fault_reporter.h"
#include "directory/directory_service.h"
#include "node/session/client_session.h"
#include "node/steps/shared_step_reads.h"
#include "raft/host.h"

namespace rostrum {

// Everything through which a Node reaches the outside. A process supplies real sockets and disks,
// and the simulator its own. All of it must outlive the Node.
struct NodeEnvironment {
  NodeContact contact;
  SpaceSettings settings;
  Rpc& control_rpc;
  Rpc& consensus_rpc;
  Rpc& data_rpc;
  SeedSource& seeds;
  raft::Host& raft_host;
  Store& store;
  BulkTransfer& transfer;
  std::function<Duration()> get_cpu_time;
  // These run on any of the loops, and must not destroy the Node before they return.
  std::function<void(bool discard)> on_shutdown;
  std::function<void(Status)> on_failure;
  bool use_idle_peer_placement = false;  // See PutServices.
  uint64_t directory_memory_bytes = 0;   // See NodeEntry.
  uint64_t space_directory_id = 0;       // See NodeEntry.
  bool has_logs_in_ram = false;          // See NodeCapacity.
  PutTunables put_tunables;
  // Runs on the data plane's loop when `rostrum down` or a drain begins a flush.
  std::function<void()> on_flush = [] {};
};

// The services of one node, connected to one another. Construct and destroy it while no loop runs.
class Node {
 public:
  explicit Node(NodeEnvironment environment);

  // These run on the data plane's loop.
  void AcceptSession(std::unique_ptr<SessionChannel> channel);
  void StopClaiming() { holder_->StopClaiming(); }
  // Call it before the last flush. From then on, the node takes no replicas, does not conclude from
  // silence that a copy or a Raft group is lost, and `rostrum status` does not count it as ready.
  void BeginExit() {
    data_view_.BeginExit();
    StopClaiming();
    environment_.consensus_rpc.loop().Post([this] { consensus_view_.BeginExit(); });
  }
  Task<Status> SyncAllReplicas() { return holder_->SyncAllReplicas(); }
  NodeUsage GetUsage() const;
  const ClusterView& view() const { return data_view_; }
  ClusterView& view() { return data_view_; }

 private:
  void PublishSnapshot(const ClusterSnapshot& snapshot);
  LeaderAnnouncer MakeLeaderAnnouncer();

  const NodeEnvironment environment_;

  // The data plane.
  ClusterView data_view_;
  LeaderClient leaders_;
  TransferCounters inline_counters_;
  ObjectFetcher fetcher_;
  ObjectReader reader_;
  std::unique_ptr<ReplicaHolder> holder_;
  PutServices put_services_;
  std::unique_ptr<AdminService> admin_;
  SharedStepReads shared_step_reads_{environment_.data_rpc.loop()};
  std::list<ClientSession> sessions_;

  // The consensus plane.
  ClusterView consensus_view_;
  RequestForwarder forwarder_{environment_.consensus_rpc};
  std::unique_ptr<ControllerService> controller_;
  std::unique_ptr<DirectoryService> directory_;
  VoterFaultReporter voter_faults_{
      environment_.consensus_rpc, consensus_view_, environment_.raft_host,
      environment_.store.GetUsage().filesystem_id != kSharedFilesystemId};

  // The control plane.
  std::unique_ptr<Membership> membership_;
};

}  // namespace rostrum
