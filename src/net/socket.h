// System calls on non-blocking stream sockets. None of them waits or raises SIGPIPE. A failure of
// the peer or the network is kUnavailable.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "protocol/contact.h"
#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum {

// The in-memory representation of a fixed-size wire structure.
template <typename T>
  requires std::has_unique_object_representations_v<T>
ByteView ViewBytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}
template <typename T>
  requires std::has_unique_object_representations_v<T>
MutableByteView ViewMutableBytes(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

// Two byte ranges that are sent consecutively.
struct SendBuffers {
  ByteView header;
  ByteView payload;

  bool IsEmpty() const { return header.empty() && payload.empty(); }
};

struct TcpPath {
  Duration min_round_trip_time{};
  uint32_t segment_size = 0;
  uint32_t reordered_packet_count = 0;  // Received after a gap. Zero before Linux 5.4.
};

// The usual soft limit of 1,024 exists for select, and is too low for a node's clients and peers.
void RaiseDescriptorLimit();

std::string FormatEndpoint(const Endpoint& endpoint);

// Replaces an `endpoint.port` of 0 with the port that the kernel chose.
Result<FileDescriptor> ListenOnTcp(Endpoint& endpoint);
Result<FileDescriptor> ListenOnAbstractSocket(std::string_view name);

// The connection's outcome is reported by the first send or receive. `source_address` may be empty.
// Sets `*connect_errno` if the system call `connect` fails at once.
Result<FileDescriptor> StartTcpConnection(const Endpoint& endpoint,
                                          const std::string& source_address,
                                          int* connect_errno = nullptr);
// Fails with kBackpressure while the listener's backlog is full.
Result<FileDescriptor> ConnectToAbstractSocket(std::string_view name);

// Aborts the connection when sent bytes stay unacknowledged for `timeout`.
void SetAcknowledgementTimeout(const FileDescriptor& socket, Duration timeout);
// The socket counts as readable only once it has `byte_count` bytes, or an error.
void SetReceiveLowWatermark(const FileDescriptor& socket, size_t byte_count);
// Limits the window that `socket` advertises, but not its buffer.
void LimitReceiveWindow(const FileDescriptor& socket, uint64_t byte_count);
// Returns zeros if `socket` is not a TCP connection.
TcpPath GetTcpPath(const FileDescriptor& socket);
// Returns the bytes that `socket` has accepted and its peer has not acknowledged.
uint64_t GetSendQueueBytes(const FileDescriptor& socket);
Duration GetTimeSinceLastReceive(const FileDescriptor& socket);
// Returns the time since the peer's last segment, or 0 unless several probes or retransmissions
// have had no answer. The probes of a closed window can be two minutes apart.
Duration GetUnansweredTime(const FileDescriptor& socket);
// Returns an empty address unless `socket` is a connected TCP socket.
Endpoint GetPeerEndpoint(const FileDescriptor& socket);
// The connection fails after 120 probes without an answer.
void SetKeepaliveInterval(const FileDescriptor& socket, std::chrono::seconds interval);
// Fails with kPermissionDenied unless the peer of a Unix socket runs as this process's user.
Status CheckPeerUser(const FileDescriptor& socket);

// These return the number of bytes transferred, which is 0 if the socket is not ready.
// Removes the sent bytes from `buffers`.
Result<size_t> SendSome(const FileDescriptor& socket, SendBuffers& buffers);
Result<size_t> ReceiveSome(const FileDescriptor& socket, MutableByteView buffer);
// Sets `descriptor` if one came with the bytes. It is closed if the descriptor table was full.
Result<size_t> ReceiveSome(const FileDescriptor& socket, MutableByteView buffer,
                           std::optional<FileDescriptor>& descriptor);

// Sends one byte, and `descriptor` unless that is negative, on an idle Unix socket.
Status SendDescriptor(const FileDescriptor& socket, int descriptor);

}  // namespace rostrum
