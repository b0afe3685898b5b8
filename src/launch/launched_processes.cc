#include "launch/launched_processes.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <fstream>
#include <future>

#include "base/clock.h"
#include "base/file.h"
#include "client/admin_client.h"
#include "console/text.h"

namespace rostrum {
namespace {

constexpr size_t kMaxReportedLogs = 3;
constexpr size_t kMaxReportedLines = 12;
constexpr Duration kTerminationTimeout = std::chrono::seconds(5);

std::string ReadLastLines(const std::filesystem::path& path, uint64_t min_offset) {
  std::ifstream file(path);
  file.seekg(static_cast<std::streamoff>(min_offset));
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back("\n  " + line);
    if (lines.size() > kMaxReportedLines) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, ""));
}

}  // namespace

std::filesystem::path GetLogPath(const std::filesystem::path& space_path, std::string_view name) {
  return space_path / "logs" / fmt::format("{}.log", name);
}

std::string ReadSocketName(const SpaceDirectory& space, std::string_view node_name) {
  const Result<NodeContact> contact = space.ReadContact(node_name);
  return contact.ok() ? contact->socket_name : "";
}

Result<SpaceStatus> InitializeSpace(const std::filesystem::path& space_path,
                                    uint32_t expected_node_count, const CallOptions& call) {
  const TimePoint deadline = AddTimeout(Clock::now(), call.timeout);
  const auto admin = AdminClient::Connect({.space = space_path}, call);
  ROSTRUM_RETURN_IF_ERROR(admin);
  return (*admin)->Call(session::InitRequest{.expected_node_count = expected_node_count,
                                             .timeout = GetRemainingTime(Clock::now(), deadline)});
}

Status LaunchedProcesses::Spawn(const std::string& name, std::vector<std::string> arguments,
                                const std::string& failure_marker) {
  entries_.erase(name);
  const std::filesystem::path log_path = GetLogPath(space_path_, name);
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(log_path.parent_path()));
  std::error_code error;
  const uint64_t log_size = std::filesystem::file_size(log_path, error);
  Result<Process> process = Process::Spawn(
      {.arguments = std::move(arguments), .output_path = log_path, .is_daemon = is_daemon_});
  ROSTRUM_RETURN_IF_ERROR(process);
  entries_.emplace(name, Entry{*std::move(process), error ? 0 : log_size, failure_marker});
  return {};
}

Process* LaunchedProcesses::FindProcess(const std::string& name) {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : &entry->second.process;
}

Result<SpaceStatus> LaunchedProcesses::WaitUntilReady(uint32_t expected_node_count,
                                                      const CallOptions& call) {
  std::atomic<bool> is_cancelled = false;
  std::future<Result<SpaceStatus>> initialization = std::async(std::launch::async, [&] {
    return InitializeSpace(space_path_, expected_node_count,
                           {call.timeout, [&] { return is_cancelled.load(); }});
  });
  Status status;
  while (status.ok()) {
    const bool is_done =
        initialization.wait_for(std::chrono::milliseconds(50)) == std::future_status::ready;
    status = CheckAllRunning();
    if (call.is_interrupted && call.is_interrupted()) {
      status = {ErrorCode::kCancelled, "interrupted before the space was ready"};
    } else if (status.ok() && is_done) {
      Result<SpaceStatus> space_status = initialization.get();
      if (space_status.ok()) return space_status;
      status = space_status.status();
    }
  }
  is_cancelled = true;
  TerminateAll();
  return status;
}

void LaunchedProcesses::DetachAll() {
  for (auto& [name, entry] : entries_) entry.process.Detach();
}

Status LaunchedProcesses::CheckAllRunning() {
  std::vector<std::string> failed_names;
  std::string logs;
  for (auto& [name, entry] : entries_) {
    const std::optional<int> exit_code = entry.process.PollExitCode();
    if (!exit_code && entry.failure_marker.empty()) continue;
    const std::filesystem::path log_path = GetLogPath(space_path_, name);
    const std::string last_lines = ReadLastLines(log_path, entry.log_offset);
    if (!exit_code && last_lines.find(entry.failure_marker) == std::string::npos) continue;
    failed_names.push_back(name);
    if (failed_names.size() > kMaxReportedLogs) continue;
    logs += exit_code ? fmt::format("\n{} exited with code {}; ", name, *exit_code) : "\n";
    logs += fmt::format("{} ends with:{}", log_path.string(), last_lines);
  }
  if (failed_names.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "{} failed to start{}", SummarizeList(failed_names),
                   logs);
}

void LaunchedProcesses::TerminateAll() {
  // SIGTERM lets a launcher end its remote processes.
  for (auto& [name, entry] : entries_) entry.process.SendSignal(SIGTERM);
  const auto has_exited = [](auto& item) { return item.second.process.PollExitCode().has_value(); };
  PollUntil([&] { return std::ranges::all_of(entries_, has_exited); }, kTerminationTimeout);
  entries_.clear();
}

}  // namespace rostrum
