#pragma once

#include <deque>

#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "base/ids.h"
#include "base/task.h"

namespace rostrum {

// Idle bulk connections. Reusing one saves two round trips and the growth of its socket buffers.
class ConnectionPool {
 public:
  explicit ConnectionPool(EventLoop& loop) : loop_(loop) {}

  // Returns a closed descriptor if there is no connection to `node`.
  FileDescriptor TakeConnection(NodeId node);
  void AddConnection(NodeId node, FileDescriptor socket);

 private:
  struct Entry {
    NodeId node{};
    FileDescriptor socket;
    TimePoint expiry_time;
  };

  Task<> ExpireConnections();

  EventLoop& loop_;
  std::deque<Entry> entries_;  // Least recently used first.
  TaskGroup expiry_task_;
};

}  // namespace rostrum
