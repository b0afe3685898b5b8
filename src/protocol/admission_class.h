#pragma once

#include <cstdint>
#include <optional>

#include "protocol/regeneration_options.h"

namespace rostrum {

// Decides how much of a node's capacity a put's copy may take. The put's coordinator determines it
// (node/put/local_admission.h), and placement passes it on without reading it.
struct AdmissionClass {
  bool is_lagging = false;  // See IsNameLaggingRequest.
  std::optional<RegenerationOptions> regeneration;
  bool is_restored = false;        // From an archive or a checkpoint.
  bool is_replacement = false;     // Its commit retires an earlier version of the name.
  uint64_t run_reserve_count = 0;  // See Store::AdmitLeadingPut.
};

}  // namespace rostrum
