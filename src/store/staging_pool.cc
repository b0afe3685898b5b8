#include "store/staging_pool.h"

#include "base/scope_exit.h"

namespace rostrum {

Task<StagingPool::Buffer> StagingPool::Acquire() {
  const Future<Buffer> result(handle_->loop());
  const auto waiter = waiters_.insert(waiters_.end(), result);
  const ScopeExit leave_queue([&] {
    if (!result.IsReady()) waiters_.erase(waiter);
  });
  ServeWaiters();
  co_await result.Wait();
  co_return std::move(result.GetValue());
}

void StagingPool::ServeWaiters() {
  while (!waiters_.empty() && acquired_count_ < max_buffer_count_) {
    if (idle_buffers_.empty())
      idle_buffers_.push_back(std::make_shared<AlignedMemory>(buffer_bytes_));
    const Buffer buffer = std::move(idle_buffers_.back());
    idle_buffers_.pop_back();
    ++acquired_count_;
    const auto release = [this, handle = handle_, buffer](AlignedMemory* /*memory*/) {
      handle->Post([this, buffer] { Release(buffer); });
    };
    waiters_.front().SetValue(Buffer(buffer.get(), release));
    waiters_.pop_front();
  }
}

void StagingPool::Release(Buffer buffer) {
  constexpr Duration kIdleTimeout = std::chrono::seconds(2);
  --acquired_count_;
  idle_buffers_.push_back(std::move(buffer));
  idle_deadline_ = handle_->loop().MakeDeadline(kIdleTimeout);
  if (cleanup_.GetTaskCount() == 0) cleanup_.Spawn(FreeIdleBuffers());
  ServeWaiters();
}

Task<> StagingPool::FreeIdleBuffers() {
  EventLoop& loop = handle_->loop();
  while (!loop.HasPassed(idle_deadline_)) co_await Sleep(loop, loop.GetTimeUntil(idle_deadline_));
  idle_buffers_.clear();
}

}  // namespace rostrum
