#pragma once

#include <cstdint>
#include <string>

#include "support/simulated_space.h"

namespace rostrum::simulation {

// A fault of one host that stops no process.
enum class LatentFault : uint8_t {
  kReadErrors,
  kHungDisk,
  kReadOnlyDisk,
  kFullDisk,
  kDamagedHeaders,
  kDamagedData,
  kDeletedFiles,
  kDamagedLogs,
  kDamagedSnapshots,
  kMissingWorker,
  kWrongClock,
};

// A failure of one host or rack, which the space tolerates.
enum class Failure : uint8_t {
  kKill,
  kRestart,
  kTerminate,
  kPowerLoss,
  kReplace,
  kPause,
  kIsolate
};

// What the space is doing at the time of the failure.
enum class Phase : uint8_t { kRunning, kFull, kDraining, kStopping, kResuming, kColdStart };

struct FaultPair {
  LatentFault latent_fault{};
  Failure failure{};
  Phase phase{};

  // Any 462 consecutive seeds cover every combination.
  static FaultPair FromSeed(uint64_t seed);
  std::string Describe() const;
};

// Applies the part of `fault` that changes files.
void DamageFiles(SimulatedHost& host, LatentFault fault);
// Applies the part of `fault` that lasts. Call it again after each start of the host's node.
void SetFaultConditions(SimulatedSpace& space, SimulatedHost& host, LatentFault fault);
void InjectFailure(SimulatedSpace& space, SimulatedHost& host, Failure failure);

}  // namespace rostrum::simulation
