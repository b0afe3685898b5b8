#include "bench/limited_cgroup.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "base/errors.h"
#include "base/file.h"
#include "store/cgroup_limits.h"

namespace rostrum {
namespace {

Status WriteSetting(const std::filesystem::path& path, const std::string& value) {
  const Result<FileDescriptor> file = OpenFile(path, O_WRONLY);
  return file.ok() ? WriteAt(*file, 0, AsBytes(value)) : file.status();
}

}  // namespace

LimitedCgroup::LimitedCgroup(const std::string& name)
    : name_(fmt::format("rostrum-{}-{}", getpid(), name)) {}

LimitedCgroup::~LimitedCgroup() {
  for (const std::filesystem::path& directory : directories_) rmdir(directory.c_str());
}

Status LimitedCgroup::LimitDiskRate(const std::filesystem::path& directory,
                                    uint64_t bytes_per_second) {
  const Result<std::string> disk_number = FindDiskNumber(directory);
  ROSTRUM_RETURN_IF_ERROR(disk_number);
  const Result<std::filesystem::path> cgroup = CreateChild("blkio");
  ROSTRUM_RETURN_IF_ERROR(cgroup);
  const std::string limit = fmt::format("{} {}", *disk_number, bytes_per_second);
  ROSTRUM_RETURN_IF_ERROR(WriteSetting(*cgroup / "blkio.throttle.read_bps_device", limit));
  return WriteSetting(*cgroup / "blkio.throttle.write_bps_device", limit);
}

Status LimitedCgroup::LimitMemory(uint64_t byte_count) {
  const Result<std::filesystem::path> cgroup = CreateChild("memory");
  ROSTRUM_RETURN_IF_ERROR(cgroup);
  return WriteSetting(*cgroup / "memory.limit_in_bytes", std::to_string(byte_count));
}

void LimitedCgroup::WrapCommand(std::vector<std::string>& arguments) const {
  for (const std::filesystem::path& directory : directories_) {
    arguments.insert(arguments.begin(),
                     {"sh", "-c", R"(echo $$ > "$0" && exec "$@")", directory / "cgroup.procs"});
  }
}

Result<std::filesystem::path> LimitedCgroup::CreateChild(const std::string& controller) {
  const std::string marker = fmt::format(":{}:/", controller);
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const size_t position = line.find(marker);
    if (position == std::string::npos) continue;
    const std::filesystem::path directory = std::filesystem::path("/sys/fs/cgroup") / controller /
                                            line.substr(position + marker.size()) / name_;
    if (mkdir(directory.c_str(), S_IRWXU) != 0)
      return MakeSystemError("mkdir " + directory.string());
    return directories_.emplace_back(directory);
  }
  return MakeError(ErrorCode::kInvalidArgument, "the limit needs the {} controller of cgroup v1",
                   controller);
}

}  // namespace rostrum
