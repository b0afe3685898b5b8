#include "simulation/system/fault_pair.h"

#include <fmt/core.h>

#include <array>

#include "store/spill_format.h"

namespace rostrum::simulation {
namespace {

// The sizes are coprime, so a short range of seeds has every value of each.
constexpr std::array kLatentFaultNames{"read errors",    "hung disk",       "read-only disk",
                                       "full disk",      "damaged headers", "damaged data",
                                       "deleted files",  "damaged logs",    "damaged snapshots",
                                       "missing worker", "wrong clock"};
constexpr std::array kFailureNames{"kill",    "restart", "terminate", "power loss",
                                   "replace", "pause",   "isolate"};
constexpr std::array kPhaseNames{"running",  "full",     "draining",
                                 "stopping", "resuming", "cold start"};

// Flips a bit in each sector that starts with a block header, or else in each other sector.
void DamageSectors(SimulatedDisk& disk, bool hits_headers) {
  constexpr size_t kByteOffset = 30;
  for (auto& [id, file] : disk.files) {
    for (size_t offset = 0; offset < file.contents.size(); offset += kSectorBytes) {
      const bool is_header = DecodeHeaderSize(ByteView(file.contents).subspan(offset)).ok();
      if (is_header == hits_headers) file.contents[offset + kByteOffset] ^= std::byte{1};
    }
  }
}

}  // namespace

FaultPair FaultPair::FromSeed(uint64_t seed) {
  return {static_cast<LatentFault>(seed % kLatentFaultNames.size()),
          static_cast<Failure>(seed % kFailureNames.size()),
          static_cast<Phase>(seed % kPhaseNames.size())};
}

std::string FaultPair::Describe() const {
  return fmt::format("{}, then {} in phase {}", kLatentFaultNames[ToInteger(latent_fault)],
                     kFailureNames[ToInteger(failure)], kPhaseNames[ToInteger(phase)]);
}

void DamageFiles(SimulatedHost& host, LatentFault fault) {
  using enum LatentFault;
  if (fault == kDamagedHeaders || fault == kDamagedData) {
    DamageSectors(host.object_disk, /*hits_headers=*/fault == kDamagedHeaders);
  }
  if (fault == kDeletedFiles) host.object_disk.files.clear();
  for (auto& [id, group] : host.raft_disk.groups) {
    group.is_log_corrupt = fault == kDamagedLogs;
    group.is_snapshot_corrupt = fault == kDamagedSnapshots && !group.snapshot_parts.empty();
  }
}

void SetFaultConditions(SimulatedSpace& space, SimulatedHost& host, LatentFault fault) {
  SimulatedDisk::Conditions& disk = host.object_disk.conditions;
  StorageConditions logs;
  if (fault == LatentFault::kReadErrors) {
    disk.fails_reads = true;
    logs.read_error = ErrorCode::kIoError;
  } else if (fault == LatentFault::kHungDisk) {
    disk.is_hung = logs.is_hung = true;
  } else if (fault == LatentFault::kReadOnlyDisk) {
    disk.fails_writes = true;
    logs.write_error = ErrorCode::kIoError;
  } else if (fault == LatentFault::kFullDisk) {
    disk.filesystem_bytes = 0;
    logs.write_error = ErrorCode::kBackpressure;
  }
  if (!host.process) return;
  host.process->raft_storage->SetConditions(logs);
  if (fault == LatentFault::kWrongClock) {
    const int sign = space.loop().GenerateRandom() % 2 == 0 ? 1 : -1;
    space.network().SetWallClockOffset(host.id, sign * std::chrono::minutes(50));
  }
}

void InjectFailure(SimulatedSpace& space, SimulatedHost& host, Failure failure) {
  switch (failure) {
    case Failure::kKill:
      return space.CrashNode(host);
    case Failure::kRestart:
      space.CrashNode(host);
      return space.StartNode(host);
    case Failure::kTerminate:
      return space.TerminateNode(host);
    case Failure::kPowerLoss:
      space.CrashNode(host, SimulatedNetwork::FailureMode::kSilent);
      return host.object_disk.LosePower(space.loop());
    case Failure::kReplace:
      space.CrashNode(host, SimulatedNetwork::FailureMode::kSilent);
      host.object_disk.files.clear();
      host.object_disk.reserve_usage.clear();
      host.raft_disk = {};
      return space.StartNode(host);
    case Failure::kPause:
      return space.network().PauseNode(host.id);
    case Failure::kIsolate:
      return space.network().IsolateNode(host.id);
  }
}

}  // namespace rostrum::simulation
