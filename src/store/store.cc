#include "store/store.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/scope_exit.h"
#include "base/units.h"
#include "store/admission.h"
#include "store/arena_compactor.h"
#include "store/block_displacement.h"
#include "store/block_merger.h"
#include "store/capacity_manager.h"
#include "store/copy_verification.h"
#include "store/disk_monitor.h"
#include "store/file_disk.h"
#include "store/log_reserve.h"
#include "store/pack_compactor.h"
#include "store/reader_pins.h"
#include "store/recovery.h"

namespace rostrum {
namespace {

// Pins are released on other threads without a notification, so a waiter also polls.
constexpr Duration kAdmissionPollInterval = std::chrono::milliseconds(10);

std::shared_ptr<StoredCopy> AsStoredCopy(std::shared_ptr<Copy> copy) {
  return std::static_pointer_cast<StoredCopy>(std::move(copy));
}

ArenaAllocatorFactory ChooseAllocator(const StoreOptions& options) {
  if (options.use_partitioned_arena) return CreatePartitionedAllocator;
  return options.use_frame_allocator ? CreateFrameAllocator : CreateBestFitAllocator;
}

class TieredStore final : public Store {
 public:
  TieredStore(EventLoop& loop, const StoreOptions& options, std::shared_ptr<Arena> arena,
              std::unique_ptr<Disk> disk, const ReserveUsages& reserve_usages)
      : loop_(loop),
        may_overflow_(!options.use_local_spill_only),
        filesystem_id_(options.is_shared ? kSharedFilesystemId : disk->ReadFilesystemId()),
        log_reserve_(options.log_reserve),
        handle_(std::make_shared<LoopHandle>(loop)),
        arena_(std::move(arena)),
        queue_(handle_, std::move(disk)),
        space_(handle_, queue_, options.disk_bytes, [this] { OnCapacityChanged(); }),
        table_(loop, options.use_lru_eviction ? EstimateByRecency : EstimateByNextUse),
        disk_(handle_, queue_, space_),
        spiller_(loop, table_, space_, disk_, arena_->GetCapacity(),
                 [this] { OnCapacityChanged(); }),
        reserve_(loop, queue_, reserve_usages),
        admission_(loop, *arena_, table_, space_, spiller_, reserve_, options.max_copy_count),
        capacity_(loop, *arena_, table_, space_, disk_, spiller_, admission_),
        capacity_changed_(loop),
        recovery_(loop, table_, disk_, options.max_copy_count) {
    disk_.SetUnsupportedFormatHandler(options.on_unsupported_format);
    space_.set_is_shared(options.is_shared);
    // Pacing protects the syncs of logs on the same disk.
    if (!options.use_unpaced_spill && !options.is_shared)
      queue_.EnablePacing([this] { return spiller_.GetDemand(); });
  }

  // With the handle closed, releasing a block does not remove its file.
  ~TieredStore() override { handle_->Close(); }

  void StartRecovery(std::vector<SpillFileInfo> files, const FreeSpace& free_space) {
    if (files.empty()) admission_.RecordEmptyStart();
    space_.AddExistingFiles(files, free_space);
    recovery_.StartScan(std::move(files));
  }

