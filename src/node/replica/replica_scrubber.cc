#include "node/replica/replica_scrubber.h"

#include <algorithm>

#include "base/for_each_index.h"
#include "store/disk_monitor.h"

namespace rostrum {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);

}  // namespace

ReplicaScrubber::ReplicaScrubber(EventLoop& loop, Store& store, ReplicaClaims& claims,
                                 ReplicaVerifier& verifier, ReplicaQuarantine& quarantine)
    : loop_(loop), store_(store), claims_(claims), verifier_(verifier), quarantine_(quarantine) {
  tasks_.Spawn(WatchDisk());
  tasks_.Spawn(RetryQuarantinedReplicas());
  tasks_.Spawn(ScrubReplicas());
}

Task<> ReplicaScrubber::VerifyFlush(TimePoint flush_start_time) {
  constexpr Duration kMinInterval = std::chrono::seconds(10);  // One shutdown flushes repeatedly.
  if (flush_start_time < next_flush_check_time_) co_return;
  const VerificationScope scope{.includes_data = false,
                                .min_header_check_time = flush_start_time,
                                .min_trusted_write_time = flush_start_time};
  std::vector<ObjectId> objects = co_await claims_.ListObjects(loop_);
  auto verification = VerifyCopies(std::move(objects), scope);
  co_await verification;
  next_flush_check_time_ = loop_.MakeDeadline(kMinInterval);
}

Task<> ReplicaScrubber::VerifyCopies(std::vector<ObjectId> objects, VerificationScope scope) {
  constexpr size_t kMaxConcurrency = 8;
  const IndexedOperation verify = [&](size_t index) { return VerifyCopy(objects[index], scope); };
  std::ignore = co_await RunForEachIndex(loop_, objects.size(), kMaxConcurrency, verify);
}

// Always succeeds, so that one failure does not end the pass.
Task<Status> ReplicaScrubber::VerifyCopy(ObjectId object, VerificationScope scope) {
  std::ignore = co_await verifier_.AssessCopy(object, scope);
  co_await Sleep(loop_, Duration::zero());  // Nothing above suspends for a copy in RAM.
  co_return Status();
}

uint64_t ReplicaScrubber::CountFaults() const {
  return store_.GetDiskMonitor().change_count() + quarantine_.error_count();
}

// What has damaged one file has probably damaged others.
Task<> ReplicaScrubber::WatchDisk() {
  // Puts continue to place replicas in the RAM of a node whose disk has failed.
  constexpr Duration kFailedDiskPassInterval = std::chrono::seconds(20);
  DiskMonitor& monitor = store_.GetDiskMonitor();
  TimePoint next_pass_time = kNoDeadline;
  while (true) {
    co_await monitor.WaitForChange(loop_.MakeDeadline(kPollInterval));
    if (!HasUncheckedFault() && !loop_.HasPassed(next_pass_time)) continue;
    const uint64_t fault_count = CountFaults();
    std::vector<ObjectId> objects = co_await claims_.ListObjects(loop_);
    auto verification = VerifyCopies(std::move(objects), MakeHeaderScope());
    co_await verification;
    checked_fault_count_ = fault_count;
    next_pass_time =
        monitor.failure().ok() ? kNoDeadline : loop_.MakeDeadline(kFailedDiskPassInterval);
  }
}

// The store also reads the data of a copy if that has failed before.
Task<> ReplicaScrubber::RetryQuarantinedReplicas() {
  while (true) {
    std::vector<ObjectId> objects = co_await quarantine_.AwaitDueObjects();
    auto verification = VerifyCopies(std::move(objects), MakeHeaderScope());
    co_await verification;
  }
}

Task<> ReplicaScrubber::ScrubReplicas() {
  // A terabyte takes 35 hours, at about 0.1% of a core and 1% of a disk.
  constexpr uint64_t kBytesPerSecond = 8 * kMiB;
  constexpr uint64_t kMinBytesPerCopy = 64 * kKiB;
  constexpr Duration kPassInterval = std::chrono::minutes(1);
  constexpr int kBusyDelayFactor = 31;  // While spill or readers use the disk.
  const auto get_disk_traffic_bytes = [this] {
    const NodeUsage usage = store_.GetUsage();
    return usage.disk_written_bytes + usage.disk_read_bytes;
  };
  while (true) {
    co_await Sleep(loop_, kPassInterval);
    const std::vector<ObjectId> objects = co_await claims_.ListObjects(loop_);
    const VerificationScope scope{.min_header_check_time = loop_.GetTime()};
    uint64_t verified_bytes = 0;
    for (const ObjectId object : objects) {
      const HeldReplica* replica = claims_.Find(object);
      if (replica == nullptr) continue;
      verified_bytes += std::max(replica->copy->GetDescriptor().size, kMinBytesPerCopy);
      std::ignore = co_await verifier_.AssessCopy(object, scope);
      const std::chrono::seconds delay(verified_bytes / kBytesPerSecond);
      verified_bytes %= kBytesPerSecond;
      const uint64_t disk_traffic_bytes = get_disk_traffic_bytes();
      co_await Sleep(loop_, delay);
      if (get_disk_traffic_bytes() != disk_traffic_bytes)
        co_await Sleep(loop_, kBusyDelayFactor * delay);
    }
  }
}

}  // namespace rostrum
