#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "client/call_context.h"
#include "rostrum/client.h"

namespace rostrum {

class PutFuture::Impl {
 public:
  void SetResult(Result<VersionInfo> result);
  bool IsDone() const { return is_done_; }
  Result<VersionInfo> Wait(client::CallContext& call);

 private:
  const pid_t process_id_ = getpid();
  std::mutex mutex_;
  std::condition_variable done_;
  std::atomic<bool> is_done_ = false;
  Result<VersionInfo> result_ = Status();  // Immutable once `is_done_` is set.
};

}  // namespace rostrum
