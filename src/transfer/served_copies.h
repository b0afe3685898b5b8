#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "store/store.h"

namespace rostrum {

// The copies whose chunks a node serves: those in its Store, and those kept beyond their removal.
// Thread-safe.
class ServedCopies {
 public:
  explicit ServedCopies(const Store& store) : store_(store) {}

  std::shared_ptr<Copy> FindCopy(ObjectId object) const {
    if (std::shared_ptr<Copy> copy = store_.FindCopy(object)) return copy;
    const std::lock_guard lock(mutex_);
    for (const CopyTable* table : {&kept_copies_, &read_copies_}) {
      if (const auto entry = table->find(object); entry != table->end())
        return entry->second.lock();
    }
    return nullptr;
  }

  bool IsKept(ObjectId object) const {
    const std::lock_guard lock(mutex_);
    return kept_copies_.contains(object);
  }

  // See BulkTransfer::KeepServing.
  std::shared_ptr<void> KeepCopy(const std::shared_ptr<Copy>& copy) {
    return AddCopy(kept_copies_, copy);
  }
  // Like KeepCopy, for a direct read, which IsKept does not count.
  std::shared_ptr<void> RegisterRead(const std::shared_ptr<Copy>& copy) {
    return AddCopy(read_copies_, copy);
  }

 private:
  using CopyTable = std::multimap<ObjectId, std::weak_ptr<Copy>>;

  std::shared_ptr<void> AddCopy(CopyTable& table, const std::shared_ptr<Copy>& copy) {
    const std::lock_guard lock(mutex_);
    const auto entry = table.emplace(copy->GetDescriptor().id, copy);
    return {this, [&table, copy, entry](ServedCopies* copies) {
              const std::lock_guard erase_lock(copies->mutex_);
              table.erase(entry);
            }};
  }

  const Store& store_;
  mutable std::mutex mutex_;
  CopyTable kept_copies_;
  CopyTable read_copies_;
};

}  // namespace rostrum
