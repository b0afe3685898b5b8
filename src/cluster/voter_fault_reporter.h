#pragma once

#include <string>

#include "cluster/leader_client.h"
#include "raft/host.h"

namespace rostrum {

// Returns NodeUsage::disk_error, which the data plane's probe maintains also on an idle node.
struct DiskErrorRequest {
  static constexpr MessageType kType{Plane::kData, "DiskError"};
  using Reply = std::string;
};

// Keeps this node's NodeEntry::voter_fault up to date, so that the controller moves the votes off a
// disk that does not work, and places no new ones there. It runs on the consensus plane's loop.
class VoterFaultReporter {
 public:
  // `shares_spill_disk` is true if the logs are on the disk that the data plane probes.
  VoterFaultReporter(Rpc& rpc, ClusterView& view, const raft::Host& host,
                     bool shares_spill_disk = true);

 private:
  Task<> ReportChanges();
  Task<std::string> FindFault();

  Rpc& rpc_;
  ClusterView& view_;
  const raft::Host& host_;
  const bool shares_spill_disk_;
  LeaderClient leaders_{rpc_, view_};
  TaskGroup tasks_;
};

}  // namespace rostrum
