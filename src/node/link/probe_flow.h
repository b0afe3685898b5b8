// A flow of padding from one node to another, which measures the links between them.
#pragma once

#include <cstdint>
#include <functional>

#include "base/notifier.h"
#include "net/rpc.h"

namespace rostrum {

inline constexpr uint32_t kMaxPaddingBytes = 512 * kKiB;

struct PaddingRequest {
  static constexpr MessageType kType{Plane::kData, "Padding"};
  using Reply = Bytes;

  uint32_t byte_count = 0;  // At most kMaxPaddingBytes.
};

// Receives up to `max_bytes` from `source`, until a call fails or the flow is destroyed.
class ProbeFlow {
 public:
  ProbeFlow(Rpc& rpc, NodeId source, uint64_t max_bytes, std::function<void(uint64_t)> on_bytes);

  // True once an empty reply, which precedes the padding, has arrived.
  bool has_answered() const { return has_answered_; }
  uint64_t received_bytes() const { return received_bytes_; }
  Task<> WaitForEnd(TimePoint deadline);

 private:
  Task<> OpenFlow();
  Task<> RequestPadding();

  Rpc& rpc_;
  const NodeId source_;
  const std::function<void(uint64_t)> on_bytes_;
  uint64_t unrequested_bytes_;
  uint64_t received_bytes_ = 0;
  bool has_answered_ = false;
  Notifier task_ended_;
  TaskGroup tasks_;
};

}  // namespace rostrum
