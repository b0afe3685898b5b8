#include "bench/campaign/plain_tcp_ranks.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <atomic>

#include "base/errors.h"
#include "bench/campaign/campaign_config.h"
#include "bench/payload.h"
#include "net/socket.h"
#include "protocol/space_directory.h"

namespace rostrum {
namespace {

constexpr uint32_t kMaxReceiverCount = 8;
constexpr uint64_t kMinPieceCount = 512;  // Larger pieces overflow the queue of a slow link.
constexpr uint64_t kMaxPieceBytes = 1'000'000;
// Per connection. Socket buffers would otherwise bind pieces to a slow path.
constexpr int kMaxUnacknowledgedPieceCount = 2;
constexpr int kConnectTimeoutMilliseconds = 3000;

uint64_t GetPieceBytes(const CampaignConfig& config) {
  return std::clamp<uint64_t>(config.snapshot_size / kMinPieceCount, 1, kMaxPieceBytes);
}

std::string GetEndpointKey(uint32_t receiver) { return fmt::format("endpoint/{}", receiver); }

bool SendAll(const FileDescriptor& socket, ByteView bytes) {
  return send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

bool ReceiveAll(const FileDescriptor& socket, MutableByteView buffer) {
  return recv(socket.get(), buffer.data(), buffer.size(), MSG_WAITALL) == std::ssize(buffer);
}

void ReceivePieces(const FileDescriptor& socket, uint64_t piece_bytes) {
  Bytes piece(piece_bytes);
  while (ReceiveAll(socket, piece) && SendAll(socket, ByteView(piece).first(1))) {
  }
}

// Returns false if the connection fails.
bool SendPieces(const FileDescriptor& socket, ByteView piece, std::atomic<int64_t>& piece_count) {
  std::byte acknowledgement{};
  for (int outstanding_count = 0;; --outstanding_count) {
    for (; outstanding_count < kMaxUnacknowledgedPieceCount && piece_count-- > 0;
         ++outstanding_count) {
      if (!SendAll(socket, piece)) return false;
    }
    if (outstanding_count == 0) return true;
    if (!ReceiveAll(socket, {&acknowledgement, 1})) return false;
  }
}

// Returns blocking sockets. It omits the receivers behind a cut path.
Result<std::vector<FileDescriptor>> ConnectToReceivers(RankContext& context,
                                                       uint32_t receiver_count) {
  const uint32_t connection_count = std::min(receiver_count, kMaxReceiverCount);
  std::vector<FileDescriptor> sockets;
  for (uint32_t index = 0; index < connection_count; ++index) {
    const uint32_t receiver =
        (context.spec.index + index * receiver_count / connection_count) % receiver_count;
    const Result<nlohmann::json> endpoint = context.barrier.WaitForValue(GetEndpointKey(receiver));
    ROSTRUM_RETURN_IF_ERROR(endpoint);
    Result<FileDescriptor> socket =
        StartTcpConnection({endpoint->at("address"), endpoint->at("port")}, "");
    ROSTRUM_RETURN_IF_ERROR(socket);
    pollfd event{.fd = socket->get(), .events = POLLOUT};
    if (poll(&event, 1, kConnectTimeoutMilliseconds) != 1 || event.revents != POLLOUT) continue;
    fcntl(socket->get(), F_SETFL, 0);
    sockets.push_back(std::move(*socket));
  }
  if (sockets.empty()) return Status(ErrorCode::kUnavailable, "plain TCP reaches no consumer");
  return sockets;
}

}  // namespace

Status RunTcpSender(RankContext& context) {
  const auto config = context.spec.configuration.get<CampaignConfig>();
  const auto sockets = ConnectToReceivers(context, config.analysis_ranks);
  ROSTRUM_RETURN_IF_ERROR(sockets);
  Bytes piece(GetPieceBytes(config));
  FillPayload(context.spec.index, piece);
  std::atomic piece_count = static_cast<int64_t>(config.snapshot_size / piece.size());
  ROSTRUM_RETURN_IF_ERROR(context.barrier.MarkArrival(kReadyPhase, context.spec.GetRankName()));
  const Result<WallTime> due_time = context.barrier.WaitForStartTime(kNoTimeout);
  ROSTRUM_RETURN_IF_ERROR(due_time);

  std::atomic<bool> has_failed = false;
  std::vector<std::jthread> threads;
  for (const FileDescriptor& socket : *sockets) {
    threads.emplace_back([&] {
      SleepUntil(*due_time);
      if (!SendPieces(socket, piece, piece_count)) has_failed = true;
    });
  }
  threads.clear();
  if (has_failed) return {ErrorCode::kUnavailable, "a plain TCP connection failed"};
  context.history.RecordNote(
      {.operation = "plain_tcp", .step = context.spec.attempt, .due_time = *due_time});
  return {};
}

Status RunTcpReceiver(RankContext& context) {
  const uint64_t piece_bytes = GetPieceBytes(context.spec.configuration.get<CampaignConfig>());
  const Result<SpaceDirectory> space = SpaceDirectory::Open(context.spec.space);
  ROSTRUM_RETURN_IF_ERROR(space);
  const Result<NodeContact> node = space->ReadContact(context.spec.node);
  ROSTRUM_RETURN_IF_ERROR(node);
  Endpoint endpoint{node->endpoint.address};
  const Result<FileDescriptor> listener = ListenOnTcp(endpoint);
  ROSTRUM_RETURN_IF_ERROR(listener);
  fcntl(listener->get(), F_SETFL, 0);
  ROSTRUM_RETURN_IF_ERROR(
      context.barrier.PublishValue(GetEndpointKey(context.spec.index),
                                   {{"address", endpoint.address}, {"port", endpoint.port}}));
  const std::jthread acceptor([&] {
    std::vector<std::jthread> threads;
    for (int socket = 0; (socket = accept4(listener->get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;)
      threads.emplace_back(ReceivePieces, FileDescriptor(socket), piece_bytes);
  });
  const Status status = context.barrier.WaitForValue(kTcpEndKey).status();
  shutdown(listener->get(), SHUT_RDWR);
  return status;
}

}  // namespace rostrum
