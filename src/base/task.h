// Single-threaded coroutines. Destroying a suspended Task cancels it: its local variables and the
// tasks that it awaits are destroyed, so cleanup belongs in destructors.
//
// Rules for coroutines:
//  - Take parameters by value, unless the caller awaits the task while the argument is alive.
//  - A lambda with captures must not be a coroutine.
//  - Do not construct an aggregate or a lambda inside a co_await expression: g++ 12 copies such a
//    temporary bitwise and destroys it twice. Name it first.
//  - Do not use co_await in the condition of if, while or switch, or as an operand of ?:, && or ||:
//    g++ 12 lays out the frame wrongly. Name the result first.
#pragma once

#include <coroutine>
#include <exception>
#include <list>
#include <optional>
#include <utility>

namespace rostrum {
namespace task_internal {

template <typename T>
class ResultSlot {
 public:
  void return_value(T value) { value_.emplace(std::move(value)); }
  T TakeResult() { return std::move(*value_); }

 private:
  std::optional<T> value_;
};

template <>
class ResultSlot<void> {
 public:
  void return_void() {}
  void TakeResult() {}
};

}  // namespace task_internal

// A lazy coroutine: it starts when it is awaited or passed to TaskGroup::Spawn.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ResultSlot<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // Running the task here, and not by symmetric transfer, keeps the stack bounded in a loop over
  // tasks that never suspend, also in builds without tail calls.
  bool await_ready() {
    handle_.resume();
    return handle_.done();
  }
  void await_suspend(std::coroutine_handle<> caller) { handle_.promise().continuation = caller; }
  T await_resume() { return handle_.promise().TakeResult(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// Owns concurrent tasks and cancels the unfinished ones when it is destroyed. Declare it after the
// members that its tasks use. A task must not cancel or destroy its own group.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { CancelAll(); }

  // Runs `task` until its first suspension before returning.
  void Spawn(Task<> task);
  void CancelAll();
  size_t GetTaskCount() const { return roots_.size(); }

 private:
  struct Root;
  using RootList = std::list<std::coroutine_handle<>>;

  Root RunRoot(Task<> task, RootList::iterator position);

  RootList roots_;
};

}  // namespace rostrum
