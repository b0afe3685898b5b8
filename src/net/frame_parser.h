#pragma once

#include <functional>

#include "net/frame.h"
#include "rostrum/status.h"

namespace rostrum {

// Splits a byte stream into frames. It copies only a frame that spans two inputs, and allocates
// only for bytes that have arrived.
class FrameParser {
 public:
  // `payload` is valid during the call.
  using FrameCallback = std::function<void(const FrameHeader& header, ByteView payload)>;

  // Fails with kCorruption at a damaged or oversized frame, which ends the stream.
  Status Parse(ByteView input, const FrameCallback& on_frame);

 private:
  Bytes partial_frame_;
};

}  // namespace rostrum
