#include "store/block_displacement.h"

#include <algorithm>

#include "base/errors.h"

namespace rostrum {

CopyList ListCopiesInBlock(const CopyTable& table, const DiskBlock& block) {
  CopyList copies;
  for (const ObjectId object : block.objects) {
    std::shared_ptr<StoredCopy> copy = table.Find(object);
    if (copy && copy->GetDiskLocation().block.get() == &block) copies.push_back(std::move(copy));
  }
  return copies;
}

Task<Result<uint64_t>> MoveBlockToMemory(CopyLoader load_copy, CopyTable& table,
                                         std::shared_ptr<DiskBlock> block,
                                         Store::CopyFilter is_movable) {
  if (!block) co_return uint64_t{0};
  const CopyList copies = ListCopiesInBlock(table, *block);
  const auto can_leave_disk = [&](const std::shared_ptr<StoredCopy>& copy) {
    return !copy->is_sync_requested && !copy->disk_operation && is_movable(*copy);
  };
  if (copies.empty() || !std::ranges::all_of(copies, can_leave_disk)) co_return uint64_t{0};

  std::vector<std::shared_ptr<ArenaBuffer>> pins;
  for (const std::shared_ptr<StoredCopy>& copy : copies) {
    auto memory = co_await load_copy(copy);
    ROSTRUM_CO_RETURN_IF_ERROR(memory);
    pins.push_back(std::move(*memory));
  }
  for (const std::shared_ptr<StoredCopy>& copy : copies) {
    // During the loads a sync may have started, or a verification may have discarded the memory.
    if (!can_leave_disk(copy) || !copy->IsInMemory()) co_return uint64_t{0};
    copy->SetDiskLocation({});
    table.UpdateResidency(*copy);
  }
  co_return block->range.length;
}

}  // namespace rostrum
