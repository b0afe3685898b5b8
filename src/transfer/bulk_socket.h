#pragma once

#include <atomic>
#include <cstdint>

#include "base/checksum_copy.h"
#include "net/async_socket.h"
#include "net/bulk_frame.h"
#include "store/copy.h"
#include "transfer/chunk_sender.h"
#include "transfer/peer_activity.h"
#include "transfer/send_window.h"

namespace rostrum {

// A connection fails when it has made no progress for this many silence timeouts, even if the peer
// is alive. TCP's retransmission backoff on a congested link stays well below that.
inline constexpr int kStallTimeoutFactor = 25;

// Other threads read it while the connection receives.
struct ReceiveProgress {
  std::atomic<bool> has_frame = false;
  std::atomic<uint64_t> payload_bytes = 0;
  std::atomic<uint64_t> keepalive_count = 0;
  std::atomic<bool> is_peer_waiting = false;  // The last frame was a keepalive.
  std::atomic<uint64_t> loss_count = 0;
  std::atomic<uint64_t> window_bytes = 0;  // The reader sets it. Zero leaves it to the kernel.
};

// Sends the frames without waiting. Requests are too small and few to fill a socket's buffer. If
// they do, it shuts the socket down, so that its next receive fails.
void SendBulkRequests(const FileDescriptor& socket, std::vector<BulkHeader> headers,
                      ByteView last_payload = {});

// Sends and receives the frames of one bulk connection. Every timeout counts from the last
// progress, so a slow link is not mistaken for a silent peer.
class BulkSocket {
 public:
  // `peer` is shared by the connections that expect frames from one peer: the peer is
  // silent only if all of them are. If it is null, only the stall timeout applies.
  BulkSocket(EpollLoop& loop, FileDescriptor socket, Duration silence_timeout,
             PeerActivity* peer = nullptr, ReceiveProgress* progress = nullptr)
      : socket_(loop, std::move(socket)),
        silence_timeout_(silence_timeout),
        peer_(peer),
        progress_(progress) {}

  EpollLoop& loop() const { return socket_.loop(); }
  const FileDescriptor& socket() const { return socket_.descriptor(); }
  FileDescriptor ReleaseSocket() { return socket_.Release(); }
  // True if the connection failed before its first byte, as one to an exited process does.
  bool IsStale() const { return !has_received_ && !has_timed_out_; }

  // Applies the window of the ReceiveProgress.
  void ApplyWindow();
  // Adds the packets that have arrived out of order since the last call to the ReceiveProgress.
  TcpPath SamplePath();

  // Counts a chunk, and lets the thread's other connections run once for each kMaxChunkBytes.
  Task<> YieldAfterBytes(uint64_t byte_count);

  // Returns false if neither a byte nor an error has arrived by `deadline`.
  Task<bool> WaitForInput(TimePoint deadline);
  // Waits until `byte_count` bytes have arrived, with one wakeup. It may return earlier.
  Task<> WaitForBytes(size_t byte_count, TimePoint deadline);
  // Skips keepalive frames, and returns the error that a kStatus frame carries.
  Task<Result<BulkHeader>> ReceiveHeader();
  // Fills `buffer` and returns its checksum.
  Task<Result<uint64_t>> ReceivePayload(MutableByteView buffer,
                                        StoreMode mode = StoreMode::kCached);
  Task<Status> DiscardPayload(uint32_t size);

  Task<Status> SendFrame(BulkHeader header, ByteView payload = {});
  // Sends the payload in the parts that `window` admits, or at once if it is null.
  Task<Status> SendChunk(ObjectId object, uint32_t index, ChunkBuffer chunk, ChunkSender& sender,
                         SendWindow* window);
  Task<Status> SendStatus(Status status);
  // A corked socket sends only full packets. Any frame other than a chunk uncorks it.
  void SetCorked(bool is_corked);

 private:
  using SendFunction = std::function<Result<size_t>(const FileDescriptor&, SendBuffers&)>;

  TimePoint GetReceiveDeadline(TimePoint start_time) const;
  Task<Status> ReceiveBytes(MutableByteView buffer);
  // `expected_bytes` is the rest of the frame, of which `buffer` takes the first part.
  Task<Result<size_t>> ReceiveSegment(MutableByteView buffer, size_t expected_bytes);
  Task<Result<size_t>> ReceiveBatch(MutableByteView buffer, size_t expected_bytes,
                                    TimePoint deadline);
  // Returns how many of `max_bytes` to send next: all of them after the silence timeout, so that
  // SendBytes deals with a peer that has stopped receiving.
  Task<uint64_t> WaitForWindow(SendWindow& window, uint64_t max_bytes);
  // `staging_pin` is set if the payload is in one of the store's few disk buffers.
  Task<Status> SendBytes(SendBuffers buffers, std::shared_ptr<void> staging_pin,
                         SendFunction send_some = SendSome);

  AsyncSocket socket_;
  Duration silence_timeout_;
  PeerActivity* peer_;
  ReceiveProgress* progress_;
  std::optional<TcpPath> path_;
  uint64_t unyielded_bytes_ = 0;
  bool is_corked_ = false;
  bool is_link_limited_ = false;  // The last bytes arrived much slower than a core copies them.
  bool has_received_ = false;
  bool has_timed_out_ = false;
};

}  // namespace rostrum
