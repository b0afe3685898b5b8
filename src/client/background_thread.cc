#include "client/background_thread.h"

#include <link.h>
#include <pthread.h>

#include <cerrno>
#include <csignal>
#include <memory>
#include <span>
#include <tuple>

#include "base/errors.h"
#include "base/scope_exit.h"

namespace rostrum::client {
namespace {

void* RunThread(void* argument) {
  (*std::unique_ptr<std::function<void()>>(static_cast<std::function<void()>*>(argument)))();
  return nullptr;
}

// glibc takes these bytes, which include OpenMP's threadprivate arrays, out of each thread's stack.
size_t CountThreadLocalBytes() {
  size_t byte_count = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* module, size_t /*size*/, void* total) {
        for (const auto& segment : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
          if (segment.p_type != PT_TLS) continue;
          *static_cast<size_t*>(total) += segment.p_memsz + segment.p_align;
        }
        return 0;
      },
      &byte_count);
  return byte_count;
}

// They are fixed at the process's start. Counting them later could hang a forked child, because
// glibc does not reset the lock of dl_iterate_phdr, which any thread of the parent may have held.
size_t GetThreadLocalBytes() {
  static const size_t kByteCount = CountThreadLocalBytes();
  return kByteCount;
}
[[maybe_unused]] const size_t kThreadLocalBytesAtLoad = GetThreadLocalBytes();

}  // namespace

Status StartBackgroundThread(const char* name, std::function<void()> function) {
  sigset_t blocked_signals;
  sigset_t previous_mask;
  sigfillset(&blocked_signals);
  for (const int fault : {SIGBUS, SIGFPE, SIGILL, SIGSEGV}) sigdelset(&blocked_signals, fault);
  pthread_sigmask(SIG_SETMASK, &blocked_signals, &previous_mask);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  const ScopeExit clean_up([&] {
    pthread_attr_destroy(&attributes);
    pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  });
  size_t default_stack_size = 0;
  pthread_attr_getstacksize(&attributes, &default_stack_size);
  pthread_attr_setstacksize(&attributes, default_stack_size + GetThreadLocalBytes());

  auto start = std::make_unique<std::function<void()>>(std::move(function));
  pthread_t thread{};
  errno = pthread_create(&thread, &attributes, RunThread, start.get());
  if (errno != 0) return MakeSystemError(fmt::format("start thread {}", name));
  std::ignore = start.release();
  pthread_setname_np(thread, name);
  pthread_detach(thread);
  return {};
}

}  // namespace rostrum::client
