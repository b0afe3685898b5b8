// Connects callbacks to coroutines, and combines concurrent tasks.
#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/notifier.h"
#include "base/task.h"

namespace rostrum {

// A value that is set once. Copies share the value, so a callback can keep one after the awaiting
// coroutine is cancelled. Call its methods on the loop's thread only.
template <typename T>
class Future {
 public:
  explicit Future(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

  // Ignores every call after the first.
  void SetValue(T value) const {
    if (IsReady()) return;
    state_->value.emplace(std::move(value));
    state_->ready.NotifyAll();
  }

  bool IsReady() const { return state_->value.has_value(); }
  T& GetValue() const { return state_->value.value(); }

  // Returns whether the value was set by `deadline`.
  Task<bool> Wait(TimePoint deadline = kNoDeadline) const { return WaitForState(state_, deadline); }

 private:
  struct State {
    explicit State(EventLoop& loop) : ready(loop) {}

    Notifier ready;
    std::optional<T> value;
  };

  static Task<bool> WaitForState(std::shared_ptr<State> state, TimePoint deadline) {
    if (!state->value) co_await state->ready.Wait(deadline);
    co_return state->value.has_value();
  }

  std::shared_ptr<State> state_;
};

// Returns a copy of the value of `future` once it is set.
template <typename T>
Task<T> AwaitValue(Future<T> future) {
  co_await future.Wait();
  co_return future.GetValue();
}

// Runs `task` and stores its result in `future`.
template <typename T>
Task<> ResolveFuture(Task<T> task, Future<T> future) {
  T value = co_await task;
  future.SetValue(std::move(value));
}

// Returns the result of `task`, or cancels it at `deadline`.
template <typename T>
Task<std::optional<T>> RunWithDeadline(EventLoop& loop, Task<T> task, TimePoint deadline) {
  const Future<T> future(loop);
  TaskGroup group;
  group.Spawn(ResolveFuture(std::move(task), future));
  const bool is_ready = co_await future.Wait(deadline);
  if (!is_ready) co_return std::nullopt;
  co_return std::move(future.GetValue());
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> RunAll(EventLoop& loop, std::vector<Task<T>> tasks) {
  std::vector<Future<T>> futures;
  TaskGroup group;
  for (Task<T>& task : tasks)
    group.Spawn(ResolveFuture(std::move(task), futures.emplace_back(loop)));
  std::vector<T> results;
  for (const Future<T>& future : futures) {
    co_await future.Wait();
    results.push_back(std::move(future.GetValue()));
  }
  co_return results;
}

}  // namespace rostrum
