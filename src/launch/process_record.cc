#include "launch/process_record.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/errors.h"
#include "base/file.h"
#include "base/host.h"
#include "protocol/json_file.h"
#include "protocol/space_directory.h"

namespace rostrum {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessRecord, name, host, pid, start_stamp, node_directory)

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRecordDirectory = "processes";

// Returns the boot id and the start time of `pid`, or an empty string if it has exited.
std::string ReadStartStamp(pid_t pid) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::string stat;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), stat, '\0');
  // The indexes count from field 3 of proc_pid_stat(5), which follows the command name.
  constexpr size_t kState = 0;
  constexpr size_t kThreadCount = 17;
  constexpr size_t kStartTime = 19;
  std::istringstream stream(stat.substr(stat.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  // The main thread is a zombie before the last thread has released the sockets and locks.
  if (fields.size() <= kStartTime || (fields[kState] == "Z" && fields[kThreadCount] == "1"))
    return "";
  return boot_id + "/" + fields[kStartTime];
}

}  // namespace

bool ProcessRecord::IsRunningLocally() const {
  return pid > 0 && !start_stamp.empty() && ReadStartStamp(pid) == start_stamp;
}

void ProcessRecord::SendSignal(int signal_number) const {
  if (IsRunningLocally()) kill(pid, signal_number);
}

Status WriteProcessRecord(const fs::path& space_path, const std::string& name, pid_t pid,
                          const fs::path& node_directory) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(space_path / kRecordDirectory));
  return WriteJsonFile(
      space_path / kRecordDirectory / EscapeLabel(name),
      ProcessRecord{name, GetHostName(), pid, ReadStartStamp(pid), node_directory});
}

Result<ProcessRecord> ReadProcessRecord(const fs::path& space_path, const std::string& name) {
  return ReadJsonFile<ProcessRecord>(space_path / kRecordDirectory / EscapeLabel(name));
}

bool IsRunningLocally(const fs::path& space_path, const std::string& name) {
  const Result<ProcessRecord> record = ReadProcessRecord(space_path, name);
  return record.ok() && record->IsRunningLocally();
}

std::vector<ProcessRecord> ListProcessRecords(const fs::path& space_path) {
  std::vector<ProcessRecord> records;
  std::error_code error;
  for (fs::directory_iterator entry(space_path / kRecordDirectory, error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    if (auto record = ReadJsonFile<ProcessRecord>(entry->path()); record.ok()) {
      records.push_back(*std::move(record));
    }
  }
  std::ranges::sort(records, {}, &ProcessRecord::name);
  return records;
}

Status RemoveProcessRecords(const fs::path& space_path) {
  return RemoveRecursively(space_path / kRecordDirectory);
}

}  // namespace rostrum
