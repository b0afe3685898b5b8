#include "client/memory/array_owners.h"

#include <atomic>

#include "client/memory/idle_cleanup.h"
#include "client/memory/memory_region.h"

namespace rostrum::client {
namespace {

// A smaller array has too few whole pages.
constexpr uint64_t kMinReleasedArrayBytes = 16 * kKiB;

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
    ScheduleCleanup();
  }

  void CleanUp() override {
    for (std::unique_ptr<ReleasedArray> array(head_.exchange(nullptr)); array;
         array.reset(array->next)) {
      const std::shared_ptr<const SharedOwner> owner = array->owner.lock();
      // Any other owner may still read the whole object.
      if (owner && owner->use_count() == 1) DiscardPages(array->bytes);
    }
  }

 private:
  std::atomic<ReleasedArray*> head_ = nullptr;
};

}  // namespace

std::vector<std::shared_ptr<const void>> CreateArrayOwners(const Object& object) {
  GetProcessCleanup<ReleasedArrayStack>().CleanUp();
  std::vector<std::shared_ptr<const void>> owners;
  const auto owner = std::make_shared<const SharedOwner>(object.owner);
  for (const ArrayView& array : object.arrays) {
    const ByteView bytes(static_cast<const std::byte*>(array.data), array.GetByteCount());
    if (bytes.size() < kMinReleasedArrayBytes) {
      owners.push_back(owner);
      continue;
    }
    owners.emplace_back(new ReleasedArray{owner, bytes}, [owner = owner](auto* pointer) mutable {
      std::unique_ptr<ReleasedArray> released_array(pointer);
      owner.reset();
      if (released_array->owner.expired()) return;
      GetProcessCleanup<ReleasedArrayStack>().Push(std::move(released_array));
    });
  }
  return owners;
}

}  // namespace rostrum::client
