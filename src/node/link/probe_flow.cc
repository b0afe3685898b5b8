#include "node/link/probe_flow.h"

#include <algorithm>

namespace rostrum {
namespace {

// The bytes in flight triple with each round trip, and a partly received reply, which does not
// count, is at most a fifth of the total.
constexpr int kConcurrentRequestCount = 8;
constexpr uint64_t kReceivedBytesPerRequestedByte = 4;
constexpr uint64_t kMinPaddingBytes = 12 * kKiB;  // More than a jumbo frame.

}  // namespace

ProbeFlow::ProbeFlow(Rpc& rpc, NodeId source, uint64_t max_bytes,
                     std::function<void(uint64_t)> on_bytes)
    : rpc_(rpc),
      source_(source),
      on_bytes_(std::move(on_bytes)),
      unrequested_bytes_(max_bytes),
      task_ended_(rpc.loop()) {
  tasks_.Spawn(OpenFlow());
}

Task<> ProbeFlow::WaitForEnd(TimePoint deadline) {
  while (tasks_.GetTaskCount() > 0 && !rpc_.loop().HasPassed(deadline))
    co_await task_ended_.Wait(deadline);
}

Task<> ProbeFlow::OpenFlow() {
  const PaddingRequest request;
  const Result<Bytes> reply = co_await rpc_.Call(source_, request, kNoDeadline);
  has_answered_ = reply.ok();
  for (int count = 0; has_answered_ && count < kConcurrentRequestCount; ++count)
    tasks_.Spawn(RequestPadding());
  task_ended_.NotifyAll();
}

Task<> ProbeFlow::RequestPadding() {
  while (unrequested_bytes_ > 0) {
    const PaddingRequest request{static_cast<uint32_t>(std::clamp<uint64_t>(
        received_bytes_ / kReceivedBytesPerRequestedByte, kMinPaddingBytes, kMaxPaddingBytes))};
    unrequested_bytes_ -= std::min<uint64_t>(unrequested_bytes_, request.byte_count);
    const Result<Bytes> reply = co_await rpc_.Call(source_, request, kNoDeadline);
    if (!reply.ok()) break;
    received_bytes_ += reply->size();
    on_bytes_(reply->size());
  }
  task_ended_.NotifyAll();
}

}  // namespace rostrum
