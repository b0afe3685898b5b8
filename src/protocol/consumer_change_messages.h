#pragma once

#include "base/ids.h"
#include "protocol/message.h"

namespace rostrum {

// From a shard's leader to a put's coordinator: FindConsumersRequest now has another answer.
struct ConsumersChangedNotice {
  static constexpr MessageType kType{Plane::kData, "ConsumersChanged"};

  ObjectId object;
};

}  // namespace rostrum
