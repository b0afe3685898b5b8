#include "client/memory/array_owners.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/errors.h"
#include "client/memory/idle_cleanup.h"
#include "client/memory/memory_region.h"

namespace rostrum::client {
namespace {

// A smaller array has too few whole pages.
constexpr uint64_t kMinReleasedArrayBytes = 16 * kKiB;
// One small array may keep a smaller object alive.
constexpr uint64_t kMinSeparatedObjectBytes = 64 * kKiB;
// The originals of copied arrays are freed with the next large array, unless they are this long.
constexpr uint64_t kMinReleasedGapBytes = 256 * kKiB;

// All arrays of one call share this copy of the object's owner.
using SharedOwner = std::shared_ptr<const void>;

struct ReleasedArray {
  std::weak_ptr<const SharedOwner> owner;
  ByteView bytes;
  ReleasedArray* next = nullptr;
};

// The pages are freed after a delay, because callers usually release all arrays together, and the
// next get then reuses the memory as it is.
class ReleasedArrayStack final : public IdleCleanup {
 public:
  void Push(std::unique_ptr<ReleasedArray> array) {
    ReleasedArray* const node = array.release();
    while (!head_.compare_exchange_weak(node->next, node)) {
    }
    if (!IsCleanupScheduled()) ScheduleCleanup();
  }

  void CleanUp() override {
    for (std::unique_ptr<ReleasedArray> array(head_.exchange(nullptr)); array;
         array.reset(array->next)) {
      const std::shared_ptr<const SharedOwner> owner = array->owner.lock();
      // Any other owner may still read the whole object.
      if (!owner || owner->use_count() != 1) continue;
      DisableHugePages(*owner);
      DiscardPages(array->bytes);
    }
  }

 private:
  std::atomic<ReleasedArray*> head_ = nullptr;
};

std::shared_ptr<const void> CreateRangeOwner(std::shared_ptr<const SharedOwner> owner,
                                             ByteView bytes) {
  auto* const array = new ReleasedArray{owner, bytes};
  return {array, [owner = std::move(owner)](ReleasedArray* pointer) mutable {
            std::unique_ptr<ReleasedArray> released_array(pointer);
            owner.reset();
            if (released_array->owner.expired()) return;
            GetProcessCleanup<ReleasedArrayStack>().Push(std::move(released_array));
          }};
}

Result<OwnedArray> CopyArrayBytes(ByteView bytes) {
  Result<MemoryRegion> copy = AllocatePrivateMemory(bytes.size());
  ROSTRUM_RETURN_IF_ERROR(copy);
  std::ranges::copy(bytes, copy->bytes.begin());
  return OwnedArray{copy->bytes, std::move(copy->owner)};
}

// The arrays of a stored object follow each other in one allocation.
bool NeedsSmallArrayCopies(const Object& object) {
  return object.writable && !object.arrays.empty() &&
         ByteView(GetArrayBytes(object.arrays.front()).begin(),
                  GetArrayBytes(object.arrays.back()).end())
                 .size() >= kMinSeparatedObjectBytes;
}

}  // namespace

Result<std::vector<OwnedArray>> SeparateArrays(const Object& object) {
  GetProcessCleanup<ReleasedArrayStack>().CleanUp();
  std::vector<OwnedArray> arrays;
  arrays.reserve(object.arrays.size());
  std::vector<std::shared_ptr<const void>> gap_owners;
  const auto owner = std::make_shared<const SharedOwner>(object.owner);
  const bool copies_small_arrays = NeedsSmallArrayCopies(object);
  ByteView gap;  // The originals of the copied arrays since the last large one.
  const auto extend_gap = [&](ByteView bytes) {
    gap = gap.empty() ? bytes : ByteView(gap.data(), bytes.data() + bytes.size());
  };
  for (const ArrayView& array : object.arrays) {
    const ByteView bytes = GetArrayBytes(array);
    if (bytes.size() >= kMinReleasedArrayBytes) {
      extend_gap(bytes);
      arrays.push_back({bytes, CreateRangeOwner(owner, std::exchange(gap, {}))});
    } else if (!copies_small_arrays) {
      arrays.push_back({bytes, owner});
    } else {
      Result<OwnedArray> copy = CopyArrayBytes(bytes);
      ROSTRUM_RETURN_IF_ERROR(copy);
      arrays.push_back(*std::move(copy));
      extend_gap(bytes);
      if (gap.size() >= kMinReleasedGapBytes) {
        gap_owners.push_back(CreateRangeOwner(owner, std::exchange(gap, {})));
      }
    }
  }
  return arrays;
}

}  // namespace rostrum::client