  Task<Result<std::shared_ptr<Copy>>> CreateCopy(ObjectDescriptor object, CopyOptions options,
                                                 TimePoint deadline) override {
    const auto copy = co_await AddCopy(std::move(object), options, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(copy);
    WatchCompletion(*copy);
    co_return std::shared_ptr<Copy>(*copy);
  }

  Task<Result<std::shared_ptr<Copy>>> CreateInlineCopy(ObjectDescriptor object, Bytes data,
                                                       CopyOptions options,
                                                       TimePoint deadline) override {
    if (!object.IsInline() || data.size() != object.size) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "{} bytes of inline data for an object of size {}", data.size(),
                          object.size);
    }
    const auto added_copy = co_await AddCopy(std::move(object), options, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(added_copy);
    const std::shared_ptr<StoredCopy>& copy = *added_copy;
    if (const std::shared_ptr<ArenaBuffer> memory = copy->PinMemory()) {
      std::copy(data.begin(), data.end(), memory->GetChunk(0).begin());
    } else {
      bool is_written = false;
      const ScopeExit remove_unwritten_copy([&] {
        if (!is_written && copy->is_in_store) RemoveCopy(copy->GetDescriptor().id);
      });
      ROSTRUM_CO_RETURN_IF_ERROR(co_await disk_.WriteInlineData(*copy, data));
      if (!copy->is_in_store) co_return Status(ErrorCode::kNotFound, "the copy was removed");
      is_written = true;
    }
    if (!data.empty()) copy->MarkChunkReady(0, ComputeChecksum(data));
    OnCopyCompleted(copy);
    co_return std::shared_ptr<Copy>(copy);
  }

  Status AdmitReplica(const ObjectDescriptor& object, const CopyOptions& options) override {
    return admission_.AdmitReplica(object, options);
  }

  bool HasCapacityFor(const ObjectDescriptor& object, const CopyOptions& options) const override {
    return admission_.FindExceededLimit(object, options).empty();
  }

  CapacityUsage GetCapacityUsage() const override { return admission_.GetCapacityUsage(); }

  void SetUsableShares(const UsableShares& shares) override {
    admission_.SetUsableShares(shares);
    if (log_reserve_) log_reserve_->set_filesystem_share(shares.filesystem);
  }

  void ExpectSpaceDemand() override { admission_.ExpectSpaceDemand(); }

  bool SetSpaceDemand(SpaceDemand demand) override {
    return admission_.SetSpaceDemand(std::move(demand));
  }

  void ClearSpaceDemand() override { admission_.ClearSpaceDemand(); }

  void SetMissingReplicaCount(ObjectId object, uint32_t count) override {
    const std::shared_ptr<StoredCopy> copy = table_.Find(object);
    if (copy && !copy->is_cache) table_.SetMissingReplicaCount(*copy, count);
  }

  bool LacksReplicas(const Copy& copy) const override {
    return static_cast<const StoredCopy&>(copy).missing_replica_count > 0;
  }

  void SetReservedDiskBytes(uint64_t byte_count) override {
    spiller_.set_reserved_disk_bytes(byte_count);
    space_.SetReusableBytes(byte_count);
    OnCapacityChanged();
  }

  void SetDurableStreams(StreamSet streams) override {
    table_.SetDurableStreams(std::move(streams));
  }

  void SetRetainedCounts(RetainedCounts counts) override {
    admission_.set_retained_counts(std::move(counts));
  }

  std::shared_ptr<Copy> FindCopy(ObjectId object) const override { return table_.Find(object); }

  void RecordDrop(Copy& copy, bool has_retired) override {
    admission_.RecordDrop(static_cast<StoredCopy&>(copy), has_retired);
  }

  void RemoveCopy(ObjectId object) override {
    if (const auto copy = table_.Find(object)) {
      admission_.RecordRemoval(*copy);
      compactor_.RecordRemoval(*copy);
    }
    table_.Remove(object);
    // Paced writes would pin the whole copy for seconds, while its removal lowers their rate.
    queue_.CancelSpill(object);
    arena_compactor_.RequestCheck();
    capacity_changed_.NotifyAll();
  }

  void ReinsertCopy(std::shared_ptr<Copy> copy) override {
    table_.Insert(AsStoredCopy(std::move(copy)));
  }

  Task<Result<Bytes>> ReadInlineCopy(std::shared_ptr<Copy> base_copy,
                                     ReadClass read_class) override {
    const std::shared_ptr<StoredCopy> copy = AsStoredCopy(std::move(base_copy));
    table_.RecordRead(*copy);
    if (const auto memory = copy->PinMemory()) co_return CopyBytes(memory->GetChunk(0));
    auto read = queue_.RunUnlessHung(ReadSpilledInlineCopy(copy, read_class), IoClass::kRead,
                                     copy->GetDescriptor().size);
    co_return co_await read;
  }

