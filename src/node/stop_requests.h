#pragma once

#include <deque>
#include <mutex>

#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

struct StopRequest {
  enum class Cause {
    kSignal,    // SIGINT or SIGTERM.
    kShutdown,  // The replicas are on disk, or a step of the shutdown has finished.
    kDiscard,   // The space is being deleted.
    kFailure,
  };

  Cause cause = Cause::kSignal;
  Status status;
};

// The queue on which a node's main thread waits. The constructor blocks SIGINT and SIGTERM, so call
// it before starting another thread.
class StopRequests {
 public:
  StopRequests();

  // Thread-safe.
  void PushRequest(StopRequest request);
  StopRequest WaitForRequest();

 private:
  FileDescriptor signals_;
  FileDescriptor request_count_;
  std::mutex mutex_;
  std::deque<StopRequest> requests_;
};

}  // namespace rostrum
