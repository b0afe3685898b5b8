#pragma once

#include <memory>

#include "store/copy_table.h"
#include "store/disk_space.h"
#include "store/store.h"

namespace rostrum {

CopyList ListCopiesInBlock(const CopyTable& table, const DiskBlock& block);

// Implements Store::MoveToMemory for the copies in `block`, which may be null.
Task<Result<uint64_t>> MoveBlockToMemory(EventLoop& loop, Store& store, CopyTable& table,
                                         std::shared_ptr<DiskBlock> block,
                                         Store::CopyFilter is_movable);

}  // namespace rostrum
