#include "node/node_directory.h"

#include <sys/file.h>

#include <cerrno>

#include "base/clock.h"
#include "base/errors.h"
#include "base/host.h"
#include "base/trusted_files.h"
#include "net/blocking_connect.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

Status CheckNameIsUnused(const SpaceDirectory& space, const NodeContact& previous) {
  const TimePoint deadline = Clock::now() + space.settings().GetSuspicionTimeout();
  if (!ConnectTcp(previous, Plane::kSession, space.token(), deadline).ok()) return {};
  return MakeError(ErrorCode::kAlreadyExists, "node {:?} is already running on host {:?} as pid {}",
                   previous.name, previous.host, previous.pid);
}

// Nodes that listen on the loopback interface of another host cannot be reached, so this process
// could neither join them nor find out that they run. It would only hide them from their clients.
Status CheckIsNotLocalToAnotherHost(const SpaceDirectory& space, const NodeContact& previous,
                                    const fs::path& directory) {
  const std::string& address = previous.endpoint.address;
  if (previous.host == GetHostName() || (!address.starts_with("127.") && address != "::1"))
    return {};
  // The host may have been renamed, or the data moved here.
  std::error_code error;
  const Result<std::vector<std::string>> local_names = space.ListNodeNames(GetHostName());
  if (fs::exists(directory, error) || (local_names.ok() && !local_names->empty())) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "node {:?} has its data on host {:?}, where it listens on loopback; start and "
                   "stop the space there",
                   previous.name, previous.host);
}

}  // namespace

Result<FileDescriptor> LockNodeDirectory(const SpaceDirectory& space,
                                         const fs::path& data_directory,
                                         const std::string& node_name) {
  const fs::path directory = space.GetNodeDirectory(data_directory, node_name);
  if (const Result<NodeContact> previous = space.ReadContact(node_name); previous.ok()) {
    ROSTRUM_RETURN_IF_ERROR(CheckNameIsUnused(space, *previous));
    ROSTRUM_RETURN_IF_ERROR(CheckIsNotLocalToAnotherHost(space, *previous, directory));
  }
  Result<FileDescriptor> lock = PreparePrivateDirectory(directory);
  if (lock.ok() && flock(lock->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return MakeError(ErrorCode::kAlreadyExists, "another process of node {:?} is using {}",
                     node_name, directory.string());
  }
  return lock;
}

}  // namespace rostrum
