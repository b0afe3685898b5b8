#include "archive/work_scheduler.h"

#include <algorithm>
#include <functional>

#include "base/errors.h"

namespace rostrum {
namespace {

constexpr size_t kRateSampleCount = 64;
// Batches shrink toward the end, so that the workers finish together.
constexpr uint64_t kMinBatchCountPerWorker = 6;
constexpr int kReviewsPerOverdueTime = 20;
// Only a finished batch releases pins, and shows that the filesystem does not hang.
constexpr double kMaxBatchSeconds = 3;

// Returns 0 if there is no sample.
double FindMedianRate(const boost::circular_buffer<double>& samples) {
  std::vector<double> rates(samples.begin(), samples.end());
  std::ranges::sort(rates);
  return rates.empty() ? 0 : rates[rates.size() / 2];
}

void PushIndex(std::vector<size_t>& heap, size_t index) {
  heap.push_back(index);
  std::ranges::push_heap(heap, std::greater());
}

size_t PopIndex(std::vector<size_t>& heap) {
  std::ranges::pop_heap(heap, std::greater());
  const size_t index = heap.back();
  heap.pop_back();
  return index;
}

}  // namespace

WorkScheduler::WorkScheduler(std::vector<WorkItem> items, const std::vector<bool>& is_excluded,
                             const WorkTunables& tunables)
    : tunables_(tunables),
      items_(std::move(items)),
      states_(items_.size()),
      recent_rates_(kRateSampleCount),
      unfinished_count_(items_.size()) {
  ROSTRUM_CHECK(tunables.IsValid());
  for (const bool excludes_worker : is_excluded) workers_.push_back({{}, excludes_worker});
  uint64_t total_cost = 0;
  for (const WorkItem& item : items_) total_cost += item.cost;
  is_local_ = total_cost <= tunables_.max_local_cost;
  for (size_t item = 0; item < items_.size(); ++item) EnqueueItem(item);
}

std::optional<WorkScheduler::Batch> WorkScheduler::TakeBatch(uint32_t worker, TimePoint now) {
  ReturnOverdueBatches(now);
  if (worker != kCommand && !workers_[worker].IsUsable()) return std::nullopt;
  auto max_cost = static_cast<uint64_t>(std::min(FindMedianRate(recent_rates_) * kMaxBatchSeconds,
                                                 static_cast<double>(tunables_.max_batch_cost)));
  if (worker != kCommand)
    max_cost = std::min(max_cost, waiting_cost_ / (kMinBatchCountPerWorker * workers_.size()));
  max_cost = std::max(max_cost, is_local_ ? tunables_.max_local_cost : tunables_.min_batch_cost);
  Batch batch{batch_count_ + 1};
  uint64_t cost = 0;
  while (cost < max_cost) {
    const std::optional<size_t> item = PopItem(worker);
    if (!item) break;
    ItemState& state = states_[*item];
    batch.is_repeat |= std::exchange(state.batch_id, batch.id) != 0;
    state.is_waiting = false;
    batch.items.push_back(*item);
    cost += items_[*item].cost;
  }
  if (batch.items.empty()) return std::nullopt;
  waiting_cost_ -= cost;
  batches_.emplace(++batch_count_, RunningBatch{worker, batch.items, cost, now});
  return batch;
}

bool WorkScheduler::IsObsolete(uint64_t batch_id) const {
  return std::ranges::all_of(batches_.at(batch_id).items,
                             [this](size_t item) { return states_[item].is_finished; });
}

std::vector<bool> WorkScheduler::FinishBatch(uint64_t batch_id, TimePoint now) {
  const RunningBatch batch = std::move(batches_.extract(batch_id).mapped());
  if (batch.is_overdue) --workers_[batch.worker].overdue_count;
  recent_rates_.push_back(static_cast<double>(batch.cost) /
                          ToSeconds(std::max(now - batch.start_time, Duration(1))));
  std::vector<bool> is_first;
  is_first.reserve(batch.items.size());
  for (const size_t item : batch.items) {
    ItemState& state = states_[item];
    if (std::exchange(state.is_waiting, false)) waiting_cost_ -= items_[item].cost;
    is_first.push_back(!std::exchange(state.is_finished, true));
    if (is_first.back()) --unfinished_count_;
  }
  return is_first;
}

void WorkScheduler::FailBatch(uint64_t batch_id, Failure failure) {
  const RunningBatch batch = std::move(batches_.extract(batch_id).mapped());
  if (batch.is_overdue) --workers_[batch.worker].overdue_count;
  // A worker that others have overtaken would delay its next batch too.
  if (batch.worker != kCommand && (failure != Failure::kInterrupted || batch.is_overdue)) {
    workers_[batch.worker].is_excluded = true;
    ShareQueue(batch.worker);
  }
  if (batch.is_overdue) return;  // Its items were returned then.
  if (failure != Failure::kWorkerUnusable) {
    for (const size_t item : batch.items) ++states_[item].failure_count;
  }
  ReturnItems(batch_id, batch);
}

bool WorkScheduler::HasUsableHolder(size_t item) const {
  return std::ranges::any_of(items_[item].holders,
                             [this](uint32_t holder) { return workers_[holder].IsUsable(); });
}

bool WorkScheduler::NeedsCommand(size_t item) const {
  return is_local_ || items_[item].is_too_large_to_send ||
         states_[item].failure_count >= tunables_.max_failure_count;
}

void WorkScheduler::EnqueueItem(size_t item) {
  states_[item].is_waiting = true;
  waiting_cost_ += items_[item].cost;
  if (NeedsCommand(item)) return PushIndex(command_queue_, item);
  for (const uint32_t holder : items_[item].holders) PushIndex(workers_[holder].queue, item);
  if (!HasUsableHolder(item)) PushIndex(shared_queue_, item);
}

std::optional<size_t> WorkScheduler::PopItem(uint32_t worker) {
  const bool is_command = worker == kCommand;
  Queue& own_queue = is_command ? command_queue_ : workers_[worker].queue;
  const bool may_share = !is_command || std::ranges::none_of(workers_, &Worker::IsUsable);
  while (true) {
    const bool is_shared = may_share && !shared_queue_.empty() &&
                           (own_queue.empty() || shared_queue_.front() < own_queue.front());
    if (!is_shared && own_queue.empty()) return std::nullopt;
    const size_t item = PopIndex(is_shared ? shared_queue_ : own_queue);
    // A holder that has become usable again has the item in its own queue.
    if (states_[item].is_waiting && (is_command || !NeedsCommand(item)) &&
        !(is_shared && HasUsableHolder(item))) {
      return item;
    }
  }
}

void WorkScheduler::ShareQueue(uint32_t worker) {
  for (const size_t item : workers_[worker].queue) {
    if (states_[item].is_waiting && !HasUsableHolder(item)) PushIndex(shared_queue_, item);
  }
}

void WorkScheduler::ReturnItems(uint64_t batch_id, const RunningBatch& batch) {
  for (const size_t item : batch.items) {
    if (states_[item].batch_id == batch_id && !states_[item].is_finished) EnqueueItem(item);
  }
}

void WorkScheduler::ReturnOverdueBatches(TimePoint now) {
  if (now < next_review_time_) return;
  next_review_time_ = now + tunables_.min_overdue_time / kReviewsPerOverdueTime;
  const double median_rate = FindMedianRate(recent_rates_);
  for (auto& [id, batch] : batches_) {
    if (batch.is_overdue || batch.worker == kCommand) continue;
    const Duration timeout =
        median_rate == 0
            ? tunables_.initial_overdue_time
            : tunables_.min_overdue_time +
                  FromSeconds(static_cast<double>(tunables_.overdue_factor * batch.cost) /
                              median_rate);
    if (now - batch.start_time < timeout) continue;
    batch.is_overdue = true;
    ++workers_[batch.worker].overdue_count;
    ShareQueue(batch.worker);
    ReturnItems(id, batch);
  }
}

}  // namespace rostrum
