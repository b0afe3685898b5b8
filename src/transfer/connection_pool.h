#pragma once

#include <deque>

#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "base/task.h"
#include "transfer/chunk_transport.h"

namespace rostrum {

// Idle bulk connections. Reusing one saves two round trips and the growth of its socket buffers.
class ConnectionPool {
 public:
  explicit ConnectionPool(EventLoop& loop) : loop_(loop) {}

  // Returns a closed descriptor if there is no connection on `route`.
  FileDescriptor TakeConnection(const Route& route);
  // Ends the socket's read, after the messages that the loop's current iteration sends.
  void AddConnection(const Route& route, FileDescriptor socket);

 private:
  struct Entry {
    Route route;
    FileDescriptor socket;
    TimePoint expiry_time;
    bool has_open_read = true;

    void EndRead();
  };

  Task<> EndReads();
  Task<> ExpireConnections();

  EventLoop& loop_;
  std::deque<Entry> entries_;  // Least recently used first.
  TaskGroup end_task_;
  TaskGroup expiry_task_;
};

}  // namespace rostrum
