#include "client/get/background_load.h"

#include <atomic>
#include <optional>

#include "client/background_thread.h"

namespace rostrum::client {

struct BackgroundLoad::State {
  TransferProgress progress;
  std::atomic<bool> has_received_bytes = false;
  std::atomic<bool> is_cancelled = false;
  std::mutex mutex;
  std::condition_variable ended;
  std::optional<Result<Object>> result;
};

BackgroundLoad::BackgroundLoad(Function function) : state_(std::make_shared<State>()) {
  const Status status = StartBackgroundThread("rostrum-load", [state = state_,
                                                               function = std::move(function)] {
    CallContext call({kNoTimeout, [&] { return state->is_cancelled.load(); }, &state->progress});
    call.SetReceiveFlag(&state->has_received_bytes);
    Result<Object> result = function(call);
    const std::lock_guard lock(state->mutex);
    state->result = std::move(result);
    state->ended.notify_one();
  });
  if (!status.ok()) state_->result = status;
}

BackgroundLoad::~BackgroundLoad() { state_->is_cancelled = true; }

Result<bool> BackgroundLoad::WaitWhileProgressing(CallContext& call) {
  while (true) {
    ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
    std::unique_lock lock(state_->mutex);
    const auto has_ended = [this] { return state_->result.has_value(); };
    if (state_->ended.wait_until(lock, stall_time_, has_ended)) return true;
    const uint64_t copied_bytes = state_->progress.copied_bytes;
    const bool has_copied_bytes = std::exchange(copied_bytes_, copied_bytes) != copied_bytes;
    if (!state_->has_received_bytes.exchange(false) && !has_copied_bytes) return false;
    progress_time_ = Clock::now();
    stall_time_ = progress_time_ + kCheckInterval;
  }
}

Result<Object> BackgroundLoad::TakeResult() { return std::move(state_->result).value(); }

}  // namespace rostrum::client
