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
  void AddConnection(const Route& route, FileDescriptor socket);

 private:
  struct Entry {
    Route route;
    FileDescriptor socket;
    TimePoint expiry_time;
  };

  Task<> ExpireConnections();

  EventLoop& loop_;
  std::deque<Entry> entries_;  // Least recently used first.
  TaskGroup expiry_task_;
};

}  // namespace rostrum
