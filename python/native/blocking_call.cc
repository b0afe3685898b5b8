#include "blocking_call.h"

#include <cxxabi.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace rostrum::python {

void RaiseError(const Status& status) {
  const nb::object error =
      nb::module_::import_("rostrum.errors")
          .attr("create_error")(static_cast<int>(status.code()),
                                nb::bytes(status.message().data(), status.message().size()));
  PyErr_SetObject(error.type().ptr(), error.ptr());
  throw nb::python_error();
}

bool GilRelease::CheckSignals() {
  // Python runs signal handlers in the main thread only.
  if (has_exception_ || syscall(SYS_gettid) != getpid()) return has_exception_;
  AcquireGil();
  has_exception_ = PyErr_CheckSignals() != 0;
  thread_state_ = PyEval_SaveThread();
  return has_exception_;
}

void GilRelease::RunWithGil(const std::function<void()>& function) {
  if (has_exception_) return;
  AcquireGil();
  try {
    function();
  } catch (const abi::__forced_unwind&) {
    while (true) pause();  // As in AcquireGil. Other threads may still use the callers' frames.
  }
  thread_state_ = PyEval_SaveThread();
}

void GilRelease::AcquireGil() {
  try {
    PyEval_RestoreThread(thread_state_);
  } catch (const abi::__forced_unwind&) {
    // Before 3.14, a finalizing interpreter calls pthread_exit, whose unwinding cannot pass a
    // destructor. The process is about to exit.
    while (true) pause();
  }
}

}  // namespace rostrum::python
