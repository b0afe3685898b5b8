#include "node/stop_signals.h"

#include <sys/resource.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <csignal>

#include "base/errors.h"

namespace rostrum {
namespace {

// False if nohup, a sanitizer or a profiler has chosen the disposition.
bool HasDefaultAction(int signal_number) {
  struct sigaction action {};
  return sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_DFL;
}

void IgnoreSignal(int signal_number) {
  if (HasDefaultAction(signal_number)) std::signal(signal_number, SIG_IGN);
}

// `ulimit -t` sets both limits alike, and the kernel then sends SIGKILL without a SIGXCPU first.
void ReserveCpuTimeForFlush() {
  constexpr rlim_t kMaxReserveSeconds = 600;
  rlimit limit{};
  if (getrlimit(RLIMIT_CPU, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  if (limit.rlim_max != RLIM_INFINITY)
    limit.rlim_cur -= std::min(limit.rlim_max / 4, kMaxReserveSeconds);
  setrlimit(RLIMIT_CPU, &limit);
}

}  // namespace

Result<FileDescriptor> InterceptSignals() {
  // With SIGPIPE and SIGXFSZ ignored, a closed pipe or a file size limit fails only one write.
  for (const int signal_number :
       {SIGUSR1, SIGUSR2, SIGALRM, SIGVTALRM, SIGPROF, SIGIO, SIGSTKFLT, SIGPIPE, SIGXFSZ}) {
    IgnoreSignal(signal_number);
  }
  for (int signal_number = SIGRTMIN; signal_number <= SIGRTMAX; ++signal_number)
    IgnoreSignal(signal_number);

  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  // A hardware fault and abort() override the mask, so it intercepts only what kill() sends.
  for (const int signal_number : {SIGHUP, SIGQUIT, SIGXCPU, SIGPWR, SIGABRT, SIGBUS, SIGFPE, SIGILL,
                                  SIGSEGV, SIGSYS, SIGTRAP}) {
    if (HasDefaultAction(signal_number)) sigaddset(&signals, signal_number);
  }
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.IsOpen()) return MakeSystemError("signalfd");
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  ReserveCpuTimeForFlush();
  return descriptor;
}

}  // namespace rostrum