  bool HasQueuedInlineReads(ReadClass read_class) const override {
    return disk_.HasQueuedInlineReads(read_class);
  }

  Task<Result<std::shared_ptr<ArenaBuffer>>> LoadCopy(std::shared_ptr<Copy> base_copy,
                                                      CopyPurpose purpose,
                                                      TimePoint deadline) override {
    const std::shared_ptr<StoredCopy> copy = AsStoredCopy(std::move(base_copy));
    const ObjectDescriptor& object = copy->GetDescriptor();
    if (purpose == CopyPurpose::kPrefetch) {
      table_.RecordPrefetch(*copy);
    } else {
      table_.RecordRead(*copy);
    }
    const auto memory = co_await LoadIntoMemory(copy, purpose, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(memory);
    if (purpose == CopyPurpose::kRead &&
        !reader_pins_.AdmitPin(copy, admission_.GetPinnableBytes(object.size))) {
      co_return Status(ErrorCode::kBackpressure, "readers would pin the RAM that puts need");
    }
    co_return copy->PinMemory();
  }

  Status RetainCopy(Copy& base_copy, CopyPurpose purpose) override {
    auto& copy = static_cast<StoredCopy&>(base_copy);
    if (!copy.is_in_store) return {ErrorCode::kNotFound, "the copy was removed"};
    if (!copy.is_cache) return {};
    ROSTRUM_RETURN_IF_ERROR(admission_.AdmitReplica(copy.GetDescriptor(), purpose));
    if (IsPutPurpose(purpose)) admission_.RecordPut(copy);
    table_.PromoteToReplica(copy);
    spiller_.StartSpills();
    return {};
  }

  void DemoteCopy(Copy& base_copy) override {
    auto& copy = static_cast<StoredCopy&>(base_copy);
    admission_.RecordRemoval(copy);
    table_.DemoteToCache(copy);
  }

  void MarkUnconsumed(Copy& copy) override {
    table_.AppendToBacklog(static_cast<StoredCopy&>(copy));
  }

  void MarkRead(Copy& copy) override { table_.RecordRead(static_cast<StoredCopy&>(copy)); }

  Task<Status> SyncCopy(std::shared_ptr<Copy> base_copy) override {
    const std::shared_ptr<StoredCopy> copy = AsStoredCopy(std::move(base_copy));
    copy->requires_durability = true;
    return WriteAndSyncCopy(copy, &Spiller::WriteCopy);
  }

  Task<> AwaitHungDisk(const ObjectDescriptor& object) override {
    return queue_.AwaitHungJob(object.size);
  }

  Task<Status> FlushCopy(std::shared_ptr<Copy> copy) override {
    auto sync = WriteAndSyncCopy(AsStoredCopy(std::move(copy)), &Spiller::WriteCopyInOrder);
    const Status status = co_await sync;
    // Allocations also fail while writes are suspended.
    const bool is_suspended =
        status.code() == ErrorCode::kBackpressure && !space_.write_error().ok();
    co_return is_suspended ? space_.write_error() : status;
  }

  void ReleaseFlushedCopy(Copy& base_copy) override {
    auto& copy = static_cast<StoredCopy&>(base_copy);
    if (!copy.requires_durability) copy.is_sync_requested = copy.is_durable = false;
  }

  Task<Result<uint64_t>> MoveToMemory(std::shared_ptr<Copy> copy, CopyFilter is_movable) override {
    auto move = MoveBlockToMemory(load_copy_, table_,
                                  AsStoredCopy(std::move(copy))->GetDiskLocation().block,
                                  std::move(is_movable));
    const Result<uint64_t> byte_count = co_await move;
    if (byte_count.ok() && *byte_count > 0) spiller_.RecordDisplacement();
    co_return byte_count;
  }

  Task<> MergeBlocks(std::vector<ObjectId> objects, DiskSpaceProvider provide_disk_space) override {
    return merger_.MergeBlocks(std::move(objects), std::move(provide_disk_space));
  }

  Task<Status> VerifyCopy(std::shared_ptr<Copy> copy, VerificationScope scope) override {
    return verifier_.VerifyCopy(AsStoredCopy(std::move(copy)), scope);
  }

  bool DependsOnFailingDisk(const Copy& copy) const override {
    return verifier_.DependsOnFailingDisk(static_cast<const StoredCopy&>(copy));
  }

  TimePoint GetArrivalTime(const Copy& copy) const override {
    return static_cast<const StoredCopy&>(copy).arrival_time;
  }

  DiskMonitor& GetDiskMonitor() override { return monitor_; }

  bool IsOnDisk(const Copy& copy) const override {
    return spiller_.IsWritten(static_cast<const StoredCopy&>(copy));
  }

  bool IsSynced(const Copy& copy) const override {
    return IsOnDisk(copy) && static_cast<const StoredCopy&>(copy).is_durable;
  }

  Task<FlushSpace> MeasureFlushSpace() override {
    co_await space_.MeasureFreeSpace();
    co_return admission_.GetFlushSpace();
  }

  void SetDiskLimitEnforced(bool is_enforced) override {
    space_.SetCapacityEnforced(is_enforced);
    queue_.set_is_pacing_suspended(!is_enforced);
  }

  void SetCompactionReserve(uint64_t byte_count) override {
    space_.set_compaction_reserve_bytes(byte_count);
  }

  Task<> ReclaimDiskSpace(std::vector<std::shared_ptr<Copy>> removed_copies) override {
    return compactor_.ReclaimBlocks(std::move(removed_copies));
  }

  uint64_t GetSpillFileNumber(const Copy& copy) const override {
    return static_cast<const StoredCopy&>(copy).GetDiskLocation().block->file.number;
  }

  void SetReadErrorHandler(std::function<void(ObjectId)> handler) override {
    disk_.SetReadErrorHandler(std::move(handler));
  }

  Task<std::vector<std::shared_ptr<Copy>>> TakeRecoveredCopies() override {
    return recovery_.TakeRecoveredCopies();
  }

  ScanState GetScanState() const override { return recovery_.GetScanState(); }

  Task<std::vector<std::shared_ptr<Copy>>> RecoverUnreadableFiles() override {
    return recovery_.RecoverUnreadableFiles();
  }

  std::string DescribeUnreadableFiles() const override { return disk_.DescribeUnreadableFiles(); }

  void DeferSpill(TimePoint time) override {
    spiller_.RecordCommitActivity(time);
    queue_.RecordLogWrite(time);
  }

  bool ShouldForward(const ObjectDescriptor& object) override {
    return may_overflow_ && object.size <= arena_->GetCapacity() / 2 &&
           !capacity_.ReclaimMemoryFor(object);
  }

  Task<> AwaitOverflow() override {
    if (!may_overflow_) co_await std::suspend_always();
    co_await spiller_.AwaitOverflow();
  }

  std::shared_ptr<Copy> BeginMove(const CopyFilter& is_movable) override {
    // A burst that prompt consumers are about to release is not worth the network traffic.
    constexpr Duration kMinIdleTime = std::chrono::seconds(1);
    if (spiller_.GetExcessBytes(Watermark::kOverflow) == 0) return nullptr;
    const std::vector<StoredCopy*> victims = table_.SampleVictims({Residency::kDirty}, is_movable);
    if (victims.empty() || table_.EstimateIdleTime(*victims.front()) < kMinIdleTime) return nullptr;
    victims.front()->is_moving = true;
    table_.UpdateResidency(*victims.front());
    return victims.front()->shared_from_this();
  }

  void EndMove(Copy& base_copy) override {
    auto& copy = static_cast<StoredCopy&>(base_copy);
    copy.is_moving = false;
    table_.UpdateResidency(copy);
    spiller_.StartSpills();
  }

  int GetArenaDescriptor() const override { return arena_->GetDescriptor(); }
  LoadReport GetLoad() const override { return capacity_.GetLoad(); }

  NodeUsage GetUsage() const override {
    std::string disk_error = space_.DescribeError();
    if (disk_error.empty()) disk_error = monitor_.space_shortage().message();
    const FlushSpace flush_space = admission_.GetFlushSpace();
    return {.ram_capacity_bytes = arena_->GetCapacity(),
            .ram_used_bytes = arena_->GetCapacity() - arena_->GetFreeBytes(),
            .disk_capacity_bytes =
                space_.is_shared() ? space_.GetEffectiveCapacity() : space_.capacity(),
            .disk_used_bytes = space_.used_bytes(),
            .disk_written_bytes = disk_.written_bytes(),
            .disk_read_bytes = disk_.read_bytes(),
            .disk_error = std::move(disk_error),
            .limits = admission_.DescribeLimits(),
            .flush_required_bytes = flush_space.required_bytes,
            .flush_free_bytes = flush_space.free_bytes,
            .filesystem_id = filesystem_id_,
            .max_copy_count = admission_.max_copy_count(),
            .capacity = admission_.GetCapacityUsage()};
  }

 private:
  Task<Result<std::shared_ptr<ArenaBuffer>>> LoadIntoMemory(std::shared_ptr<StoredCopy> copy,
                                                            CopyPurpose purpose,
                                                            TimePoint deadline) {
    const ObjectDescriptor& object = copy->GetDescriptor();
    std::shared_ptr<ArenaBuffer> memory;  // Keeps the loaded copy from being evicted at once.
    while (!copy->IsInMemory()) {
      if (!copy->disk_operation) {
        memory = capacity_.AllocateMemory(object, purpose);
        if (memory) tasks_.Spawn(RunLoad(copy, memory, purpose));
      }
      if (copy->disk_operation) {
        auto load =
            queue_.RunUnlessHung(AwaitValue(*copy->disk_operation), IoClass::kRead, object.size);
        ROSTRUM_CO_RETURN_IF_ERROR(co_await load);
      } else if (!memory) {
        if (!capacity_.MayGainMemory(object) || loop_.HasPassed(deadline)) {
          co_return MakeError(ErrorCode::kBackpressure, "the node has no RAM for {}",
                              FormatSize(object.size));
        }
        co_await WaitForCapacity(deadline);
      }
    }
    co_return copy->PinMemory();
  }

  Task<Result<Bytes>> ReadSpilledInlineCopy(std::shared_ptr<StoredCopy> copy,
                                            ReadClass read_class) {
    if (copy->disk_operation) co_await copy->disk_operation->Wait();  // Joins a prefetch.
    if (const auto memory = copy->PinMemory()) co_return CopyBytes(memory->GetChunk(0));
    co_return co_await disk_.ReadInlineData(*copy, read_class);
  }

  Task<Status> WriteAndSyncCopy(std::shared_ptr<StoredCopy> copy,
                                Task<Status> (Spiller::*write_copy)(std::shared_ptr<StoredCopy>)) {
    copy->is_sync_requested = true;
    // A suspect block may be intact, so it stays until its replacement is synced (I18).
    if (copy->GetDiskLocation().is_suspect)
      ROSTRUM_CO_RETURN_IF_ERROR(co_await verifier_.RestoreBlock(copy));
    auto write = (spiller_.*write_copy)(copy);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await write);
    const DiskLocation location = copy->GetDiskLocation();
    ROSTRUM_CO_RETURN_IF_ERROR(co_await space_.SyncBlock(*location.block));
    copy->is_durable = true;
    co_return Status();
  }

