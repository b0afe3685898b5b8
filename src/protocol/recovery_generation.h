// `rostrum recover` continues from a log that may lack committed entries. Every counter that those
// entries may have advanced therefore jumps to a range that no earlier generation has used.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "base/ids.h"

namespace rostrum {

// Numbers the recoveries of a space from 1.
enum class RecoveryGeneration : uint32_t {};
// The generation of the latest bootstrap of each group that has been recovered.
using RaftGroupGenerations = std::map<RaftGroupId, RecoveryGeneration>;

// Terms, epochs and version numbers carry the generation above this many bits.
inline constexpr int kRecoveryGenerationShift = 40;
// Keeps version numbers exact in a double, and so in JSON.
inline constexpr RecoveryGeneration kMaxRecoveryGeneration{4095};
// The subdirectory of the space directory, and of a node's, for the records of recoveries.
inline constexpr std::string_view kRecoveriesDirectory = "recoveries";

template <typename Counter>
constexpr RecoveryGeneration GetRecoveryGeneration(Counter value) {
  return static_cast<RecoveryGeneration>(static_cast<uint64_t>(value) >> kRecoveryGenerationShift);
}

template <typename Counter>
constexpr Counter GetGenerationStart(RecoveryGeneration generation) {
  return static_cast<Counter>(static_cast<uint64_t>(generation) << kRecoveryGenerationShift);
}

}  // namespace rostrum
