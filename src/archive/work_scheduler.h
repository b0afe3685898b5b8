#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/small_vector.hpp>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"

namespace rostrum {

// A version to save or verify, or versions of one name to restore.
struct WorkItem {
  uint64_t cost = 0;  // In bytes, or what takes as long.
  // The workers that can do it without the network. Others get it only if none of these is usable.
  boost::container::small_vector<uint32_t, 4> holders;
  bool is_too_large_to_send = false;
};

struct WorkTunables {
  // Up to this total, the command does the work itself, which is as fast as starting workers.
  uint64_t max_local_cost = 64 * kMiB;
  uint64_t min_batch_cost = 4 * kMiB;
  uint64_t max_batch_cost = 128 * kMiB;
  // A batch is overdue after `min_overdue_time` and this multiple of its time at the median rate.
  uint32_t overdue_factor = 4;
  Duration min_overdue_time = std::chrono::seconds(2);
  Duration initial_overdue_time = std::chrono::seconds(60);  // Until a batch has finished.
  uint32_t max_failure_count = 2;  // Then the command does the item, and its error is final.

  bool IsValid() const {
    return min_batch_cost > 0 && min_batch_cost <= max_batch_cost && overdue_factor > 1 &&
           min_overdue_time > Duration::zero() && initial_overdue_time >= min_overdue_time &&
           max_failure_count > 0;
  }
};

// Divides items among workers as they become free, lowest index first. The items of a worker that
// fails or is overdue go to their other holders, then to any worker, and finally to the command.
// It has no clock and no lock.
class WorkScheduler {
 public:
  static constexpr uint32_t kCommand = UINT32_MAX;  // The worker of last resort.

  struct Batch {
    uint64_t id = 0;
    std::vector<size_t> items;
    bool is_repeat = false;  // Another batch has had some of the items.
  };

  enum class Failure : uint8_t {
    kWorkerUnusable,  // It says nothing about the items.
    kError,           // The worker or the items may be the cause.
    kInterrupted,     // The worker stays in use.
  };

  // `is_excluded` has an entry for each worker.
  WorkScheduler(std::vector<WorkItem> items, const std::vector<bool>& is_excluded,
                const WorkTunables& tunables = {});

  bool IsFinished() const { return unfinished_count_ == 0; }
  bool IsLocal() const { return is_local_; }  // Only the command gets batches.
  bool IsExcluded(uint32_t worker) const { return workers_[worker].is_excluded; }

  // Each batch must be followed by FinishBatch or FailBatch.
  std::optional<Batch> TakeBatch(uint32_t worker, TimePoint now);
  // True if other batches have finished all of its items.
  bool IsObsolete(uint64_t batch_id) const;
  // Returns for each item of the batch whether no other batch had finished it.
  std::vector<bool> FinishBatch(uint64_t batch_id, TimePoint now);
  void FailBatch(uint64_t batch_id, Failure failure);

 private:
  // A min-heap of item indexes. Entries of items that are no longer waiting are skipped.
  using Queue = std::vector<size_t>;

  struct ItemState {
    uint64_t batch_id = 0;  // Of the latest batch that has taken it.
    uint8_t failure_count = 0;
    bool is_waiting = true;
    bool is_finished = false;
  };

  struct Worker {
    Queue queue;
    bool is_excluded = false;
    uint32_t overdue_count = 0;

    bool IsUsable() const { return !is_excluded && overdue_count == 0; }
  };

  struct RunningBatch {
    uint32_t worker = 0;
    std::vector<size_t> items;
    uint64_t cost = 0;
    TimePoint start_time;
    bool is_overdue = false;
  };

  bool HasUsableHolder(size_t item) const;
  bool NeedsCommand(size_t item) const;
  void EnqueueItem(size_t item);
  std::optional<size_t> PopItem(uint32_t worker);
  // Call it after `worker` has become unusable.
  void ShareQueue(uint32_t worker);
  void ReturnItems(uint64_t batch_id, const RunningBatch& batch);
  void ReturnOverdueBatches(TimePoint now);

  const WorkTunables tunables_;
  const std::vector<WorkItem> items_;
  std::vector<ItemState> states_;
  std::vector<Worker> workers_;
  Queue shared_queue_;
  Queue command_queue_;
  std::map<uint64_t, RunningBatch> batches_;
  boost::circular_buffer<double> recent_rates_;
  uint64_t batch_count_ = 0;
  uint64_t waiting_cost_ = 0;
  size_t unfinished_count_;
  bool is_local_ = false;
  TimePoint next_review_time_ = TimePoint::min();
};

}  // namespace rostrum
