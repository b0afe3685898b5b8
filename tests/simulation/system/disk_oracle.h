#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "simulation/system/invariant_checker.h"

namespace rostrum::simulation {

// Judges protection by the contents of the simulated disks and arenas, and not by what the nodes
// report (I18). It identifies a version by its checksum. Violations fail the current test.
class DiskOracle {
 public:
  using HostFilter = std::function<bool(const SimulatedHost&)>;
  using NameFilter = std::function<bool(const std::string&)>;

  // Faults may destroy the last copy of a version only if that relies on lineage, or its name
  // passes `may_lose`.
  DiskOracle(SimulatedSpace& space, const InvariantChecker& directory, NameFilter may_lose)
      : space_(space), directory_(directory), may_lose_(std::move(may_lose)) {}

  // Fails if the last intact copy of a live version has vanished since the previous call.
  void CheckLastCopies();
  void RunFault(const std::function<void()>& inject_fault);
  // True if a fault has destroyed the version's last copy, and `may_lose` allowed that.
  bool MayBeLost(uint64_t checksum) const { return destroyed_versions_.contains(checksum); }

  // Fails unless every version and group of `status` survives the failure of any one rack.
  void CheckProtection(const SpaceStatus& status, const HostFilter& has_worker);

 private:
  using ChecksumSet = std::set<uint64_t>;

  using CopyMap = std::multimap<uint64_t, ObjectId>;  // By checksum.

  struct Inspection {
    std::tuple<uint64_t, size_t, uint64_t> disk_state;
    CopyMap copies;
  };

  // Returns the copies that a new process would find intact, if the disk worked.
  const CopyMap& InspectDisk(const SimulatedHost& host);
  // The bytes of a deleted copy can stay in a pack block that it shares.
  bool HasDeletedCopy(const SimulatedHost& host, ObjectId object) const;
  bool HasIntactCopy(const VersionRow& row);
  bool IsLateEffectOfFault(const VersionRow& row);
  void RecordDestruction(const ShardState& state, const std::string& name, const VersionRow& row);
  std::set<std::string> ListRacksWithUsableCopy(const VersionRow& row, Durability durability,
                                                bool requires_header);
  void CheckVoters(RaftGroupId group, const RaftGroupSummary& summary);

  SimulatedSpace& space_;
  const InvariantChecker& directory_;
  NameFilter may_lose_;
  std::map<NodeId, Inspection> inspections_;
  ChecksumSet versions_with_copy_;
  ChecksumSet destroyed_versions_;
  std::map<uint64_t, std::set<NodeId>> memory_holders_;  // At the previous check, by checksum.
  // The start count of the last process of the node that was seen to hold the object.
  std::map<std::pair<NodeId, ObjectId>, uint32_t> holding_processes_;
  // The claim of a quarantined copy keeps it alive outside the store.
  std::map<std::pair<NodeId, ObjectId>, std::weak_ptr<Copy>> held_copies_;
};

}  // namespace rostrum::simulation
