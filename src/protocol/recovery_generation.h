// `rostrum recover` continues from a log that may lack committed entries. Every counter that those
// entries may have advanced therefore jumps to a range that no earlier generation has used.
#pragma once

#include <cstdint>

namespace rostrum {

// Numbers the recoveries of a space from 1.
enum class RecoveryGeneration : uint32_t {};

// Terms, epochs and version numbers carry the generation above this many bits.
inline constexpr int kRecoveryGenerationShift = 40;
// Keeps version numbers exact in a double, and so in JSON.
inline constexpr RecoveryGeneration kMaxRecoveryGeneration{4095};

template <typename Counter>
constexpr RecoveryGeneration GetRecoveryGeneration(Counter value) {
  return static_cast<RecoveryGeneration>(static_cast<uint64_t>(value) >> kRecoveryGenerationShift);
}

template <typename Counter>
constexpr Counter GetGenerationStart(RecoveryGeneration generation) {
  return static_cast<Counter>(static_cast<uint64_t>(generation) << kRecoveryGenerationShift);
}

}  // namespace rostrum