  Task<Result<std::shared_ptr<StoredCopy>>> AddCopy(ObjectDescriptor object, CopyOptions options,
                                                    TimePoint deadline) {
    const CopyPurpose purpose = options.purpose;
    // A new copy of a committed object would hide one that recovery has not reached yet.
    if (!IsPutPurpose(purpose)) {
      const bool has_recovered = co_await recovery_.AwaitScan(deadline);
      if (!has_recovered) {
        co_return Status(ErrorCode::kBackpressure, "the node is scanning its spill files");
      }
    }
    for (bool is_disk_hung = false; !table_.Find(object.id);) {
      if (!is_disk_hung && capacity_.ShouldAwaitSpill(object, purpose)) {
        auto wait = queue_.RunUnlessHung(AwaitCapacityChange(), IoClass::kWrite, object.size);
        const Status status = co_await wait;
        is_disk_hung = !status.ok();
        // Otherwise the copy would get a file of its own, which stays if the disk resumes.
        if (is_disk_hung) space_.RecordWriteError(status);
        continue;
      }
      Result<Reservation> reservation = capacity_.Reserve(object, options);
      // Evictions and released views fragment the arena too.
      if (object.size > kMaxSmallObjectBytes) arena_compactor_.RequestCheck();
      if (reservation.ok())
        co_return InsertCopy(std::move(object), options, std::move(*reservation));
      const bool may_fit_later = !IsCachePurpose(purpose) || capacity_.MayGainMemory(object);
      if (!may_fit_later || loop_.HasPassed(deadline)) co_return reservation.status();
      co_await WaitForCapacity(deadline);
    }
    co_return MakeError(ErrorCode::kAlreadyExists, "the node has a copy of this version of {:?}",
                        object.name);
  }

