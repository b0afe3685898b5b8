#pragma once

#include <cstdint>
#include <string>

#include "protocol/message.h"

namespace rostrum {

struct EchoRequest {
  static constexpr MessageType kType{Plane::kData, "Echo"};
  using Reply = std::string;

  std::string text;
};

struct SequenceNotice {
  static constexpr MessageType kType{Plane::kData, "Sequence"};

  uint32_t sequence = 0;
};

}  // namespace rostrum
