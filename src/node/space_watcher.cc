#include "node/space_watcher.h"

#include <sys/stat.h>

#include <cerrno>
#include <optional>

#include "base/host.h"
#include "base/polling_thread.h"

namespace rostrum {
namespace {

// A directory that is moved away and back, or restored, is missing for a moment.
constexpr int kConfirmationCount = 2;

// Returns the device of `path`, or of its nearest ancestor that exists.
std::optional<dev_t> FindDevice(std::filesystem::path path) {
  struct stat attributes {};
  for (; stat(path.c_str(), &attributes) != 0; path = path.parent_path()) {
    if (errno != ENOENT || !path.has_relative_path()) return std::nullopt;
  }
  return attributes.st_dev;
}

bool IsRemoved(const SpaceDirectory& space) {
  const Result<SpaceDirectory> current = SpaceDirectory::Open(space.path());
  if (current.ok()) return current->token() != space.token();
  // A cleaner of old files may delete the settings alone, which the user can restore.
  const Result<std::vector<std::string>> node_names = space.ListNodeNames(GetHostName());
  return current.code() == ErrorCode::kNotFound && node_names.ok() && node_names->empty();
}

}  // namespace

std::jthread WatchSpaceDirectory(const SpaceDirectory& space, std::function<void()> on_removed) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(space.path(), error);
  auto poll = [&space, path, device = FindDevice(path), on_removed = std::move(on_removed),
               removal_count = 0]() mutable {
    const bool is_removed = IsRemoved(space) && device && FindDevice(path) == device;
    removal_count = is_removed ? removal_count + 1 : 0;
    if (removal_count == kConfirmationCount) on_removed();
    return (is_removed ? 1 : 3) * space.settings().failure_timeout;
  };
  return StartPollingThread("space-watcher", std::move(poll));
}

}  // namespace rostrum