  std::shared_ptr<StoredCopy> InsertCopy(ObjectDescriptor object, const CopyOptions& options,
                                         Reservation reservation) {
    const CopyPurpose purpose = options.purpose;
    auto copy = std::make_shared<StoredCopy>(std::move(object), std::move(reservation.memory),
                                             std::move(reservation.location), disk_.stager());
    copy->is_cache = IsCachePurpose(purpose);
    copy->is_standby = !copy->is_cache && purpose != CopyPurpose::kDelivery;
    copy->missing_replica_count = options.missing_replica_count;
    if (IsPutPurpose(purpose) || purpose == CopyPurpose::kOverflow) admission_.RecordPut(*copy);
    table_.Insert(copy);
    if (IsPutPurpose(purpose)) spiller_.RecordCommitActivity(copy->arrival_time);
    spiller_.StartSpills();
    return copy;
  }

  void WatchCompletion(const std::shared_ptr<StoredCopy>& copy) {
    const auto on_completed = [this, weak_copy = std::weak_ptr(copy)] {
      if (const auto completed_copy = weak_copy.lock()) OnCopyCompleted(completed_copy);
    };
    copy->NotifyOnCompletion([handle = handle_, on_completed](const Status& status) {
      if (status.ok()) handle->Post(on_completed);
    });
  }

