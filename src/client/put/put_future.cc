#include "client/put/put_future.h"

namespace rostrum {

void PutFuture::Impl::SetResult(Result<VersionInfo> result, std::function<void()> on_observed) {
  const std::lock_guard lock(mutex_);
  result_ = std::move(result);
  on_observed_ = std::move(on_observed);
  is_done_ = true;
  done_.notify_all();
}

Result<VersionInfo> PutFuture::Impl::Wait(client::CallContext& call) {
  if (IsDone()) return ObserveResult();
  if (getpid() != process_id_) {
    return Status(ErrorCode::kOutcomeUnknown, "the put is running in the parent process");
  }
  std::unique_lock lock(mutex_);
  const Result<bool> is_done = call.WaitUntil(lock, done_, [this] { return IsDone(); });
  ROSTRUM_RETURN_IF_ERROR(is_done);
  if (*is_done) return ObserveResult();
  return Status(ErrorCode::kOutcomeUnknown, "the put was still running at the timeout");
}

const Result<VersionInfo>& PutFuture::Impl::ObserveResult() {
  if (on_observed_ && !is_observed_.exchange(true)) on_observed_();
  return result_;
}

bool PutFuture::IsDone() const { return impl_->IsDone(); }

Result<VersionInfo> PutFuture::Wait(const CallOptions& call) const {
  client::CallContext context(call);
  return impl_->Wait(context);
}

}  // namespace rostrum
