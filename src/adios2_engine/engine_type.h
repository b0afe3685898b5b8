#pragma once

#include <cstdint>

namespace rostrum::adios2_engine {

// The type that the program has selected. ADIOS2's engines differ in details that programs rely on,
// so the engine follows the one that it replaces, and BP5 under its own name.
enum class EngineType : uint8_t {
  kRostrum,
  kSst,
  kSscOrDataMan,
};

}  // namespace rostrum::adios2_engine