  void OnCopyCompleted(const std::shared_ptr<StoredCopy>& copy) {
    table_.UpdateResidency(*copy);
    if (copy->is_in_store && copy->residency == Residency::kNone) tasks_.Spawn(WriteHeader(copy));
    spiller_.StartSpills();
  }

  // Without its header the copy is still readable, and SyncCopy tries again.
  Task<> WriteHeader(std::shared_ptr<StoredCopy> copy) {
    std::ignore = co_await spiller_.WriteCopy(copy);
  }

  Task<> RunLoad(std::shared_ptr<StoredCopy> copy, std::shared_ptr<ArenaBuffer> memory,
                 CopyPurpose purpose) {
    const Future<Status> result = copy->disk_operation.emplace(loop_);
    if (purpose == CopyPurpose::kPrefetch && copy->GetDescriptor().size >= kMiB) {
      // Prefetches are needed in order, and two large ones keep the disk busy.
      const auto predecessor =
          std::exchange(last_prefetches_[0], std::exchange(last_prefetches_[1], result));
      if (predecessor) co_await predecessor->Wait();
    }
    const Status status = co_await disk_.ReadCopy(copy, memory);
    if (status.ok()) copy->SetMemory(std::move(memory));
    table_.FinishDiskOperation(*copy, status);
  }

