#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <list>
#include <memory>

#include "base/future.h"
#include "protocol/records.h"
#include "store/disk.h"
#include "store/loop_handle.h"
#include "store/write_pacer.h"

namespace rostrum {

// Each class has its own FIFO queue and limit on concurrent jobs, so none waits behind another.
enum class IoClass : uint8_t { kRead, kWrite, kMetadata, kReclaim };

struct DiskJob {
  IoClass io_class{};
  uint64_t byte_count = 0;
  // Runs on a disk thread. It must own what it uses, because it can outlast its caller (I7).
  std::function<Status(Disk&)> run;
  bool is_spill = false;                   // A write that nothing waits for.
  std::optional<ObjectId> spilled_object;  // Set if the write spills only this object.
};

// What spill needs at the moment.
struct SpillDemand {
  // A paced spill is never further behind its rate, so constant commits do not slow it.
  static constexpr Duration kMaxDeferral = std::chrono::milliseconds(25);

  double rate = 0;           // In bytes per second.
  TimePoint burst_end_time;  // Until then its writes would delay syncs of the consensus log.
};

// Schedules jobs on a Disk. While one job has been running for longer than the stall timeout, every
// job fails with kUnavailable, so that a hung disk sends readers and writers to other nodes. Each
// caller has a bounded number of jobs outstanding, which bounds the queues.
class DiskQueue {
 public:
  using Callback = std::function<void(Status)>;

  // The stall timeout exceeds this only while large jobs show that the disk is slow but works.
  static constexpr Duration kStallTimeout = std::chrono::seconds(10);

  DiskQueue(std::shared_ptr<LoopHandle> handle, std::unique_ptr<Disk> disk);

  void EnablePacing(std::function<SpillDemand()> get_demand) {
    get_demand_ = std::move(get_demand);
  }

  // For a flush. The pacer would take a disk with a high latency for a rate-limited one, and slow
  // it further with small writes.
  void set_is_pacing_suspended(bool is_suspended) { is_pacing_suspended_ = is_suspended; }

  // While the consensus log is in use, reads and writes together keep the device's queue short,
  // because each sync of the log waits for that queue. Thread-safe.
  void RecordLogWrite(TimePoint time) { log_write_time_.store(time, std::memory_order_relaxed); }

  // Larger spill writes are to be split.
  uint64_t GetSpillWriteSize() const {
    return IsPaced() ? pacer_.ChooseWriteSize(get_demand_().rate) : UINT64_MAX;
  }

  // `on_done` runs on the loop, never inside this call.
  void Submit(DiskJob job, Callback on_done);
  // Submits `job` at once, and not when the task starts.
  Task<Status> Run(DiskJob job);
  // Fails the waiting jobs whose `spilled_object` is `object` with kCancelled.
  void CancelSpill(ObjectId object);

  // Runs `task`, which waits for jobs of `io_class` on behalf of a caller that can use another
  // node. Cancels it and fails with kUnavailable once the disk seems hung, well before
  // kStallTimeout.
  template <typename T>
  Task<T> RunUnlessHung(Task<T> task, IoClass io_class, uint64_t object_size) {
    const TimePoint start_time = loop_.GetTime();
    const Future<T> result(loop_);
    TaskGroup group;
    const auto get_deadline = [&] { return GetFailoverTime(io_class, start_time, object_size); };
    if (!loop_.HasPassed(get_deadline())) group.Spawn(ResolveFuture(std::move(task), result));
    while (!result.IsReady()) {
      const TimePoint deadline = get_deadline();
      if (loop_.HasPassed(deadline))
        co_return Status(ErrorCode::kUnavailable, "a disk operation has not finished in time");
      co_await result.Wait(deadline);
    }
    co_return std::move(result.GetValue());
  }

  // Returns once any job has been running for the timeout of RunUnlessHung.
  Task<> AwaitHungJob(uint64_t object_size);

 private:
  struct Request {
    DiskJob job;
    Callback on_done;  // Null once the request has failed because of a stall.
    TimePoint submit_time;
    TimePoint start_time;
  };

  struct Lane {
    size_t max_running_count = 0;
    uint64_t max_running_bytes = 0;
    uint64_t running_bytes = 0;
    std::list<Request> waiting;
    std::list<Request> running;
    TimePoint last_finish_time;
  };

  bool IsPaced() const { return get_demand_ && !is_pacing_suspended_; }
  Duration GetFailoverTimeout(uint64_t object_size) const;
  TimePoint GetFailoverTime(IoClass io_class, TimePoint start_time, uint64_t object_size) const;
  void RecordLatency(Duration latency);
  uint64_t GetMaxRunningBytes(const Lane& lane) const;
  void StartJobs(Lane& lane);
  bool AdmitWrite(const Lane& lane);
  void RefreshWriteLimit();
  Task<> ResumeWrites(Duration delay);
  void FinishJob(Lane& lane, std::list<Request>::iterator request, const Status& status);
  Task<> DetectStalls();
  // Returns kNoDeadline if no job is running.
  TimePoint GetOldestStartTime() const;
  void AdaptStallTimeout(uint64_t byte_count, Duration run_time);
  void FailWithStall(Callback on_done);

  std::shared_ptr<LoopHandle> handle_;
  EventLoop& loop_;
  std::array<Lane, 4> lanes_;  // Indexed by IoClass.
  size_t stalled_job_count_ = 0;
  Duration stall_timeout_ = kStallTimeout;
  TimePoint stall_timeout_expiry_time_;
  Duration max_latency_{};  // Of the recent jobs.
  TimePoint max_latency_expiry_time_;
  std::atomic<TimePoint> log_write_time_ = TimePoint::min();
  Duration device_latency_{};  // Of the last read or write, without its wait in this queue.
  WritePacer pacer_;
  bool is_pacing_suspended_ = false;
  TimePoint next_limit_refresh_time_;
  std::function<SpillDemand()> get_demand_;
  // A token bucket. A write may start while it is not negative, or during a burst of commits,
  // nearly full.
  double write_credit_bytes_ = 0;
  TimePoint credit_time_;
  bool has_write_timer_ = false;
  std::unique_ptr<Disk> disk_;
  TaskGroup write_timers_;
  TaskGroup watchdog_;
};

}  // namespace rostrum
