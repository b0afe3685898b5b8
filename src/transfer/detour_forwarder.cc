#include "transfer/detour_forwarder.h"

#include <array>

#include "base/errors.h"
#include "base/future.h"
#include "transfer/bulk_socket.h"

namespace rostrum {
namespace {

constexpr size_t kChunkBufferBytes = 256 * kKiB;
// After this long without a byte, the detour has no buffer and does not count as load.
constexpr Duration kForwarderIdleDelay = std::chrono::milliseconds(50);
// Longer than the reader keeps an unused connection.
constexpr Duration kMaxForwarderIdleTime = std::chrono::seconds(120);

Task<Status> ForwardChunksUntilIdle(TransferResources& resources, AsyncSocket& source,
                                    AsyncSocket& reader, Duration stall_timeout) {
  EpollLoop& loop = source.loop();
  const auto storage = std::make_unique_for_overwrite<std::array<std::byte, kChunkBufferBytes>>();
  const MutableByteView buffer = *storage;
  const auto downlink_grant = resources.downlink->RequestGrant({});
  const auto uplink_grant = resources.uplink->RequestGrant({});
  while (true) {
    const Result<size_t> size =
        co_await source.Receive(buffer, loop.MakeDeadline(kForwarderIdleDelay));
    if (!size.ok() || *size == 0) co_return size.status();
    ROSTRUM_CO_RETURN_IF_ERROR(
        co_await reader.SendAll(buffer.first(*size), loop.MakeDeadline(stall_timeout)));
    downlink_grant->RecordProgress(*size);
    uplink_grant->RecordProgress(*size);
    resources.received_bytes += *size;
    resources.sent_bytes += *size;
    resources.relayed_bytes += *size;
    co_await Sleep(loop, Duration::zero());  // The thread's connections alternate.
  }
}

Task<Status> ForwardChunks(TransferResources& resources, AsyncSocket& source, AsyncSocket& reader,
                           Duration stall_timeout) {
  while (true) {
    ROSTRUM_CO_RETURN_IF_ERROR(
        co_await ForwardChunksUntilIdle(resources, source, reader, stall_timeout));
    const bool is_readable =
        co_await source.WaitUntilReadable(source.loop().MakeDeadline(kMaxForwarderIdleTime));
    if (!is_readable) co_return Status();
  }
}

}  // namespace

Task<> ForwardDetour(TransferResources& resources, const Connector& connector, EpollLoop& loop,
                     FileDescriptor reader, NodeId source, Duration silence_timeout) {
  const Duration stall_timeout = kStallTimeoutFactor * silence_timeout;
  auto connect =
      connector.ConnectToNode(loop, source, Plane::kBulk, loop.MakeDeadline(silence_timeout));
  Result<FileDescriptor> upstream = co_await connect;
  if (!upstream.ok()) co_return;
  AsyncSocket reader_socket(loop, std::move(reader));
  AsyncSocket source_socket(loop, std::move(*upstream));
  const Future<Status> outcome(loop);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(ForwardBytes(reader_socket, source_socket, stall_timeout), outcome));
  tasks.Spawn(ResolveFuture(ForwardChunks(resources, source_socket, reader_socket, stall_timeout),
                            outcome));
  co_await outcome.Wait();
}

}  // namespace rostrum
