#include "archive/cut_lease.h"

#include <condition_variable>
#include <mutex>

#include "base/errors.h"
#include "base/units.h"
#include "client/client_impl.h"
#include "client/name_states.h"

namespace rostrum {

CutLease::CutLease(Client& client, const ArchiveOptions& options, std::vector<ShardCut> shards,
                   uint64_t max_pinned_bytes)
    : client_(client),
      options_(options),
      shards_(std::move(shards)),
      max_pinned_bytes_(max_pinned_bytes),
      thread_([this](const std::stop_token& stop) { RenewUntilStopped(stop); }) {}

Status CutLease::CheckLimit() const {
  if (!has_exceeded_limit_) return {};
  return MakeError(ErrorCode::kBackpressure,
                   "versions retire faster than {:?} takes them, and exceeded --max-pinned ({})",
                   options_.path.string(), FormatSize(max_pinned_bytes_));
}

void CutLease::RenewUntilStopped(const std::stop_token& stop) {
  constexpr Duration kRenewalInterval = std::chrono::milliseconds(100);
  Client::Impl& impl = client::NameStateAccess::GetImpl(client_);
  const CallOptions call{kCutLifetime / 4};
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop.stop_requested()) {
    const Result<uint64_t> pinned_bytes =
        impl.Call(session::RenewCutRequest{shards_, max_age_}, call);
    has_exceeded_limit_ = pinned_bytes.ok() && *pinned_bytes > max_pinned_bytes_;
    if (has_exceeded_limit_) break;
    std::condition_variable_any().wait_for(lock, stop, kRenewalInterval, [] { return false; });
  }
  // After a failure, the cut expires.
  std::ignore = impl.Call(session::RenewCutRequest{shards_, Duration::min()}, call);
  if (has_exceeded_limit_ && options_.on_warning) options_.on_warning(CheckLimit().message());
}

}  // namespace rostrum
