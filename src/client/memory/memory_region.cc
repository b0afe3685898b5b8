#include "client/memory/memory_region.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <mutex>

#include "base/errors.h"
#include "base/tuning.h"
#include "client/memory/idle_cleanup.h"
#include "client/memory/object_encoding.h"
#include "client/memory/region_cache.h"

namespace rostrum::client {
namespace {

// The spare regions count as resident until the kernel needs their pages.
uint64_t GetMaxSpareBytes() {
  static const uint64_t kMaxSpareBytes = GetTuningValue(
      "ROSTRUM_SPARE_BUFFER_BYTES", sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 16);
  return kMaxSpareBytes;
}

// The process's RegionCache. A thread that finds it locked does without it, so a fork needs no
// handler.
class SpareRegions final : public IdleCleanup {
 public:
  std::unique_ptr<MemoryRegion> TakeRegion(uint64_t size) {
    RegionCache::Entries evicted;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return lock ? cache_.TakeRegion(size, evicted) : nullptr;
  }

  // `released` was allocated with its region, because a deleter must not throw.
  void AddRegions(RegionCache::Entries& released) {
    RegionCache::Entries evicted;
    std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    cache_.AddRegions(released, evicted);
    lock.unlock();
    ScheduleCleanup();
  }

 private:
  void CleanUp() override {
    RegionCache::Entries evicted;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return ScheduleCleanup();
    cache_.Clear(evicted);
  }

  std::mutex mutex_;
  RegionCache cache_{std::min(GetMaxSpareBytes(), kGiB)};
};

// glibc keeps freed memory resident while any later allocation is alive. A loop that allocates the
// released bytes again within the idle time keeps them.
class HeapTrimmer final : public IdleCleanup {
 public:
  void RecordAllocation(uint64_t size) {
    const uint64_t byte_count = byte_count_ += size;
    if (byte_count > peak_byte_count_) peak_byte_count_ = byte_count;
    if (byte_count > recent_peak_byte_count_) recent_peak_byte_count_ = byte_count;
  }

  void RecordRelease(uint64_t size) {
    const uint64_t byte_count = byte_count_ -= size;
    if (!IsFarBelowPeak(byte_count) || IsCleanupScheduled()) return;
    recent_peak_byte_count_ = byte_count;
    ScheduleCleanup();
  }

 private:
  bool IsFarBelowPeak(uint64_t byte_count) const {
    constexpr uint64_t kMinTrimmedBytes = 16 * kMiB;
    return byte_count + kMinTrimmedBytes < peak_byte_count_;
  }

  void CleanUp() override {
    if (!IsFarBelowPeak(recent_peak_byte_count_)) return RecordRelease(0);
    peak_byte_count_ = byte_count_.load();
    malloc_trim(0);
  }

  std::atomic<uint64_t> byte_count_ = 0;
  std::atomic<uint64_t> peak_byte_count_ = 0;         // Since the last trim.
  std::atomic<uint64_t> recent_peak_byte_count_ = 0;  // Since the cleanup was scheduled.
};

Result<MemoryRegion> AllocateHeapMemory(uint64_t size) {
  // An aligned allocation takes glibc several times as long.
  auto* const start = static_cast<std::byte*>(std::malloc(size + kArrayAlignment));
  if (start == nullptr) return MakeSystemError(fmt::format("allocate {} bytes", size));
  GetProcessCleanup<HeapTrimmer>().RecordAllocation(size);
  const auto release = [size](void* pointer) {
    std::free(pointer);
    GetProcessCleanup<HeapTrimmer>().RecordRelease(size);
  };
  const uint64_t padding = -reinterpret_cast<uintptr_t>(start) % kArrayAlignment;
  return MemoryRegion{{start + padding, size}, {start, release}};
}

// Each takes three of the process's mappings, whose default limit is 65,530. The heap serves the
// rest, because the kernel merges its mappings.
constexpr uint64_t kMaxPrivateRegionCount = 4096;
std::atomic<uint64_t> private_region_count = 0;  // In use.

struct PrivateRegionDeleter {
  void operator()(RegionCache::Entries* released_entries) const {
    // A smaller region is not worth the page table updates of MADV_FREE.
    constexpr uint64_t kMinReclaimableBytes = 32 * kMiB;
    const std::unique_ptr<RegionCache::Entries> entries(released_entries);
    --private_region_count;
    if (bytes.size() > GetMaxSpareBytes()) return;
    if (bytes.size() < kMinReclaimableBytes ||
        madvise(bytes.data(), bytes.size(), MADV_FREE) == 0) {
      entries->front().release_time = Clock::now();
      GetProcessCleanup<SpareRegions>().AddRegions(*entries);
    }
  }

