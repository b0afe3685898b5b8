#include "transfer/relay/holder_fetch.h"

#include <algorithm>

#include "base/notifier.h"
#include "transfer/relay/piece_timer.h"

namespace rostrum {
namespace {

// Fetches from several holders that share one ChunkQueue.
class ParallelFetch {
 public:
  ParallelFetch(EventLoop& loop, BulkTransfer& transfer, std::shared_ptr<Copy> copy,
                std::vector<std::shared_ptr<void>>& open_reads)
      : loop_(loop),
        transfer_(transfer),
        copy_(std::move(copy)),
        open_reads_(open_reads),
        holder_finished_(loop) {}

  // Leaves out the chunks that a failed or slow holder has taken. Returns the first holder that
  // sent all of its chunks.
  Task<std::optional<NodeId>> Run(const std::vector<NodeId>& holders) {
    queue_ = std::make_shared<ChunkQueue>(ListMissingChunks(*copy_, {}), holders.size());
    TaskGroup tasks;
    for (const NodeId holder : holders) tasks.Spawn(FetchFromHolder(holder));
    while (finished_count_ < holders.size() && !loop_.HasPassed(deadline_)) {
      co_await holder_finished_.Wait(deadline_);
    }
    co_return fastest_holder_;
  }

 private:
  Task<> FetchFromHolder(NodeId holder) {
    const FetchOptions options{
        .holders = {holder}, .shared_queue = queue_, .open_reads = &open_reads_};
    const Status status = co_await transfer_.Fetch(copy_, options);
    if (status.ok() && !fastest_holder_) {
      fastest_holder_ = holder;
      deadline_ = loop_.MakeDeadline(std::max(EstimateRemainingTime(), kSchedulingDelay));
    }
    ++finished_count_;
    holder_finished_.NotifyAll();
  }

  // Returns how long a holder of the mean rate needs for the chunks that are still in transit.
  Duration EstimateRemainingTime() const {
    const int64_t missing_count = std::ssize(ListMissingChunks(*copy_, {}));
    const int64_t received_count = static_cast<int64_t>(queue_->GetChunkCount()) - missing_count;
    const Duration chunk_time =
        (loop_.GetTime() - start_time_) / std::max<int64_t>(received_count, 1);
    return chunk_time * queue_->source_count() * missing_count;
  }

  EventLoop& loop_;
  BulkTransfer& transfer_;
  const std::shared_ptr<Copy> copy_;
  std::vector<std::shared_ptr<void>>& open_reads_;
  const TimePoint start_time_ = loop_.GetTime();
  std::shared_ptr<ChunkQueue> queue_;
  size_t finished_count_ = 0;
  std::optional<NodeId> fastest_holder_;
  TimePoint deadline_ = kNoDeadline;
  Notifier holder_finished_;
};

}  // namespace

Task<Status> FetchFromAllHolders(EventLoop& loop, BulkTransfer& transfer,
                                 std::shared_ptr<Copy> copy, std::vector<NodeId> holders) {
  std::vector<std::shared_ptr<void>> open_reads;
  if (holders.size() > 1) {
    ParallelFetch fetch(loop, transfer, copy, open_reads);
    const std::optional<NodeId> fastest_holder = co_await fetch.Run(holders);
    std::ranges::stable_partition(holders, [&](NodeId node) { return node == fastest_holder; });
  }
  const FetchOptions remainder{.holders = std::move(holders)};
  co_return co_await transfer.Fetch(std::move(copy), remainder);
}

}  // namespace rostrum
