#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/system/promise_checker.h"
#include "support/simulated_space.h"

namespace rostrum::simulation {

// Injects random faults into a space, and tells a PromiseChecker which racks they affect.
class FaultInjector {
 public:
  FaultInjector(SimulatedSpace& space, PromiseChecker& checker)
      : space_(space), network_(space.network()), checker_(checker) {}

  // Chooses the racks that may fail, either the tolerated number or all, and a subset of the
  // faults.
  void BeginPhase(bool stays_within_tolerance);
  void InjectFault();
  // Ends the faults of the network, and leaves every node that may fail either stopped or healthy.
  void RepairNetwork();
  void RepairEverything();
  // Starts the processes that have exited, and restarts those that an interrupted drain has left.
  void RestartStoppedNodes();
  bool HasAdminRequests() const { return admin_tasks_.GetTaskCount() > 0; }
  bool MayFail(const SimulatedHost& host) const { return racks_.contains(host.contact.rack); }

 private:
  struct Fault {
    const char* name;
    void (FaultInjector::*inject)(SimulatedHost&);
    Damage damage;
  };

  struct Backup {
    SimulatedRaftDisk raft_disk;
    SimulatedDisk::FileMap files;
  };

  void KillProcess(SimulatedHost& host);
  void RestartProcess(SimulatedHost& host);
  void TerminateProcess(SimulatedHost& host);
  void DrainHost(SimulatedHost& host);
  void ShutDownSpace(SimulatedHost& host);
  void CutPower(SimulatedHost& host);
  void PauseProcess(SimulatedHost& host);
  void IsolateHost(SimulatedHost& host);
  void BlockRandomLinks(SimulatedHost& host);
  void BlockOneDirection(SimulatedHost& host);
  void WipeDisks(SimulatedHost& host);
  void RollBackDisks(SimulatedHost& host);
  void CorruptObjectFile(SimulatedHost& host);
  void SlowDownDisks(SimulatedHost& host);
  void FailDiskWrites(SimulatedHost& host);

  template <RequestMessage Request>
  Task<> SendAdminRequest(SimulatedHost& host, Request request);
  void ReplaceDisks(SimulatedHost& host, const Backup& backup);
  void RepairHost(SimulatedHost& host);
  static void RepairDisks(SimulatedHost& host);
  uint64_t DrawBelow(uint64_t limit) { return space_.loop().GenerateRandom() % limit; }

  SimulatedSpace& space_;
  SimulatedNetwork& network_;
  PromiseChecker& checker_;
  std::vector<Fault> faults_;
  std::set<std::string> racks_;
  std::set<std::string> stale_racks_;  // Their Raft disks lost state in this phase.
  std::map<NodeId, Backup> backups_;
  TaskGroup admin_tasks_;
};

}  // namespace rostrum::simulation
