// Runs client calls without the GIL, and converts their errors to Python exceptions.
#pragma once

#include <nanobind/nanobind.h>

#include <functional>
#include <optional>
#include <type_traits>
#include <utility>

#include "rostrum/client.h"

namespace rostrum::python {

namespace nb = nanobind;

// Raises the subclass of rostrum.Error that corresponds to `status`.
[[noreturn]] void RaiseError(const Status& status);

// Releases the GIL for its lifetime. Unlike nb::gil_scoped_release, it does not abort the process
// if a daemon thread returns while the interpreter exits.
class GilRelease {
 public:
  GilRelease() = default;
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() { AcquireGil(); }

  // Runs the pending Python signal handlers. Returns true once one has raised an exception.
  bool CheckSignals();

  // Calls `function`, which must not throw, unless a signal handler has raised an exception.
  void RunWithGil(const std::function<void()>& function);

 private:
  void AcquireGil();

  PyThreadState* thread_state_ = PyEval_SaveThread();
  bool has_exception_ = false;
};

// Returns `function(CallOptions)`, which runs without the GIL. RaiseIfFailed must follow.
template <typename Function>
auto RunWithoutGil(Duration timeout, const Function& function) {
  GilRelease release;
  return function(CallOptions{timeout, [&release] { return release.CheckSignals(); }});
}

// Raises the exception of a signal handler, such as KeyboardInterrupt, or the error in `status`.
inline void RaiseIfFailed(const Status& status) {
  if (PyErr_Occurred() != nullptr) throw nb::python_error();
  if (!status.ok()) RaiseError(status);
}

// Combines the two, and returns the value of the function's Result.
template <typename Function>
auto RunBlocking(Duration timeout, const Function& function) {
  auto result = RunWithoutGil(timeout, function);
  RaiseIfFailed(result.status());
  if constexpr (!std::is_same_v<decltype(result), Status>) return *std::move(result);
}

// Holds a client handle. The last one to be destroyed waits for asynchronous puts.
template <typename T>
class Handle {
 public:
  explicit Handle(T value) : value_(std::move(value)) {}
  Handle(Handle&& other) noexcept : value_(std::exchange(other.value_, std::nullopt)) {}
  ~Handle() {
    if (!value_) return;
    const GilRelease release;
    value_.reset();
  }

  T& operator*() { return value_.value(); }
  T* operator->() { return &value_.value(); }

 private:
  std::optional<T> value_;
};

}  // namespace rostrum::python
