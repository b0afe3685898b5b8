#include "store/disk_queue.h"

#include "base/errors.h"
#include "base/future.h"
#include "base/units.h"

namespace rostrum {

DiskQueue::DiskQueue(std::shared_ptr<LoopHandle> handle, std::unique_ptr<Disk> disk)
    : handle_(std::move(handle)),
      loop_(handle_->loop()),
      lanes_{{{.max_running_count = 8, .max_running_bytes = 4 * kMiB},
              // A sync of the consensus log waits for the writes that the device has accepted.
              {.max_running_count = 4, .max_running_bytes = 2 * kMiB},
              {.max_running_count = 4, .max_running_bytes = kGiB},
              {.max_running_count = 2, .max_running_bytes = kGiB}}},
      pacer_(loop_),
      disk_(std::move(disk)) {}

void DiskQueue::Submit(DiskJob job, Callback on_done) {
  if (stalled_job_count_ > 0) return FailWithStall(std::move(on_done));
  Lane& lane = lanes_[ToInteger(job.io_class)];
  lane.waiting.push_back({std::move(job), std::move(on_done), loop_.GetTime()});
  StartJobs(lane);
}

Task<Status> DiskQueue::Run(DiskJob job) {
  const Future<Status> result(loop_);
  Submit(std::move(job), [result](Status status) { result.SetValue(std::move(status)); });
  return AwaitValue(result);
}

void DiskQueue::CancelSpill(ObjectId object) {
  lanes_[ToInteger(IoClass::kWrite)].waiting.remove_if([&](Request& request) {
    if (request.job.spilled_object != object) return false;
    handle_->Post([on_done = std::move(request.on_done)] {
      on_done({ErrorCode::kCancelled, "the spill was cancelled"});
    });
    return true;
  });
}

// Two chunks in flight keep a device busy, and more only help one that is fast enough to have no
// queue. See journal/spill-pacing.md.
uint64_t DiskQueue::GetMaxRunningBytes(const Lane& lane) const {
  constexpr uint64_t kSharedBytes = 2 * kMaxChunkBytes;
  constexpr Duration kMaxDeviceLatency = std::chrono::milliseconds(2);
  constexpr Duration kLogIdleTime = std::chrono::seconds(1);
  const Lane& reads = lanes_[ToInteger(IoClass::kRead)];
  const Lane& writes = lanes_[ToInteger(IoClass::kWrite)];
  if ((&lane != &reads && &lane != &writes) || !IsPaced() || device_latency_ <= kMaxDeviceLatency ||
      loop_.HasPassed(log_write_time_.load(std::memory_order_relaxed) + kLogIdleTime)) {
    return lane.max_running_bytes;
  }
  const Lane& other = &lane == &reads ? writes : reads;
  return kSharedBytes - std::min(other.running_bytes, kSharedBytes / 2);
}

void DiskQueue::StartJobs(Lane& lane) {
  while (!lane.waiting.empty() && lane.running.size() < lane.max_running_count &&
         lane.running_bytes < GetMaxRunningBytes(lane)) {
    const auto request = lane.waiting.begin();
    if (request->job.io_class == IoClass::kWrite && !AdmitWrite(lane)) return;
    lane.running.splice(lane.running.end(), lane.waiting, request);
    lane.running_bytes += request->job.byte_count;
    request->start_time = loop_.GetTime();
    disk_->RunInBackground([this, &lane, request, &disk = *disk_, handle = handle_,
                            run = std::move(request->job.run)]() mutable {
      Status status = run(disk);
      run = nullptr;  // Releases the job's pins before the loop acts on its completion.
      handle->Post(
          [this, &lane, request, status = std::move(status)] { FinishJob(lane, request, status); });
    });
    if (watchdog_.GetTaskCount() == 0) watchdog_.Spawn(DetectStalls());
  }
}

bool DiskQueue::AdmitWrite(const Lane& lane) {
  // Credit for a deferral and a late timer, which is well below the period of a rate limiter.
  constexpr Duration kMaxCreditTime = SpillDemand::kMaxDeferral + std::chrono::milliseconds(5);
  constexpr double kMaxDelaySeconds = 0.02;  // The rate can rise meanwhile.
  if (!IsPaced()) return true;
  RefreshWriteLimit();
  const bool has_only_spills = std::ranges::all_of(
      lane.waiting, [](const Request& request) { return request.job.is_spill; });
  const SpillDemand demand = has_only_spills ? get_demand_() : SpillDemand{.rate = kUnlimitedRate};
  const double rate = pacer_.ChooseRate(demand.rate);
  const TimePoint now = loop_.GetTime();
  const double elapsed_seconds = ToSeconds(now - std::exchange(credit_time_, now));
  double required_credit_bytes = 0;
  if (rate == kUnlimitedRate) {
    write_credit_bytes_ = 0;
  } else {
    write_credit_bytes_ =
        std::min(write_credit_bytes_ + rate * elapsed_seconds, rate * ToSeconds(kMaxCreditTime));
    if (now < demand.burst_end_time)
      required_credit_bytes = rate * ToSeconds(SpillDemand::kMaxDeferral);
  }
  if (write_credit_bytes_ >= required_credit_bytes) {
    write_credit_bytes_ -= static_cast<double>(lane.waiting.front().job.byte_count);
    return true;
  }
  if (!std::exchange(has_write_timer_, true)) {
    const double debt_seconds = -write_credit_bytes_ / rate;
    const double wait_seconds =
        std::clamp(ToSeconds(GetRemainingTime(now, demand.burst_end_time)), debt_seconds,
                   debt_seconds + required_credit_bytes / rate);
    const std::chrono::duration<double> delay(std::min(wait_seconds, kMaxDelaySeconds));
    write_timers_.Spawn(ResumeWrites(std::chrono::ceil<Duration>(delay)));
  }
  return false;
}

void DiskQueue::RefreshWriteLimit() {
  if (!loop_.HasPassed(next_limit_refresh_time_)) return;
  next_limit_refresh_time_ = kNoDeadline;
  const auto limit = std::make_shared<std::optional<WriteLimit>>();
  const auto read_limit = [limit](Disk& disk) {
    *limit = disk.ReadWriteLimit();
    return Status();
  };
  Submit({.io_class = IoClass::kMetadata, .run = read_limit}, [this, limit](const Status& status) {
    next_limit_refresh_time_ = loop_.MakeDeadline(std::chrono::milliseconds(500));
    if (status.ok()) pacer_.RecordDeclaredLimit(*limit);
  });
}

Task<> DiskQueue::ResumeWrites(Duration delay) {
  co_await Sleep(loop_, delay);
  has_write_timer_ = false;
  StartJobs(lanes_[ToInteger(IoClass::kWrite)]);
}

void DiskQueue::FinishJob(Lane& lane, std::list<Request>::iterator request, const Status& status) {
  const Callback on_done = std::move(request->on_done);
  lane.running_bytes -= request->job.byte_count;
  lane.last_finish_time = loop_.GetTime();
  if (on_done) RecordLatency(lane.last_finish_time - request->submit_time);
  if (request->job.byte_count > 0) device_latency_ = lane.last_finish_time - request->start_time;
  AdaptStallTimeout(request->job.byte_count, lane.last_finish_time - request->start_time);
  if (request->job.io_class == IoClass::kWrite) {
    pacer_.RecordWrite(request->job.byte_count, request->start_time);
  }
  lane.running.erase(request);
  StartJobs(lane);
  if (on_done) {
    on_done(status);
  } else {
    --stalled_job_count_;
  }
}

void DiskQueue::RecordLatency(Duration latency) {
  if (latency < max_latency_ && !loop_.HasPassed(max_latency_expiry_time_)) return;
  max_latency_ = latency;
  max_latency_expiry_time_ = loop_.MakeDeadline(std::chrono::minutes(1));
}

Duration DiskQueue::GetFailoverTimeout(uint64_t object_size) const {
  constexpr Duration kMinTimeout = std::chrono::seconds(1);
  constexpr uint64_t kRestartBytesPerSecond = 100 * kMiB;  // A failover may repeat the transfer.
  // The timeout follows the latency, so a retry succeeds on a disk that is only slow.
  return std::max(kMinTimeout, 4 * max_latency_) +
         std::chrono::seconds(object_size / kRestartBytesPerSecond);
}

TimePoint DiskQueue::GetFailoverTime(IoClass io_class, TimePoint start_time,
                                     uint64_t object_size) const {
  const Duration timeout = GetFailoverTimeout(object_size);
  // Without a running job, the caller waits for something else, such as a buffer.
  if (GetOldestStartTime() == kNoDeadline) return loop_.MakeDeadline(timeout);
  const Lane& lane = lanes_[ToInteger(io_class)];
  if (!lane.running.empty()) start_time = std::min(start_time, lane.running.front().start_time);
  return std::max({start_time, lane.last_finish_time, GetOldestStartTime()}) + timeout;
}

Task<> DiskQueue::AwaitHungJob(uint64_t object_size) {
  while (true) {
    const TimePoint oldest_start_time = std::min(GetOldestStartTime(), loop_.GetTime());
    const TimePoint deadline = oldest_start_time + GetFailoverTimeout(object_size);
    if (loop_.HasPassed(deadline)) co_return;
    co_await Sleep(loop_, loop_.GetTimeUntil(deadline));
  }
}

Task<> DiskQueue::DetectStalls() {
  while (true) {
    if (GetOldestStartTime() == kNoDeadline) co_return;
    const TimePoint stall_time = GetOldestStartTime() + stall_timeout_;
    if (loop_.HasPassed(stall_time)) break;
    // The timeout may fall meanwhile.
    co_await Sleep(loop_, std::min(loop_.GetTimeUntil(stall_time), kStallTimeout));
  }
  for (Lane& lane : lanes_) {
    stalled_job_count_ += lane.running.size();
    for (Request& request : lane.running) FailWithStall(std::exchange(request.on_done, nullptr));
    for (Request& request : lane.waiting) FailWithStall(std::move(request.on_done));
    lane.waiting.clear();
  }
}

TimePoint DiskQueue::GetOldestStartTime() const {
  TimePoint start_time = kNoDeadline;
  for (const Lane& lane : lanes_) {
    if (!lane.running.empty()) start_time = std::min(start_time, lane.running.front().start_time);
  }
  return start_time;
}

// With a fixed timeout, a disk that needs longer for the jobs in flight would fail each repetition
// of them too. A small job says nothing about the rate: if it is late, the disk has hung.
void DiskQueue::AdaptStallTimeout(uint64_t byte_count, Duration run_time) {
  constexpr uint64_t kMinSampleBytes = 64 * kKiB;
  constexpr Duration kMaxStallTimeout = std::chrono::minutes(2);
  const Duration timeout = std::clamp(3 * run_time, kStallTimeout, kMaxStallTimeout);
  if (byte_count >= kMinSampleBytes && timeout > kStallTimeout) {
    stall_timeout_ = std::max(stall_timeout_, timeout);
    stall_timeout_expiry_time_ =
        std::max(stall_timeout_expiry_time_, loop_.MakeDeadline(timeout / 2));
  } else if (loop_.HasPassed(stall_timeout_expiry_time_)) {
    stall_timeout_ = kStallTimeout;
  }
}

void DiskQueue::FailWithStall(Callback on_done) {
  handle_->Post([on_done = std::move(on_done), timeout = stall_timeout_] {
    on_done(MakeError(ErrorCode::kUnavailable, "a disk operation has not finished after {}",
                      FormatDuration(timeout)));
  });
}

}  // namespace rostrum
