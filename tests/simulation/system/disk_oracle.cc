#include "simulation/system/disk_oracle.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/checksum.h"
#include "store/disk_space.h"
#include "store/stored_copy.h"
#include "support/test_objects.h"

namespace rostrum::simulation {
namespace {

// A cache copy does not count, because it expires.
bool HasReplicaInMemory(const SimulatedHost& host, const VersionRow& row) {
  const std::shared_ptr<Copy> copy =
      host.process ? host.process->store->FindCopy(row.object) : nullptr;
  return copy && !static_cast<const StoredCopy&>(*copy).is_cache &&
         copy->GetChecksum() == row.checksum && copy->PinMemory();
}

std::set<NodeId> ListMemoryHolders(SimulatedSpace& space, const VersionRow& row) {
  std::set<NodeId> holders;
  for (const SimulatedHost& host : space.hosts()) {
    if (HasReplicaInMemory(host, row)) holders.insert(host.id);
  }
  return holders;
}

// A running process knows where the bytes are, even if their header is damaged.
bool HasReplicaInKnownBlock(const SimulatedHost& host, const VersionRow& row) {
  const std::shared_ptr<Copy> copy = host.process->store->FindCopy(row.object);
  const DiskLocation location =
      copy ? static_cast<const StoredCopy&>(*copy).GetDiskLocation() : DiskLocation();
  if (!location.block || !host.object_disk.files.contains(location.block->file)) return false;
  const ByteView contents = host.object_disk.files.at(location.block->file).contents;
  return ComputeChecksum(contents.subspan(location.offset, row.size)) == row.checksum;
}

bool CanReadDisk(const SimulatedHost& host) {
  return host.process && !host.object_disk.conditions.fails_reads &&
         !host.object_disk.conditions.is_hung;
}

// The logs share the filesystem of the spill files.
bool CanVote(const SimulatedHost& host, RaftGroupId group) {
  const SimulatedDisk::Conditions& conditions = host.object_disk.conditions;
  const auto files = host.raft_disk.groups.find(group);
  return CanReadDisk(host) && !conditions.fails_writes && conditions.filesystem_bytes > 0 &&
         files != host.raft_disk.groups.end() && !files->second.is_snapshot_corrupt &&
         !files->second.is_log_corrupt;
}

}  // namespace

const DiskOracle::CopyMap& DiskOracle::InspectDisk(const SimulatedHost& host) {
  const SimulatedDisk& disk = host.object_disk;
  const std::tuple disk_state(disk.write_count, disk.files.size(), disk.GetAllocatedBytes());
  Inspection& inspection = inspections_[host.id];
  if (inspection.disk_state == disk_state) return inspection.copies;

  inspection = {disk_state};
  SimulatedLoop loop;
  SimulatedDisk image;
  image.files = disk.files;
  const std::unique_ptr<Store> store = *Store::Open(loop, host.store_options, image.Open(loop));
  for (const std::shared_ptr<Copy>& copy : loop.RunTask(store->TakeRecoveredCopies())) {
    const Result<Bytes> contents = loop.RunTask(ReadAllChunks(loop, copy));
    if (contents.ok())
      inspection.copies.emplace(ComputeChecksum(*contents), copy->GetDescriptor().id);
  }
  return inspection.copies;
}

bool DiskOracle::HasDeletedCopy(const SimulatedHost& host, ObjectId object) const {
  if (!host.process || host.process->store->FindCopy(object)) return false;
  const auto entry = holding_processes_.find({host.id, object});
  return entry != holding_processes_.end() && entry->second == host.start_count;
}

bool DiskOracle::HasIntactCopy(const VersionRow& row) {
  for (const Replica& replica : row.replicas) {
    const SimulatedHost& host = space_.GetHost(replica.node);
    if (host.process && host.process->store->FindCopy(row.object)) {
      holding_processes_[{host.id, row.object}] = host.start_count;
      const std::shared_ptr<Copy> copy = host.process->store->FindCopy(row.object);
      if (copy->GetChecksum()) held_copies_[{host.id, row.object}] = copy;
    }
  }
  const auto is_in_memory = [&](const SimulatedHost& host) {
    return HasReplicaInMemory(host, row);
  };
  const auto is_on_disk = [&](const SimulatedHost& host) {
    const auto [first, last] = InspectDisk(host).equal_range(row.checksum);
    // While its node fetches a replacement, a quarantined copy is outside the store, but not
    // deleted.
    const bool is_quarantined = std::ranges::any_of(row.replicas, [&](const Replica& replica) {
      return replica.node == host.id && replica.condition == CopyCondition::kUnreadable &&
             !held_copies_[{host.id, row.object}].expired();
    });
    return std::any_of(first, last, [&](const auto& copy) {
      return is_quarantined || !HasDeletedCopy(host, copy.second);
    });
  };
  return std::ranges::any_of(space_.hosts(), is_in_memory) ||
         std::ranges::any_of(space_.hosts(), is_on_disk);
}

bool DiskOracle::IsLateEffectOfFault(const VersionRow& row) {
  // A holder can evict a copy from RAM before it has noticed the damage of its block.
  return std::ranges::any_of(row.replicas, [&](const Replica& replica) {
    const SimulatedHost& host = space_.GetHost(replica.node);
    return memory_holders_[row.checksum].contains(host.id) && host.process &&
           host.process->store->FindCopy(row.object);
  });
}

void DiskOracle::CheckLastCopies() {
  directory_.VisitVersions(
      [&](const ShardState& state, const std::string& name, const VersionRow& row) {
        if (HasIntactCopy(row)) {
          versions_with_copy_.insert(row.checksum);
          memory_holders_[row.checksum] = ListMemoryHolders(space_, row);
        } else if (versions_with_copy_.contains(row.checksum)) {
          EXPECT_TRUE(IsLateEffectOfFault(row)) << "I18: the last intact copy of version "
                                                << row.version << " of " << name << " was deleted";
          RecordDestruction(state, name, row);
        }
      });
}

void DiskOracle::RecordDestruction(const ShardState& state, const std::string& name,
                                   const VersionRow& row) {
  versions_with_copy_.erase(row.checksum);
  if (may_lose_(name)) destroyed_versions_.insert(row.checksum);
  EXPECT_TRUE(MayBeLost(row.checksum) || state.lineage().FindRegenerableOutput(row.object))
      << "P1: a tolerated failure destroyed version " << row.version << " of " << name;
}

void DiskOracle::RunFault(const std::function<void()>& inject_fault) {
  CheckLastCopies();
  inject_fault();
  inspections_.clear();
  directory_.VisitVersions(
      [&](const ShardState& state, const std::string& name, const VersionRow& row) {
        if (!HasIntactCopy(row)) RecordDestruction(state, name, row);
      });
}

std::set<std::string> DiskOracle::ListRacksWithUsableCopy(const VersionRow& row,
                                                          Durability durability,
                                                          bool requires_header) {
  std::set<std::string> racks;
  for (const SimulatedHost& host : space_.hosts()) {
    const bool is_readable_until_restart =
        HasReplicaInMemory(host, row) ||
        (!requires_header && CanReadDisk(host) && HasReplicaInKnownBlock(host, row));
    if ((durability == Durability::kMemory && is_readable_until_restart) ||
        (CanReadDisk(host) && InspectDisk(host).contains(row.checksum))) {
      racks.insert(host.contact.rack);
    }
  }
  return racks;
}

void DiskOracle::CheckProtection(const SpaceStatus& status, const HostFilter& has_worker) {
  directory_.VisitVersions(
      [&](const ShardState& state, const std::string& name, const VersionRow& row) {
        if (row.is_lost) return;
        std::set<std::string> racks =
            ListRacksWithUsableCopy(row, state.map().GetProtection(name).durability,
                                    /*requires_header=*/status.problems.empty());
        for (const SimulatedHost& host : space_.hosts()) {
          if (state.lineage().FindRegenerableOutput(row.object) != nullptr && has_worker(host)) {
            racks.insert(host.contact.rack);
          }
        }
        EXPECT_GE(racks.size(), 2) << "I18: the status claims protection that version "
                                   << row.version << " of " << name << " lacks";
      });
  CheckVoters(kControllerGroup, status.controller);
  for (uint32_t index = 0; index < status.shards.size(); ++index) {
    CheckVoters(RaftGroupId{index}, status.shards[index]);
  }
}

void DiskOracle::CheckVoters(RaftGroupId group, const RaftGroupSummary& summary) {
  for (const SimulatedHost& failed_host : space_.hosts()) {
    const size_t survivor_count =
        std::ranges::count_if(space_.hosts(), [&](const SimulatedHost& host) {
          return host.contact.rack != failed_host.contact.rack && CanVote(host, group) &&
                 std::ranges::count(summary.voters, host.contact.name) > 0;
        });
    ASSERT_GT(2 * survivor_count, summary.voters.size())
        << "I18: the status claims protection, but " << DescribeRaftGroup(group)
        << " does not survive rack " << failed_host.contact.rack;
  }
}

}  // namespace rostrum::simulation