  MutableByteView bytes;  // The whole region.
};

}  // namespace

Result<MemoryRegion> ReserveAddressSpace(uint64_t size) {
  const uint64_t reserved_size = size + kHugePageBytes + 2 * kGuardBytes;
  void* start = mmap(nullptr, reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) {
    return MakeSystemError(fmt::format("reserve {} bytes of address space", size));
  }
  const auto address = reinterpret_cast<uintptr_t>(start);
  std::byte* data =
      static_cast<std::byte*>(start) + (AlignUp(address + kGuardBytes, kHugePageBytes) - address);
  return MemoryRegion{{data, size},
                      {start, [reserved_size](void* mapping) { munmap(mapping, reserved_size); }}};
}

Status MapAnonymousPages(MutableByteView range) {
  if (mmap(range.data(), range.size(), PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) {
    return MakeSystemError(fmt::format("map {} bytes of private memory", range.size()));
  }
  madvise(range.data(), range.size(), MADV_HUGEPAGE);  // Advisory: saves page faults.
  return {};
}

void DiscardPages(ByteView range) {
  const auto page_size = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
  const auto address = reinterpret_cast<uintptr_t>(range.data());
  const uintptr_t padding_size = AlignUp(address, page_size) - address;
  if (range.size() < padding_size + page_size) return;
  madvise(const_cast<std::byte*>(range.data()) + padding_size,
          (range.size() - padding_size) / page_size * page_size, MADV_DONTNEED);
}

Result<MemoryRegion> AllocatePrivateMemory(uint64_t size) {
  if (size < kHugePageBytes || private_region_count >= kMaxPrivateRegionCount) {
    return AllocateHeapMemory(size);
  }
  const uint64_t capacity = AlignUp(size, kHugePageBytes);
  std::unique_ptr<MemoryRegion> region = GetProcessCleanup<SpareRegions>().TakeRegion(capacity);
  if (region) {
    madvise(region->bytes.data(), size - size % kHugePageBytes,
            MADV_HUGEPAGE);  // If it was disabled.
  } else {
    Result<MemoryRegion> new_region = ReserveAddressSpace(capacity);
    ROSTRUM_RETURN_IF_ERROR(new_region);
    ROSTRUM_RETURN_IF_ERROR(MapAnonymousPages(new_region->bytes));
    // A huge page would make the unused rest of the last block resident.
    const MutableByteView tail = new_region->bytes.subspan(size - size % kHugePageBytes);
    madvise(tail.data(), tail.size(), MADV_NOHUGEPAGE);
    region = std::make_unique<MemoryRegion>(std::move(*new_region));
  }
  const PrivateRegionDeleter deleter{region->bytes};
  auto entries = std::make_unique<RegionCache::Entries>();
  entries->push_back({std::move(region)});
  ++private_region_count;
  return MemoryRegion{deleter.bytes.first(size), {entries.release(), deleter}};
}

void DisableHugePages(const std::shared_ptr<const void>& owner) {
  if (const auto* const deleter = std::get_deleter<PrivateRegionDeleter>(owner)) {
    madvise(deleter->bytes.data(), deleter->bytes.size(), MADV_NOHUGEPAGE);
  }
}

}  // namespace rostrum::client
