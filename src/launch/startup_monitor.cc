#include "launch/startup_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "client/admin_client.h"
#include "console/text.h"
#include "launch/process.h"

namespace rostrum {
namespace {

constexpr size_t kMaxReportedErrors = 3;
// A poll can read a file per node from the shared filesystem, so it takes this part of the time.
constexpr int kPollDutyCycleDivisor = 20;

}  // namespace

std::string ReadSocketName(const SpaceDirectory& space, std::string_view node_name) {
  const Result<NodeContact> contact = space.ReadContact(node_name);
  return contact.ok() ? contact->socket_name : "";
}

Result<SpaceStatus> InitializeSpace(const std::filesystem::path& space_path,
                                    uint32_t expected_node_count, const CallOptions& call,
                                    uint32_t planned_node_count) {
  const TimePoint deadline = AddTimeout(Clock::now(), call.timeout);
  const auto admin = AdminClient::Connect({.space = space_path}, call);
  ROSTRUM_RETURN_IF_ERROR(admin);
  return (*admin)->Call(session::InitRequest{.expected_node_count = expected_node_count,
                                             .timeout = GetRemainingTime(Clock::now(), deadline),
                                             .planned_node_count = planned_node_count});
}

StartupMonitor::StartupMonitor(const SpaceDirectory& space, std::set<std::string> node_names,
                               uint32_t min_node_count, const CallOptions& call)
    : space_(space),
      node_names_(std::move(node_names)),
      min_node_count_(min_node_count == 0 ? node_count_ : min_node_count),
      is_interrupted_(call.is_interrupted),
      deadline_(AddTimeout(Clock::now(), call.timeout)),
      launch_deadline_(min_node_count_ < node_count_ ? AddTimeout(Clock::now(), call.timeout / 2)
                                                     : deadline_) {}

void StartupMonitor::AddNode(const std::string& name) {
  previous_socket_names_[name] = ReadSocketName(space_, name);
}

void StartupMonitor::RecordFailure(const std::string& name, const Status& error) {
  failures_[name] = error;
  previous_socket_names_.erase(name);
}

CallOptions StartupMonitor::GetLaunchOptions() const {
  return {GetRemainingTime(Clock::now(), launch_deadline_), is_interrupted_};
}

Result<SpaceStatus> StartupMonitor::WaitUntilReady(const ExitCheck& check_exit,
                                                   const std::function<void()>& stop_nodes) {
  Result<SpaceStatus> status = WaitForEnoughNodes(check_exit);
  const std::string failures = DescribeFailures();
  if (status.ok()) {
    if (!failures.empty() && min_node_count_ < node_count_) PrintError("warning: " + failures);
    return status;
  }
  std::string message = status.status().message();
  if (!failures.empty()) message += "; " + failures;
  if (space_.IsInitialized()) {
    message +=
        "\nThe nodes that started keep running. Repeat `rostrum up`, with --min-nodes to "
        "omit the others, or stop them with `rostrum down`.";
  } else {
    stop_nodes();
  }
  return Status(status.code(), message);
}

Result<SpaceStatus> StartupMonitor::WaitForEnoughNodes(const ExitCheck& check_exit) {
  while (!IsCancelled()) {
    const size_t failure_count = failures_.size();
    const uint32_t remaining_count = node_count_ - failure_count;
    if (remaining_count < min_node_count_) {
      return MakeError(ErrorCode::kUnavailable, "at most {} of the {} required nodes can run",
                       remaining_count, min_node_count_);
    }
    const bool expects_all = Clock::now() < launch_deadline_;
    const CallOptions call{
        GetRemainingTime(Clock::now(), expects_all ? launch_deadline_ : deadline_), [&] {
          PollExits(check_exit);
          return IsCancelled() || failures_.size() > failure_count;
        }};
    const uint32_t required_count = expects_all ? remaining_count : min_node_count_;
    Result<SpaceStatus> status = InitializeSpace(space_.path(), required_count, call, node_count_);
    if (const Status readiness = status.ok() ? CheckReadyCount(*status, required_count) : Status();
        !readiness.ok()) {
      status = readiness;
      PollUntil(call.is_interrupted, space_.settings().GetSuspicionTimeout());
    }
    // The node that serves the request can fail too.
    const bool may_retry = status.code() == ErrorCode::kUnavailable && Clock::now() < deadline_;
    if (!may_retry && status.code() != ErrorCode::kCancelled) return status;
  }
  return Status(ErrorCode::kCancelled, "interrupted before the space was ready");
}

Status StartupMonitor::CheckReadyCount(const SpaceStatus& status, uint32_t required_count) const {
  const auto ready_count = std::ranges::count_if(status.nodes, [this](const NodeStatus& node) {
    return node.is_ready && !node.is_suspect && node_names_.contains(node.entry.contact.name);
  });
  if (ready_count >= required_count) return {};
  return MakeError(ErrorCode::kUnavailable, "only {} of the {} expected nodes have joined",
                   ready_count, required_count);
}

void StartupMonitor::PollExits(const ExitCheck& check_exit) {
  const TimePoint start_time = Clock::now();
  if (start_time < next_poll_time_) return;
  for (const auto& [name, socket_name] : std::map(previous_socket_names_)) {
    if (const Status status = check_exit(name); !status.ok()) RecordFailure(name, status);
  }
  next_poll_time_ = start_time + (Clock::now() - start_time) * kPollDutyCycleDivisor;
}

std::string StartupMonitor::DescribeFailures() const {
  std::vector<std::string> names;
  std::string errors;
  for (const auto& [name, error] : failures_) {
    names.push_back(name);
    if (names.size() <= kMaxReportedErrors)
      errors += fmt::format("\n{}: {}", name, error.message());
  }
  for (const auto& [name, socket_name] : previous_socket_names_) {
    if (Clock::now() >= launch_deadline_ && ReadSocketName(space_, name) == socket_name)
      names.push_back(name);
  }
  return names.empty() ? "" : fmt::format("{} failed to start{}", SummarizeList(names), errors);
}

}  // namespace rostrum
