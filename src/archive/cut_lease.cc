#include "archive/cut_lease.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "base/errors.h"
#include "base/units.h"
#include "client/client_impl.h"
#include "client/name_states.h"
#include "protocol/admin_messages.h"

namespace rostrum {

CutLease::CutLease(Client& client, const ArchiveOptions& options, std::vector<ShardCut> shards,
                   ReplicaBytes capacity)
    : client_(client),
      options_(options),
      shards_(std::move(shards)),
      capacity_(capacity),
      thread_([this](const std::stop_token& stop) { RenewUntilStopped(stop); }) {}

void CutLease::SetLiveBytes(ReplicaBytes live_bytes) {
  free_bytes_ = SubtractSaturating(capacity_.total, live_bytes.total);
  free_disk_bytes_ = SubtractSaturating(capacity_.durable, live_bytes.durable);
  free_copy_count_ = SubtractSaturating(capacity_.replica_count, live_bytes.replica_count);
}

void CutLease::RecordProgress(Duration max_age) {
  max_age_ = max_age;
  if (!has_many_pinned_copies_) stall_check_time_ = Clock::now() + kCutLifetime;
}

Status CutLease::CheckLimit() const { return has_exceeded_limit_ ? limit_error_ : Status(); }

Status CutLease::CheckPinnedBytes(ReplicaBytes pinned_bytes) const {
  const auto check_size = [this](uint64_t size, uint64_t free_bytes) {
    const uint64_t limit = options_.max_pinned_bytes.value_or(free_bytes / 4);
    if (size <= limit) return Status();
    return MakeError(ErrorCode::kBackpressure,
                     "versions retire faster than {:?} takes them, and exceeded --max-pinned ({})",
                     options_.path.string(), FormatSize(limit));
  };
  ROSTRUM_RETURN_IF_ERROR(check_size(pinned_bytes.total, free_bytes_));
  return check_size(pinned_bytes.durable, free_disk_bytes_);
}

// Pins below the limit can still fill one node, or its count of copies. Puts then stop, and so do
// the retirements that would reach the limit.
Status CutLease::CheckStall() {
  if (options_.max_pinned_bytes || Clock::now() < stall_check_time_.load()) return {};
  stall_check_time_ = Clock::now() + kCutLifetime / 4;
  const Result<SpaceStatus> status = client::NameStateAccess::GetImpl(client_).Call(
      session::StatusRequest(), CallOptions{kCutLifetime / 4});
  const auto is_refusing = [](const NodeStatus& node) {
    return std::ranges::any_of(
        node.usage.limits, [](const std::string& limit) { return limit.starts_with("refuses"); });
  };
  if (!status.ok() || std::ranges::none_of(status->nodes, is_refusing)) return {};
  return MakeError(
      ErrorCode::kBackpressure,
      "{:?} has {} for {} while nodes refuse puts, so the retired versions are "
      "unpinned; --max-pinned keeps them",
      options_.path.string(),
      has_many_pinned_copies_ ? "pinned over a quarter of the free copies" : "taken no version",
      FormatDuration(kCutLifetime));
}

void CutLease::RenewUntilStopped(const std::stop_token& stop) {
  constexpr Duration kRenewalInterval = std::chrono::milliseconds(100);
  Client::Impl& impl = client::NameStateAccess::GetImpl(client_);
  const CallOptions call{kCutLifetime / 4};
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop.stop_requested()) {
    const Result<ReplicaBytes> pinned_bytes =
        impl.Call(session::RenewCutRequest{shards_, max_age_}, call);
    if (pinned_bytes.ok())
      has_many_pinned_copies_ = pinned_bytes->replica_count > free_copy_count_ / 4;
    if (pinned_bytes.ok() && pinned_bytes->total > 0) {
      limit_error_ = CheckPinnedBytes(*pinned_bytes);
      if (limit_error_.ok()) limit_error_ = CheckStall();
      has_exceeded_limit_ = !limit_error_.ok();
    }
    if (has_exceeded_limit_) break;
    std::condition_variable_any().wait_for(lock, stop, kRenewalInterval, [] { return false; });
  }
  // After a failure, the cut expires.
  std::ignore = impl.Call(session::RenewCutRequest{shards_, Duration::min()}, call);
  if (has_exceeded_limit_ && options_.on_warning) options_.on_warning(CheckLimit().message());
}

}  // namespace rostrum
