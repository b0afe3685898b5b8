#include "store/spiller.h"

#include "base/errors.h"
#include "base/scope_exit.h"
#include "store/arena.h"

namespace rostrum {
namespace {

// Longer than the usual time between two bursts.
constexpr Duration kEarlySpillTime = std::chrono::seconds(10);
// Two large objects can exceed Watermark::kOverflow at once, although the disk keeps up.
constexpr Duration kMaxOverflowWriteTime = std::chrono::seconds(2);
constexpr Duration kOverflowPollInterval = std::chrono::milliseconds(10);

bool IsPackable(const StoredCopy& copy) { return PackBatch::IsPackable(copy.GetDescriptor()); }

}  // namespace

Spiller::Spiller(EventLoop& loop, CopyTable& table, DiskSpace& space, DiskTier& disk,
                 uint64_t ram_bytes, std::function<void()> on_written)
    : loop_(loop),
      table_(table),
      space_(space),
      disk_(disk),
      ram_bytes_(ram_bytes),
      on_written_(std::move(on_written)) {}

uint64_t Spiller::GetExcessBytes(Watermark watermark, uint64_t added_bytes) const {
  const uint64_t unwritten_bytes = table_.GetResidentBytes(Residency::kFilling) +
                                   table_.GetResidentBytes(Residency::kDirty) +
                                   table_.GetResidentBytes(Residency::kWriting);
  return SubtractSaturating(unwritten_bytes + added_bytes, ram_bytes_ * ToInteger(watermark) / 100);
}

void Spiller::StartEarlySpill() {
  early_spill_end_time_ = loop_.MakeDeadline(kEarlySpillTime);
  StartSpills();
}

uint64_t Spiller::GetSpillDemandBytes() const {
  const bool is_early = !loop_.HasPassed(early_spill_end_time_);
  return GetExcessBytes(is_early ? Watermark::kEarlySpill : Watermark::kSpill);
}

Task<> Spiller::AwaitOverflow() {
  while (GetExcessBytes(Watermark::kOverflow) == 0) {
    co_await overflowed_.Wait();
    // A move would take the link and the log from those puts.
    const TimePoint deadline = loop_.MakeDeadline(SpillDemand::kMaxDeferral);
    while (!loop_.HasPassed(std::min(deadline, burst_end_time_.load()))) {
      co_await Sleep(loop_, loop_.GetTimeUntil(std::min(deadline, burst_end_time_.load())));
    }
    const TimePoint write_deadline = loop_.MakeDeadline(kMaxOverflowWriteTime);
    while (IsOverflowBeingWritten() && !loop_.HasPassed(write_deadline))
      co_await Sleep(loop_, kOverflowPollInterval);
  }
}

bool Spiller::IsOverflowBeingWritten() const {
  const uint64_t excess_bytes = GetExcessBytes(Watermark::kOverflow);
  return excess_bytes > 0 && excess_bytes <= table_.GetResidentBytes(Residency::kWriting) &&
         GetExcessBytes(Watermark::kUrgentOverflow) == 0;
}

void Spiller::RecordCommitActivity(TimePoint time) {
  // Longer than the gap between a commit and the put with which its consumer responds.
  constexpr Duration kMaxGapTime = std::chrono::milliseconds(8);
  burst_end_time_.store(time + kMaxGapTime, std::memory_order_relaxed);
}

SpillDemand Spiller::GetDemand() const {
  constexpr uint64_t kMinRate = 4 * kMiB;
  if (waiter_count_ > 0) return {.rate = kUnlimitedRate};
  if (GetExcessBytes(Watermark::kFullRate) > 0 || !loop_.HasPassed(overflow_end_time_)) {
    return {kUnlimitedRate, burst_end_time_};
  }
  return {static_cast<double>(std::max(GetSpillDemandBytes(), kMinRate)), burst_end_time_};
}

void Spiller::StartSpills() {
  // Enough to keep the disk busy while files are created. More would only delay the first to
  // finish, and commit to victims earlier than necessary.
  constexpr size_t kMinWriteCount = 2;
  constexpr size_t kMaxWriteCount = 8;
  constexpr uint64_t kTargetWritingBytes = 6 * kMiB;
  if (GetExcessBytes(Watermark::kOverflow) > 0) {
    overflow_end_time_ = loop_.MakeDeadline(std::chrono::seconds(1));
    overflowed_.NotifyAll();
  }
  while (GetSpillDemandBytes() > table_.GetResidentBytes(Residency::kWriting) &&
         write_count_ < kMaxWriteCount &&
         (write_count_ < kMinWriteCount ||
          table_.GetResidentBytes(Residency::kWriting) < kTargetWritingBytes)) {
    space_.RefreshFreeSpace();
    const std::vector<StoredCopy*> victims = SampleVictims();
    if (victims.empty()) return;
    if (IsPackable(*victims.front())) {
      StartPackWrite(victims);
    } else {
      StartFileWrite(victims.front()->shared_from_this());
    }
  }
}

void Spiller::RecordDisplacement() {
  // The unspilled copies stay in the eighth of the arena that admission leaves to readers.
  min_pack_space_bytes_ = std::min(64 * kKiB, ram_bytes_ / 10);
}

uint64_t Spiller::GetSpillableBytes(bool is_pack) const {
  if (!is_pack) return SubtractSaturating(space_.GetAvailableBytes(), reserved_disk_bytes_);
  const uint64_t byte_count =
      SubtractSaturating(space_.GetAvailablePackBytes(), reserved_disk_bytes_);
  return byte_count < min_pack_space_bytes_ ? 0 : byte_count;
}

std::vector<StoredCopy*> Spiller::SampleVictims() {
  // A flush chooses which replicas get the remaining space.
  if (!space_.is_capacity_enforced()) return {};
  if (space_.GetAvailablePackBytes() < reserved_disk_bytes_ + kSectorBytes) return {};
  return table_.SampleVictims({Residency::kDirty}, [this](const StoredCopy& copy) {
    // Spill does not sync, so it must not replace the suspect block of a durable copy.
    if (copy.is_durable) return false;
    return BlockLayout(copy.GetDescriptor()).GetLength() <= GetSpillableBytes(IsPackable(copy));
  });
}

// Takes victims until the batch is full or a large copy is the better victim.
void Spiller::StartPackWrite(std::vector<StoredCopy*> victims) {
  PackBatch batch(GetSpillableBytes(/*is_pack=*/true));
  const auto add_victim = [&](StoredCopy* copy) {
    if (!IsPackable(*copy) || !batch.Add(copy->shared_from_this())) return false;
    table_.BeginDiskOperation(*copy);
    return true;
  };
  while (!victims.empty() && std::ranges::all_of(victims, add_victim)) victims = SampleVictims();
  CopyList copies = batch.copies();
  tasks_.Spawn(RunWrite(std::move(copies), disk_.WriteBatch(std::move(batch))));
}

void Spiller::StartFileWrite(const std::shared_ptr<StoredCopy>& copy) {
  table_.BeginDiskOperation(*copy);
  tasks_.Spawn(RunWrite({copy}, disk_.WriteCopy(copy)));
}

Task<> Spiller::RunWrite(CopyList copies, Task<Status> write) {
  ++write_count_;
  const Status status = co_await write;
  // A write that finds no space fails without suspending, while its caller is still starting it.
  if (!status.ok()) co_await Sleep(loop_, Duration::zero());
  --write_count_;
  for (const std::shared_ptr<StoredCopy>& copy : copies) table_.FinishDiskOperation(*copy, status);
  on_written_();
}

bool Spiller::IsWritten(const StoredCopy& copy) const {
  const DiskLocation location = copy.GetDiskLocation();
  return location.block && location.block->write_number != 0 && !location.is_suspect &&
         !space_.HasFailedSync(*location.block);
}

Task<Status> Spiller::WriteCopy(std::shared_ptr<StoredCopy> copy) {
  ++waiter_count_;
  const ScopeExit remove_waiter([this] { --waiter_count_; });
  while (!IsWritten(*copy)) {
    if (!copy->disk_operation) RequestWrite(copy);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitValue(copy->disk_operation.value()));
  }
  co_return Status();
}

