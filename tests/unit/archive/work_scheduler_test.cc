#include "archive/work_scheduler.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "support/seeds.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using Failure = WorkScheduler::Failure;
using testing::ElementsAre;

constexpr uint32_t kCommand = WorkScheduler::kCommand;
constexpr TimePoint kStartTime{1h};

// Each item is a batch. Item i is on the workers i and i + 1, modulo 4.
WorkScheduler MakeScheduler(uint32_t item_count,
                            const std::vector<bool>& is_excluded = {false, false, false, false}) {
  std::vector<WorkItem> items;
  items.reserve(item_count);
  for (uint32_t index = 0; index < item_count; ++index)
    items.push_back({kGiB, {index % 4, (index + 1) % 4}});
  return {std::move(items), is_excluded};
}

// Finishes each batch after a second, and returns the items that `worker` got.
std::vector<size_t> DrainWorker(WorkScheduler& scheduler, uint32_t worker, TimePoint now) {
  std::vector<size_t> items;
  while (const auto batch = scheduler.TakeBatch(worker, now)) {
    items.insert(items.end(), batch->items.begin(), batch->items.end());
    scheduler.FinishBatch(batch->id, now + 1s);
  }
  return items;
}

TEST(WorkSchedulerTest, WorkersGetOnlyWhatTheyHoldOldestFirst) {
  WorkScheduler scheduler = MakeScheduler(8);
  EXPECT_THAT(DrainWorker(scheduler, kCommand, kStartTime), ElementsAre());
  EXPECT_THAT(DrainWorker(scheduler, 1, kStartTime), ElementsAre(0, 1, 4, 5));
  EXPECT_THAT(DrainWorker(scheduler, 2, kStartTime), ElementsAre(2, 6));
  EXPECT_FALSE(scheduler.IsFinished());
  EXPECT_THAT(DrainWorker(scheduler, 3, kStartTime), ElementsAre(3, 7));
  EXPECT_TRUE(scheduler.IsFinished());
}

TEST(WorkSchedulerTest, TheCommandDoesASmallJobAndOversizedItems) {
  WorkScheduler small_job({{kMiB, {0}}, {kMiB, {0}}}, {false});
  EXPECT_THAT(DrainWorker(small_job, 0, kStartTime), ElementsAre());
  EXPECT_THAT(DrainWorker(small_job, kCommand, kStartTime), ElementsAre(0, 1));
  WorkScheduler large_job({{kGiB}, {.cost = kGiB, .is_too_large_to_send = true}}, {false});
  EXPECT_THAT(DrainWorker(large_job, 0, kStartTime), ElementsAre(0));
  EXPECT_THAT(DrainWorker(large_job, kCommand, kStartTime), ElementsAre(1));
}

TEST(WorkSchedulerTest, ItemsGoToAnotherHolderThenToAnyWorkerThenToTheCommand) {
  WorkScheduler scheduler = MakeScheduler(1);
  for (const uint32_t worker : {0, 1, 2, 3}) {
    EXPECT_FALSE(scheduler.TakeBatch(kCommand, kStartTime));
    EXPECT_TRUE(worker > 1 || !scheduler.TakeBatch(3, kStartTime));
    const WorkScheduler::Batch batch = scheduler.TakeBatch(worker, kStartTime).value();
    EXPECT_EQ(batch.is_repeat, worker > 0);
    scheduler.FailBatch(batch.id, Failure::kWorkerUnusable);
    EXPECT_FALSE(scheduler.TakeBatch(worker, kStartTime));
  }
  EXPECT_THAT(DrainWorker(scheduler, kCommand, kStartTime), ElementsAre(0));
}

TEST(WorkSchedulerTest, AnItemThatFailsTwiceExcludesNoFurtherWorker) {
  WorkScheduler scheduler = MakeScheduler(1);
  for (const uint32_t worker : {0, 1})
    scheduler.FailBatch(scheduler.TakeBatch(worker, kStartTime).value().id, Failure::kError);
  EXPECT_FALSE(scheduler.TakeBatch(2, kStartTime));
  EXPECT_THAT(DrainWorker(scheduler, kCommand, kStartTime), ElementsAre(0));
}

