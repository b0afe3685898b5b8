#include "launch/local_space.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "launch/host_resources.h"
#include "launch/process_record.h"

namespace rostrum {
namespace {

// The arena is allocated at start, so a trial space takes little unless it is asked to.
constexpr uint64_t kMinDefaultRamBytes = 16 * kMiB;
constexpr uint64_t kMaxDefaultRamBytes = kGiB;

std::string MakeNodeName(uint32_t node_index) { return fmt::format("n{}", node_index); }

}  // namespace

FailureDomain ChooseLocalFailureDomain(const LocalSpaceOptions& options,
                                       uint32_t tolerated_failures) {
  const uint32_t used_rack_count = std::min(options.rack_count, options.node_count);
  return used_rack_count > 2 * tolerated_failures ? FailureDomain::kRack : FailureDomain::kNode;
}

LocalSpace::LocalSpace(SpaceDirectory space, LocalSpaceOptions options)
    : space_(std::move(space)),
      options_(std::move(options)),
      processes_(space_.path(), options_.is_daemon) {}

LocalSpace::~LocalSpace() {
  if (options_.is_daemon) processes_.DetachAll();
}

Result<SpaceStatus> LocalSpace::Start(const CallOptions& call) {
  std::map<std::string, uint32_t> indexes;
  for (uint32_t index = 0; index < options_.node_count; ++index) {
    if (!space_.IsNodeRemoved(MakeNodeName(index))) indexes[MakeNodeName(index)] = index;
  }
  std::set<std::string> names;
  for (const auto& [name, index] : indexes) names.insert(name);
  StartupMonitor monitor(
      space_, std::move(names),
      LimitMinNodeCount(options_.min_node_count, options_.node_count, indexes.size()), call);
  for (const auto& [name, index] : indexes) {
    if (IsRunningLocally(space_.path(), name)) {
      monitor.AddRunningNode(name);
      continue;
    }
    monitor.AddNode(name);
    if (const Status status = StartNode(index); !status.ok()) monitor.RecordFailure(name, status);
  }
  const auto check_exit = [&](const std::string& name) {
    if (FindProcess(name) != nullptr) return processes_.CheckRunning(name);
    // The node was running, but possibly only to finish its flush.
    if (IsRunningLocally(space_.path(), name)) return Status();
    if (space_.IsNodeRemoved(name)) return Status(ErrorCode::kUnavailable, "it was drained");
    return StartNode(indexes.at(name));
  };
  return monitor.WaitUntilReady(check_exit, [this] { processes_.KillAll(); });
}

Status LocalSpace::StartNode(uint32_t node_index) {
  // A process that has recorded its exit still locks its directory until it ends.
  PollUntil([this] { return !IsAnyProcessExiting(space_.path()); }, std::chrono::seconds(5));
  const std::string name = MakeNodeName(node_index);
  const Result<std::filesystem::path> data_directory = PrepareDataDirectory(options_.data_root);
  ROSTRUM_RETURN_IF_ERROR(data_directory);
  const auto spill_root = PrepareSpillDirectory(space_.settings().spill_directory, *data_directory);
  ROSTRUM_RETURN_IF_ERROR(spill_root);
  const uint64_t ram_bytes = options_.ram_bytes > 0
                                 ? options_.ram_bytes
                                 : std::clamp(GetDefaultRamBytes() / options_.node_count,
                                              kMinDefaultRamBytes, kMaxDefaultRamBytes);
  const uint64_t disk_bytes =
      options_.disk_bytes > 0
          ? options_.disk_bytes
          : GetDefaultDiskBytes(space_.GetNodeDirectory(*spill_root, name)) / options_.node_count;

  std::vector<std::string> arguments = {GetExecutablePath(),
                                        "node",
                                        "--space=" + space_.path().string(),
                                        "--name=" + name,
                                        "--data-dir=" + data_directory->string(),
                                        "--listen=127.0.0.1",
                                        "--log-to-space",
                                        fmt::format("--nodes-per-host={}", options_.node_count),
                                        fmt::format("--ram={}", ram_bytes),
                                        fmt::format("--disk={}", disk_bytes)};
  if (options_.rack_count > 0) {
    arguments.push_back(fmt::format("--rack=r{}", node_index % options_.rack_count));
  }
  // The last value of a repeated option applies.
  arguments.insert(arguments.end(), options_.node_arguments.begin(), options_.node_arguments.end());
  if (options_.edit_command) options_.edit_command(node_index, arguments);
  return processes_.Spawn(name, std::move(arguments));
}

Process* LocalSpace::FindProcess(const std::string& node_name) {
  return processes_.FindProcess(node_name);
}

}  // namespace rostrum
