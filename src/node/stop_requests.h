#pragma once

#include <deque>
#include <mutex>

#include "base/file_descriptor.h"
#include "rostrum/status.h"

namespace rostrum {

struct StopRequest {
  enum class Cause {
    kShutdown,  // By a signal, `rostrum down` or a drain.
    kDiscard,   // The space is being deleted.
    kFailure,
    kStepFinished,  // A step of the shutdown has ended with `status`.
  };

  Cause cause = Cause::kShutdown;
  Status status;
};

// The queue on which a node's main thread waits.
class StopRequests {
 public:
  // `signals` is the result of InterceptSignals.
  explicit StopRequests(FileDescriptor signals);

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
