#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <utility>

#include "client/call_scope.h"
#include "client/fork_guard.h"

namespace rostrum::c_api {

// Owns the values behind one type of C handle. Ids are never reused, so a stale copy of a handle,
// which a Fortran assignment makes implicitly, cannot reach another value. Thread-safe.
template <typename T>
class HandleTable {
 public:
  static HandleTable& GetInstance() {
    static auto* const table = new HandleTable;  // Exit handlers may still use handles.
    return *table;
  }

  // Never returns 0.
  uintptr_t Insert(std::shared_ptr<T> value) {
    const uintptr_t id = ++last_id_;
    AccessValues([&] { values_.emplace(id, std::move(value)); });
    return id;
  }

  // These return null for an unknown id.
  std::shared_ptr<T> Find(uintptr_t id) {
    std::shared_ptr<T> value;
    AccessValues([&] {
      if (const auto entry = values_.find(id); entry != values_.end()) value = entry->second;
    });
    return value;
  }
  std::shared_ptr<T> Remove(uintptr_t id) {
    std::shared_ptr<T> value;
    AccessValues([&] {
      if (const auto entry = values_.extract(id)) value = entry.mapped();
    });
    return value;
  }

 private:
  template <typename Function>
  void AccessValues(const Function& function) {
    if (client::IsExitingDuringCall()) return;
    client::CallScope scope;
    scope.Enter();
    const std::lock_guard lock(mutex_);
    function();
  }

  std::atomic<uintptr_t> last_id_ = 0;
  std::mutex mutex_;
  std::unordered_map<uintptr_t, std::shared_ptr<T>> values_;
  client::ForkGuard fork_guard_{mutex_, {}};
};

// An opaque C handle is an id in the form of a pointer to a struct that derives from this one.
template <typename T>
struct OpaqueHandle {
  using Value = T;
};

template <typename Handle>
Handle* CreateHandle(typename Handle::Value value) {
  using Value = typename Handle::Value;
  return reinterpret_cast<Handle*>(
      HandleTable<Value>::GetInstance().Insert(std::make_shared<Value>(std::move(value))));
}

template <typename Handle>
std::shared_ptr<typename Handle::Value> FindHandle(const Handle* handle) {
  return HandleTable<typename Handle::Value>::GetInstance().Find(
      reinterpret_cast<uintptr_t>(handle));
}

template <typename Handle>
std::shared_ptr<typename Handle::Value> RemoveHandle(const Handle* handle) {
  return HandleTable<typename Handle::Value>::GetInstance().Remove(
      reinterpret_cast<uintptr_t>(handle));
}

}  // namespace rostrum::c_api
