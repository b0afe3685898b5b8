#include "client/memory/array_owners.h"

#include <algorithm>
#include <atomic>
#include <span>
#include <utility>

#include "base/errors.h"
#include "client/memory/idle_cleanup.h"
#include "client/memory/memory_region.h"

namespace rostrum::client {
namespace {

// A smaller array has too few whole pages.
constexpr uint64_t kMinReleasedArrayBytes = 16 * kKiB;
// Adjacent small arrays are released together, in groups of about this size.
constexpr uint64_t kArrayGroupBytes = 64 * kKiB;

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

bool IsSmallArray(const ArrayView& array) { return array.GetByteCount() < kMinReleasedArrayBytes; }

// A few copies cost little, and a kept number then keeps no mapping of a large object.
bool NeedsSmallArrayCopies(const Object& object) {
  uint64_t small_bytes = 0;
  uint64_t large_bytes = 0;
  for (const ArrayView& array : object.arrays) {
    (IsSmallArray(array) ? small_bytes : large_bytes) += array.GetByteCount();
  }
  return object.writable && small_bytes <= kArrayGroupBytes && large_bytes >= kArrayGroupBytes;
}

// Returns the first of `arrays`, and the small ones after it if it is small too.
std::span<const ArrayView> TakeArrayGroup(std::span<const ArrayView> arrays) {
  size_t count = 1;
  for (uint64_t size = arrays.front().GetByteCount();
       IsSmallArray(arrays.front()) && count < arrays.size() && IsSmallArray(arrays[count]) &&
       size < kArrayGroupBytes;) {
    size += arrays[count++].GetByteCount();
  }
  return arrays.first(count);
}

}  // namespace

Result<std::vector<OwnedArray>> SeparateArrays(const Object& object) {
  GetProcessCleanup<ReleasedArrayStack>().CleanUp();
  std::vector<OwnedArray> arrays;
  arrays.reserve(object.arrays.size());
  const auto owner = std::make_shared<const SharedOwner>(object.owner);
  const bool copies_small_arrays = NeedsSmallArrayCopies(object);
  while (arrays.size() < object.arrays.size()) {
    const auto rest = std::span(object.arrays).subspan(arrays.size());
    if (copies_small_arrays && IsSmallArray(rest.front())) {
      Result<OwnedArray> copy = CopyArrayBytes(GetArrayBytes(rest.front()));
      ROSTRUM_RETURN_IF_ERROR(copy);
      arrays.push_back(*std::move(copy));
      continue;
    }
    // The arrays of a stored object follow each other in one allocation.
    const std::span<const ArrayView> group = TakeArrayGroup(rest);
    const ByteView last_bytes = GetArrayBytes(group.back());
    const ByteView bytes(GetArrayBytes(group.front()).data(),
                         last_bytes.data() + last_bytes.size());
    const std::shared_ptr<const void> group_owner =
        bytes.size() < kMinReleasedArrayBytes ? owner : CreateRangeOwner(owner, bytes);
    for (const ArrayView& array : group) arrays.push_back({GetArrayBytes(array), group_owner});
  }
  return arrays;
}

}  // namespace rostrum::client
