#include "launch/ssh.h"

#include <boost/algorithm/string/replace.hpp>

#include "base/clock.h"
#include "base/errors.h"
#include "base/parallel.h"
#include "launch/process.h"

namespace rostrum {
namespace {

constexpr size_t kMaxConnections = 64;

Status RunRemoteCommand(std::vector<std::string> arguments, const RemoteCommand& command,
                        const CallOptions& call) {
  if (call.timeout == Duration::zero() || (call.is_interrupted && call.is_interrupted())) {
    return MakeError(ErrorCode::kCancelled, "{}: not contacted before the timeout", command.host);
  }
  arguments.push_back(command.host);
  for (const std::string& argument : command.arguments) {
    arguments.push_back(fmt::format("'{}'", boost::replace_all_copy(argument, "'", R"('\'')")));
  }
  const Result<std::string> output = RunProgram(arguments, call);
  if (output.ok()) return {};
  return MakeError(ErrorCode::kUnavailable, "{}: {}", command.host, output.status().message());
}

}  // namespace

std::vector<Status> RunRemoteCommands(const std::vector<std::string>& ssh_command,
                                      const std::vector<RemoteCommand>& commands,
                                      const CallOptions& call) {
  const TimePoint deadline = AddTimeout(Clock::now(), call.timeout);
  std::vector<Status> statuses(commands.size());
  RunInParallel(commands.size(), kMaxConnections, [&](size_t index) {
    statuses[index] =
        RunRemoteCommand(ssh_command, commands[index],
                         {GetRemainingTime(Clock::now(), deadline), call.is_interrupted});
  });
  return statuses;
}

}  // namespace rostrum
