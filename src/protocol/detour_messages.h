#pragma once

#include <cstdint>

#include "protocol/message.h"

namespace rostrum {

// Only a receiver can measure a rate well: a sender learns of whole chunks, and late.
struct LinkLoadReply {
  uint32_t sending_connection_count = 0;
  uint32_t receiving_connection_count = 0;
  uint64_t received_bytes_per_second = 0;  // Zero while no connection receives.
  uint64_t peak_bytes_per_second = 0;
  bool is_late_source = false;  // A recent request has said so.
};

// Asks a source or a possible relay how busy its link is, before the trial of a detour.
struct LinkLoadRequest {
  static constexpr MessageType kType{Plane::kData, "LinkLoad"};
  using Reply = LinkLoadReply;

  bool is_late_source = false;  // A transfer from the asked node is late.
};

}  // namespace rostrum
