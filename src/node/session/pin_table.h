#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <utility>

#include "protocol/session_messages.h"
#include "store/arena_buffer.h"

namespace rostrum {

// The arena memory that one client can touch. No timer ever ends a pin (I7).
class PinTable {
 public:
  session::SharedLocation AddPin(std::shared_ptr<ArenaBuffer> buffer) {
    last_pin_ = GetSuccessor(last_pin_);
    session::SharedLocation location{last_pin_, buffer->GetExtents(),
                                     buffer->GetAllocationNumber()};
    buffers_.emplace(last_pin_, std::move(buffer));
    return location;
  }

  void ReleasePin(PinId pin) { buffers_.erase(pin); }

 private:
  PinId last_pin_{};
  boost::unordered_flat_map<PinId, std::shared_ptr<ArenaBuffer>> buffers_;
};

}  // namespace rostrum
