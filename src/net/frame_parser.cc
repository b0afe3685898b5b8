#include "net/frame_parser.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace rostrum {
namespace {

// Returns a header without a payload if `frame` ends inside its header.
FrameHeader PeekHeader(ByteView frame) {
  FrameHeader header;
  if (frame.size() >= sizeof(header)) std::memcpy(&header, frame.data(), sizeof(header));
  return header;
}

size_t GetFrameSize(const FrameHeader& header) { return sizeof(header) + header.payload_size; }

}  // namespace

Status FrameParser::Parse(ByteView input, const FrameCallback& on_frame) {
  while (!input.empty()) {
    const size_t missing_size =
        GetFrameSize(PeekHeader(partial_frame_.empty() ? input : partial_frame_)) -
        partial_frame_.size();
    ByteView frame = input.first(std::min(input.size(), missing_size));
    input = input.subspan(frame.size());
    if (!partial_frame_.empty() || frame.size() < missing_size) {
      partial_frame_.insert(partial_frame_.end(), frame.begin(), frame.end());
      frame = partial_frame_;
    }
    if (frame.size() < sizeof(FrameHeader)) break;
    const FrameHeader header = PeekHeader(frame);
    ROSTRUM_RETURN_IF_ERROR(ValidateFrameHeader(header));
    if (frame.size() == GetFrameSize(header)) {
      ROSTRUM_RETURN_IF_ERROR(VerifyFramePayload(header, frame.subspan(sizeof(header))));
      on_frame(header, frame.subspan(sizeof(header)));
      partial_frame_ = Bytes();
    }
  }
  return {};
}

}  // namespace rostrum
