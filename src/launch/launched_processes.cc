#include "launch/launched_processes.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <deque>
#include <fstream>

#include "base/errors.h"
#include "base/trusted_files.h"
#include "protocol/space_directory.h"

namespace rostrum {
namespace {

constexpr size_t kMaxReportedLines = 12;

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
  return space_path / kLogDirectory / fmt::format("{}.log", EscapeLabel(name));
}

Status LaunchedProcesses::Spawn(const std::string& name, std::vector<std::string> arguments) {
  entries_.erase(name);
  const std::filesystem::path log_path = GetLogPath(space_path_, name);
  ROSTRUM_RETURN_IF_ERROR(PreparePrivateDirectory(log_path.parent_path()));
  ROSTRUM_RETURN_IF_ERROR(OpenTrustedFile(log_path, O_RDWR | O_CREAT));
  std::error_code error;
  const uint64_t log_size = std::filesystem::file_size(log_path, error);
  Result<Process> process = Process::Spawn(
      {.arguments = std::move(arguments), .output_path = log_path, .is_daemon = is_daemon_});
  ROSTRUM_RETURN_IF_ERROR(process);
  entries_.emplace(name, Entry{*std::move(process), error ? 0 : log_size});
  return {};
}

Process* LaunchedProcesses::FindProcess(const std::string& name) {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : &entry->second.process;
}

void LaunchedProcesses::DetachAll() {
  for (auto& [name, entry] : entries_) entry.process.Detach();
}

Status LaunchedProcesses::CheckRunning(const std::string& name) {
  Entry& entry = entries_.at(name);
  const std::optional<int> exit_code = entry.process.PollExitCode();
  if (!exit_code) return {};
  const std::filesystem::path log_path = GetLogPath(space_path_, name);
  return MakeError(ErrorCode::kUnavailable, "the node exited with code {}; {} ends with:{}",
                   *exit_code, log_path.string(), ReadLastLines(log_path, entry.log_offset));
}

}  // namespace rostrum
