#include "base/task.h"

namespace rostrum {

// The outermost coroutine of a spawned task. It frees its own frame when it finishes.
struct TaskGroup::Root {
  struct promise_type {
    Root get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };

  std::coroutine_handle<> handle;
};

TaskGroup::Root TaskGroup::RunRoot(Task<> task, RootList::iterator position) {
  co_await task;
  roots_.erase(position);
}

void TaskGroup::Spawn(Task<> task) {
  const auto position = roots_.emplace(roots_.end());
  const std::coroutine_handle<> root = RunRoot(std::move(task), position).handle;
  *position = root;
  root.resume();
}

void TaskGroup::CancelAll() {
  while (!roots_.empty()) {
    const std::coroutine_handle<> root = roots_.back();
    roots_.pop_back();
    root.destroy();
  }
}

}  // namespace rostrum
