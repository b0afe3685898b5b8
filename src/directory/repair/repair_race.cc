#include "directory/repair/repair_race.h"

#include "protocol/repair_messages.h"

namespace rostrum {

void RepairRace::StartAttempt(NodeId target, Task<Status> replication) {
  targets_.push_back(target);
  attempts_[target].Spawn(RunAttempt(target, std::move(replication)));
}

Task<> RepairRace::RunAttempt(NodeId target, Task<Status> replication) {
  const Status status = co_await replication;
  std::erase(targets_, target);
  while (status.ok() && !targets_.empty()) CancelAttempt(targets_.back());
  if (targets_.empty()) outcome_.SetValue(status);
}

void RepairRace::CancelAttempt(NodeId target) {
  std::erase(targets_, target);
  attempts_.erase(target);
  rpc_.Send(target, CancelRepairNotice{object_});
}

Task<std::optional<double>> RepairRace::EstimateRemainingSeconds() {
  if (targets_.empty()) co_return 0;
  const Result<uint64_t> received_bytes = co_await FetchReceivedBytes(targets_.front());
  // A congested target may not answer in time.
  if (received_bytes.ok()) last_progress_.received_bytes = *received_bytes;
  last_progress_.time = rpc_.loop().GetTime();
  if (last_progress_.received_bytes >= size_) co_return 0;
  if (first_progress_.received_bytes == 0) {
    first_progress_ = last_progress_;
    co_return std::nullopt;
  }
  // Progress counts whole chunks, and the next one may be almost complete.
  const uint64_t added_bytes =
      SubtractSaturating(last_progress_.received_bytes, first_progress_.received_bytes) +
      chunk_size_;
  co_return ToSeconds(last_progress_.time - first_progress_.time) *
      static_cast<double>(size_ - last_progress_.received_bytes) / static_cast<double>(added_bytes);
}

Task<> RepairRace::CancelSlowerAttempt(double min_bytes_per_second) {
  const uint64_t head_start_bytes = last_progress_.received_bytes;
  while (targets_.size() > 1) {
    const NodeId first = targets_.front();
    const NodeId second = targets_.back();
    co_await Sleep(rpc_.loop(), comparison_interval_);
    const Result<uint64_t> second_bytes = co_await FetchReceivedBytes(second);
    const Result<uint64_t> first_bytes = co_await FetchReceivedBytes(first);
    if (!first_bytes.ok() || !second_bytes.ok() || targets_.size() < 2) continue;
    const uint64_t first_added_bytes = SubtractSaturating(*first_bytes, head_start_bytes);
    const double seconds = ToSeconds(rpc_.loop().GetTime() - last_progress_.time);
    if (static_cast<double>(*second_bytes + chunk_size_) < min_bytes_per_second * seconds &&
        *second_bytes <= 2 * first_added_bytes + chunk_size_) {
      CancelAttempt(second);
      break;
    }
    // Progress counts whole chunks, so one chunk of each does not show which is faster.
    if (*second_bytes <= chunk_size_ && *first_bytes <= head_start_bytes + chunk_size_) continue;
    // The attempt that has received the larger fraction of what it lacked will finish first.
    const double first_fraction =
        static_cast<double>(first_added_bytes) / static_cast<double>(size_ - head_start_bytes);
    const double second_fraction = static_cast<double>(*second_bytes) / static_cast<double>(size_);
    if (*second_bytes > *first_bytes) {
      CancelAttempt(first);
    } else if (first_fraction > 0 && first_fraction >= second_fraction) {
      CancelAttempt(second);
    }
  }
  first_progress_ = last_progress_ = {};
}

Task<Result<uint64_t>> RepairRace::FetchReceivedBytes(NodeId target) {
  const GetRepairProgressRequest request{object_};
  co_return co_await rpc_.Call(target, request, rpc_.loop().MakeDeadline(2 * comparison_interval_));
}

}  // namespace rostrum
