#pragma once

#include <memory>

#include "store/copy_table.h"
#include "store/disk_space.h"
#include "store/store.h"

namespace rostrum {

using CopyLoader =
    std::function<Task<Result<std::shared_ptr<ArenaBuffer>>>(std::shared_ptr<StoredCopy>)>;

CopyList ListCopiesInBlock(const CopyTable& table, const DiskBlock& block);

// Implements Store::MoveToMemory for the copies in `block`, which may be null.
Task<Result<uint64_t>> MoveBlockToMemory(CopyLoader load_copy, CopyTable& table,
                                         std::shared_ptr<DiskBlock> block,
                                         Store::CopyFilter is_movable);

}  // namespace rostrum
