#include "client/background_thread.h"

#include <pthread.h>

#include <csignal>
#include <system_error>
#include <thread>

#include "base/errors.h"
#include "base/scope_exit.h"

namespace rostrum::client {

Status StartBackgroundThread(const char* name, std::function<void()> function) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const ScopeExit restore_mask([&] { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); });
  try {
    std::thread([name, function = std::move(function)] {
      pthread_setname_np(pthread_self(), name);
      function();
    }).detach();
  } catch (const std::system_error& error) {
    return MakeError(ErrorCode::kIoError, "start thread {}: {}", name, error.what());
  }
  return {};
}

}  // namespace rostrum::client
