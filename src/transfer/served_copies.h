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
    const auto entry = kept_copies_.find(object);
    return entry == kept_copies_.end() ? nullptr : entry->second.lock();
  }

  bool IsKept(ObjectId object) const {
    const std::lock_guard lock(mutex_);
    return kept_copies_.contains(object);
  }

  // See BulkTransfer::KeepServing.
  std::shared_ptr<void> KeepCopy(const std::shared_ptr<Copy>& copy) {
    const std::lock_guard lock(mutex_);
    const auto entry = kept_copies_.emplace(copy->GetDescriptor().id, copy);
    return {this, [copy, entry](ServedCopies* copies) {
              const std::lock_guard erase_lock(copies->mutex_);
              copies->kept_copies_.erase(entry);
            }};
  }

 private:
  const Store& store_;
  mutable std::mutex mutex_;
  std::multimap<ObjectId, std::weak_ptr<Copy>> kept_copies_;
};

}  // namespace rostrum
