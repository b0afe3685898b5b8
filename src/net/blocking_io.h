// Blocking transfers on non-blocking sockets, for the client library.
#pragma once

#include <functional>

#include "net/socket.h"

namespace rostrum {

// Evaluated about every 50 ms during a transfer, with the time for which the socket has made no
// progress, or zero while it does. An error ends the transfer.
using StallCheck = std::function<Status(Duration stall_time)>;

// `events` is POLLIN or POLLOUT.
Status WaitForSocket(const FileDescriptor& socket, int16_t events, const StallCheck& check_stall);

Status SendBlocking(const FileDescriptor& socket, SendBuffers buffers,
                    const StallCheck& check_stall);
// Calls `on_receive`, if that is set, whenever some bytes have arrived.
Status ReceiveBlocking(const FileDescriptor& socket, MutableByteView buffer,
                       const StallCheck& check_stall, const std::function<void()>& on_receive = {});

}  // namespace rostrum
