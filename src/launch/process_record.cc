#include "launch/process_record.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <iterator>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/errors.h"
#include "base/file.h"
#include "base/host.h"
#include "protocol/json_file.h"
#include "protocol/space_directory.h"

namespace rostrum {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProcessRecord, name, host, pid, start_stamp,
                                                node_directory, min_member_count, error,
                                                shared_directory)

namespace {

namespace fs = std::filesystem;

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

std::map<fs::path, ProcessRecord> ReadRecordFiles(const fs::path& directory) {
  std::map<fs::path, ProcessRecord> records;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    Result<ProcessRecord> record = ReadJsonFile<ProcessRecord>(entry->path());
    if (record.ok() && !record->start_stamp.empty()) records[entry->path()] = *std::move(record);
  }
  return records;
}

}  // namespace

bool ProcessRecord::IsRunningLocally() const {
  return pid > 0 && !start_stamp.empty() && ReadStartStamp(pid) == start_stamp;
}

void ProcessRecord::SendSignal(int signal_number) const {
  if (IsRunningLocally()) kill(pid, signal_number);
}

ProcessRecord MakeProcessRecord(const std::string& name, const fs::path& node_directory) {
  return {name, GetHostName(), getpid(), ReadStartStamp(getpid()), node_directory};
}

Status WriteProcessRecord(const fs::path& space_path, const ProcessRecord& record) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(space_path / kProcessRecordDirectory));
  return WriteJsonFile(space_path / kProcessRecordDirectory / EscapeLabel(record.name), record);
}

Result<ProcessRecord> ReadProcessRecord(const fs::path& space_path, const std::string& name) {
  return ReadJsonFile<ProcessRecord>(space_path / kProcessRecordDirectory / EscapeLabel(name));
}

bool IsRunningLocally(const fs::path& space_path, const std::string& name) {
  const Result<ProcessRecord> record = ReadProcessRecord(space_path, name);
  return record.ok() && record->IsRunningLocally();
}

std::vector<ProcessRecord> ListProcessRecords(const fs::path& space_path) {
  std::vector<ProcessRecord> records;
  for (auto& [path, record] : ReadRecordFiles(space_path / kProcessRecordDirectory)) {
    // Release 0.1 also recorded its srun, without a node directory.
    if (!record.node_directory.empty()) records.push_back(std::move(record));
  }
  std::ranges::sort(records, {}, &ProcessRecord::name);
  return records;
}

Status RemoveProcessRecords(const fs::path& space_path) {
  const fs::path directory = space_path / kProcessRecordDirectory;
  for (const auto& [path, record] : ReadRecordFiles(directory))
    ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(path));
  rmdir(directory.c_str());  // It stays if it has files of the user.
  return {};
}

void LockUntilExit(const fs::path& space_path) {
  // The descriptor is never closed.
  const int directory = open((space_path / kProcessRecordDirectory).c_str(), O_RDONLY | O_CLOEXEC);
  if (directory >= 0) flock(directory, LOCK_SH | LOCK_NB);
}

bool IsAnyProcessExiting(const fs::path& space_path) {
  const Result<FileDescriptor> directory = OpenFile(space_path / kProcessRecordDirectory, O_RDONLY);
  return directory.ok() && flock(directory->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace rostrum