Task<Status> Spiller::WriteCopyInOrder(std::shared_ptr<StoredCopy> copy) {
  constexpr size_t kMinWriteCount = 2;
  constexpr uint64_t kTargetWritingBytes = 16 * kMiB;
  // Batches of small copies are written one at a time.
  if (IsPackable(*copy) || IsWritten(*copy)) co_return co_await WriteCopy(copy);
  while (ordered_write_count_ >= kMinWriteCount && ordered_write_bytes_ >= kTargetWritingBytes)
    co_await ordered_write_finished_.Wait();
  const uint64_t size = copy->GetDescriptor().size;
  ++ordered_write_count_;
  ordered_write_bytes_ += size;
  const ScopeExit finish_write([this, size] {
    --ordered_write_count_;
    ordered_write_bytes_ -= size;
    ordered_write_finished_.NotifyAll();
  });
  co_return co_await WriteCopy(copy);
}

void Spiller::RequestWrite(const std::shared_ptr<StoredCopy>& copy) {
  if (!IsPackable(*copy) || !copy->IsInMemory()) return StartFileWrite(copy);
  table_.BeginDiskOperation(*copy);
  requested_copies_.push_back(copy);
  requested_bytes_ += Arena::GetFootprint(copy->GetDescriptor());
  if (requested_writes_.GetTaskCount() == 0) requested_writes_.Spawn(WriteRequestedCopies());
}

Task<> Spiller::WriteRequestedCopies() {
  while (!requested_copies_.empty()) {
    PackBatch batch(kMaxPackFileBytes);
    while (!requested_copies_.empty() && batch.Add(requested_copies_.front())) {
      requested_bytes_ -= Arena::GetFootprint(requested_copies_.front()->GetDescriptor());
      requested_copies_.pop_front();
    }
    CopyList copies = batch.copies();
    auto write = RunWrite(std::move(copies), disk_.WriteBatch(std::move(batch)));
    co_await write;
  }
}

}  // namespace rostrum
