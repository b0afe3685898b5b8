#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "client/call_context.h"
#include "rostrum/client.h"

namespace rostrum {

class PutFuture::Impl {
 public:
  // The first Wait that returns `result` calls `on_observed`, if that is set.
  void SetResult(Result<VersionInfo> result, std::function<void()> on_observed);
  bool IsDone() const { return is_done_; }
  Result<VersionInfo> Wait(client::CallContext& call);

 private:
  const Result<VersionInfo>& ObserveResult();

  const pid_t process_id_ = getpid();
  std::mutex mutex_;
  std::condition_variable done_;
  std::atomic<bool> is_done_ = false;
  std::atomic<bool> is_observed_ = false;
  // These two are immutable once `is_done_` is set.
  Result<VersionInfo> result_ = Status();
  std::function<void()> on_observed_;
};

}  // namespace rostrum