TEST(WorkSchedulerTest, AnOverdueBatchIsRepeatedAndCountsOnce) {
  WorkScheduler scheduler = MakeScheduler(4);
  const WorkScheduler::Batch slow_batch = scheduler.TakeBatch(0, kStartTime).value();
  EXPECT_THAT(DrainWorker(scheduler, 1, kStartTime), ElementsAre(1));
  EXPECT_FALSE(scheduler.TakeBatch(1, kStartTime + 5s));
  const WorkScheduler::Batch repeat = scheduler.TakeBatch(1, kStartTime + 7s).value();
  EXPECT_EQ(repeat.items, slow_batch.items);
  EXPECT_FALSE(scheduler.TakeBatch(0, kStartTime + 7s));
  EXPECT_FALSE(scheduler.IsObsolete(slow_batch.id));
  EXPECT_THAT(scheduler.FinishBatch(repeat.id, kStartTime + 8s), ElementsAre(true));
  EXPECT_TRUE(scheduler.IsObsolete(slow_batch.id));
  EXPECT_THAT(scheduler.FinishBatch(slow_batch.id, kStartTime + 8s), ElementsAre(false));
  EXPECT_THAT(DrainWorker(scheduler, 0, kStartTime + 8s), ElementsAre(3));
}

TEST(WorkSchedulerTest, BatchesStartSmallAndTakeAFewSecondsAtTheMedianRate) {
  WorkScheduler scheduler(std::vector<WorkItem>(10'000, {kMiB}), {false});
  const WorkScheduler::Batch first = scheduler.TakeBatch(0, kStartTime).value();
  EXPECT_EQ(first.items.size(), 4);
  scheduler.FinishBatch(first.id, kStartTime + 1s);
  EXPECT_EQ(scheduler.TakeBatch(0, kStartTime + 1s).value().items.size(), 12);
}

// Batches fail, hang for ever or finish at random. Only the command is reliable.
TEST(WorkSchedulerTest, EveryItemFinishesOnceThroughRandomFaults) {
  ForEachSeed(300, [](uint64_t seed) {
    std::mt19937_64 random(seed);
    const uint32_t worker_count = random() % 6;
    std::vector<WorkItem> items(1 + random() % 60);
    for (WorkItem& item : items) {
      item.cost = 1 + random() % (40 * kMiB);
      for (uint32_t worker = 0; worker < worker_count; ++worker) {
        if (random() % 3 == 0) item.holders.push_back(worker);
      }
    }
    WorkScheduler scheduler(items, std::vector<bool>(worker_count),
                            {.max_batch_cost = (4 + random() % 100) * kMiB,
                             .max_failure_count = static_cast<uint32_t>(1 + random() % 3)});
    std::vector<std::pair<uint32_t, WorkScheduler::Batch>> running;
    std::multiset<size_t> finished_items;
    for (TimePoint now = kStartTime; !scheduler.IsFinished(); now += 300ms) {
      ASSERT_LT(now, kStartTime + 10h);
      const uint32_t draw = random() % (worker_count + 1);
      const uint32_t worker = draw == worker_count ? kCommand : draw;
      if (auto batch = scheduler.TakeBatch(worker, now); batch) {
        if (worker == kCommand || random() % 20 != 0) running.emplace_back(worker, *batch);
      }
      if (running.empty() || random() % 2 == 0) continue;
      std::swap(running.back(), running[random() % running.size()]);
      const auto [owner, batch] = running.back();
      running.pop_back();
      if (owner != kCommand && random() % 8 == 0) {
        scheduler.FailBatch(batch.id, static_cast<Failure>(random() % 3));
        continue;
      }
      const std::vector<bool> is_first = scheduler.FinishBatch(batch.id, now);
      for (size_t position = 0; position < is_first.size(); ++position) {
        if (is_first[position]) finished_items.insert(batch.items[position]);
      }
    }
    for (size_t item = 0; item < items.size(); ++item) EXPECT_EQ(finished_items.count(item), 1);
  });
}

}  // namespace
}  // namespace rostrum
