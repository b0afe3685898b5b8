#include "console/interrupt.h"

#include <atomic>
#include <csignal>
#include <initializer_list>

namespace rostrum {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

void InstallInterruptHandler(bool ignores_repeats) {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    sigaction(signal_number, nullptr, &action);
    if (signal_number == SIGHUP && action.sa_handler == SIG_IGN) continue;  // Under nohup.
    action.sa_handler = [](int) { is_interrupted = true; };
    action.sa_flags = ignores_repeats ? 0 : static_cast<int>(SA_RESETHAND);
    sigaction(signal_number, &action, nullptr);
  }
}

bool IsInterrupted() { return is_interrupted; }

}  // namespace rostrum