  Notifier::Waiter WaitForCapacity(TimePoint deadline) {
    return capacity_changed_.Wait(std::min(deadline, loop_.MakeDeadline(kAdmissionPollInterval)));
  }

  Task<Status> AwaitCapacityChange() {
    co_await WaitForCapacity(kNoDeadline);
    co_return Status();
  }

  void OnCapacityChanged() {
    spiller_.StartSpills();
    capacity_changed_.NotifyAll();
  }

  EventLoop& loop_;
  const bool may_overflow_;
  const uint64_t filesystem_id_;
  const std::shared_ptr<LogReserve> log_reserve_;
  std::shared_ptr<LoopHandle> handle_;
  std::shared_ptr<Arena> arena_;
  DiskQueue queue_;
  DiskSpace space_;
  CopyTable table_;
  DiskTier disk_;
  Spiller spiller_;
  ReserveUsageFile reserve_;
  ReplicaAdmission admission_;
  CapacityManager capacity_;
  CopyVerifier verifier_{loop_, table_, space_, disk_, spiller_};
  PackCompactor compactor_{loop_, *this, table_, space_, verifier_};
  // It evicts as a read does. Unread prefetches must not keep a durable put from the disk (I19).
  const CopyLoader load_copy_ = [this](std::shared_ptr<StoredCopy> copy) {
    return LoadIntoMemory(std::move(copy), CopyPurpose::kRead, loop_.GetTime());
  };
  BlockMerger merger_{loop_, table_, space_, disk_, load_copy_};
  DiskMonitor monitor_{loop_, queue_, space_};
  ArenaCompactor arena_compactor_{loop_, *arena_, table_};
  ReaderPins reader_pins_;
  Notifier capacity_changed_;
  CopyRecovery recovery_;
  std::array<std::optional<Future<Status>>, 2> last_prefetches_;
  TaskGroup tasks_;
};

Result<std::unique_ptr<Store>> OpenTieredStore(EventLoop& loop, const StoreOptions& options,
                                               std::shared_ptr<Arena> arena,
                                               std::unique_ptr<Disk> disk) {
  Result<std::vector<SpillFileInfo>> files = disk->ListFiles();
  ROSTRUM_RETURN_IF_ERROR(files);
  const Result<FreeSpace> free_space = disk->GetFreeSpace();
  ROSTRUM_RETURN_IF_ERROR(free_space);
  const ReserveUsages reserve_usages = ReserveUsageFile::ReadUsages(*disk);
  auto store = std::make_unique<TieredStore>(loop, options, std::move(arena), std::move(disk),
                                             reserve_usages);
  store->StartRecovery(std::move(*files), *free_space);
  return std::unique_ptr<Store>(std::move(store));
}

}  // namespace

Result<std::unique_ptr<Store>> Store::Open(EventLoop& loop, const StoreOptions& options) {
  std::shared_ptr<LogReserve> log_reserve = options.log_reserve;
  if (!log_reserve) {
    ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(options.directory));
    const auto parent = SpillParent::Open(options.directory.parent_path());
    ROSTRUM_RETURN_IF_ERROR(parent);
    log_reserve = std::make_shared<LogReserve>(*parent, options.disk_bytes);
  }
  Result<std::unique_ptr<Disk>> disk = OpenFileDisk(options.directory, std::move(log_reserve));
  ROSTRUM_RETURN_IF_ERROR(disk);
  auto arena =
      Arena::CreateShared(options.ram_bytes, options.use_huge_pages, ChooseAllocator(options));
  ROSTRUM_RETURN_IF_ERROR(arena);
  return OpenTieredStore(loop, options, std::move(*arena), std::move(*disk));
}

Result<std::unique_ptr<Store>> Store::Open(EventLoop& loop, const StoreOptions& options,
                                           std::unique_ptr<Disk> disk) {
  return OpenTieredStore(loop, options,
                         std::make_shared<Arena>(options.ram_bytes, ChooseAllocator(options)),
                         std::move(disk));
}

}  // namespace rostrum
