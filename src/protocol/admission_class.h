#pragma once

#include <cstdint>
#include <optional>

#include "protocol/regeneration_options.h"

namespace rostrum {

// Decides how much of a node's capacity a put's copy may take. The put's coordinator determines it
// (node/put/local_admission.h), and placement passes it on without reading it.
struct AdmissionClass {
  bool is_lagging = false;     // See IsNameLaggingRequest.
  bool has_consumers = false;  // With `is_lagging`: its stream has `until_consumed`.
  std::optional<RegenerationOptions> regeneration;
  bool is_restored = false;  // From an archive or a checkpoint.
  // A restored put has been refused. The restore as a whole fits, so it may exceed a node's limit.
  bool may_exceed_limit = false;
  // See CopyOptions.
  uint32_t missing_replica_count = 0;
  std::optional<uint64_t> replaced_bytes;
  uint64_t run_reserve_count = 0;
};

}  // namespace rostrum
