#include "launch/run/orphans.h"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <string>

#include "launch/process.h"

namespace rostrum {
namespace {

// A process in an uninterruptible system call outlasts SIGKILL.
constexpr Duration kExitTimeout = std::chrono::seconds(10);

bool IsNodeProcess(pid_t pid) {
  std::ifstream arguments(fmt::format("/proc/{}/cmdline", pid));
  std::string program;
  std::string subcommand;
  std::getline(std::getline(arguments, program, '\0'), subcommand, '\0');
  return subcommand == "node" &&
         std::filesystem::path(program).filename().string().starts_with("rostrum");
}

std::set<pid_t> ListChildren() {
  std::set<pid_t> children;
  for (const pid_t pid : ListProcessIds()) {
    siginfo_t info{};
    if (waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT) == 0) children.insert(pid);
  }
  return children;
}

// After `program & exec rostrum run`, this process has children that belong to no command. The
// first call must precede the first command.
const std::set<pid_t>& GetInheritedSessions() {
  static const std::set<pid_t> kSessions = [] {
    std::set<pid_t> sessions = {getsid(0)};
    // A child that has yet to call setsid(2) will get its own id as that of its session.
    for (const pid_t pid : ListChildren()) sessions.insert({pid, getsid(pid)});
    return sessions;
  }();
  return kSessions;
}

}  // namespace

void AdoptOrphans() {
  GetInheritedSessions();
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

void ReapOrphans(pid_t command_pid) {
  while (true) {
    siginfo_t info{};
    waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT);
    if (info.si_pid == 0 || info.si_pid == command_pid) return;
    waitpid(info.si_pid, nullptr, WNOHANG);
  }
}

void KillOrphans() {
  const auto kill_children = [] {
    std::set<pid_t> children = ListChildren();
    std::erase_if(children, [](pid_t pid) {
      return GetInheritedSessions().contains(getsid(pid)) || IsNodeProcess(pid);
    });
    for (const pid_t pid : children) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, WNOHANG);
    }
    return children.empty();
  };
  PollUntil(kill_children, kExitTimeout);
}

}  // namespace rostrum
