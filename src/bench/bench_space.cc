#include "bench/bench_space.h"

#include <algorithm>
#include <cstdlib>

#include "base/errors.h"
#include "base/file.h"
#include "client/admin_client.h"
#include "console/interrupt.h"
#include "console/text.h"
#include "launch/host_resources.h"

namespace rostrum {

void AddBenchSpaceOptions(CLI::App& command, BenchSpaceOptions& options) {
  CLI::Option* space =
      command.add_option("--space", options.space_path, "Run on this space instead of a local one");
  space->type_name("DIR");
  command
      .add_option("--history-dir", options.history_directory, "Keep the history in this directory")
      ->type_name("DIR");
  LocalSpaceOptions& local = options.local;
  for (CLI::Option* option : {
           command.add_option("--nodes", local.node_count, "Node count")
               ->capture_default_str()
               ->check(CLI::Range(1, 10000)),
           command.add_option("--racks", local.rack_count, "Rack count")->capture_default_str(),
           AddSizeOption(command, "--ram", local.ram_bytes,
                         "Arena per node (default: from the load)"),
           AddSizeOption(command, "--disk", local.disk_bytes, "Spill limit per node"),
           command.add_option("--data-dir", local.data_root, "Directory for the nodes' files")
               ->type_name("DIR"),
           command
               .add_option("--tolerated-failures", options.settings.tolerated_failures,
                           "Protection level")
               ->capture_default_str(),
           AddDurationOption(command, "--failure-timeout", options.settings.failure_timeout,
                             "Silence after which a node is dead"),
           command.add_option(
               "--node-argument", local.node_arguments,
               "Further option of `rostrum node`, as in --node-argument=--threads=2"),
       }) {
    option->group("Local space")->excludes(space);
  }
}

Result<std::unique_ptr<BenchSpace>> BenchSpace::Start(const BenchSpaceOptions& options) {
  const Result<std::filesystem::path> root = PrepareDataDirectory(options.local.data_root);
  ROSTRUM_RETURN_IF_ERROR(root);
  std::string directory = *root / "bench-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeSystemError("create " + directory);

  auto space = std::make_unique<BenchSpace>();
  space->temporary_directory_ = directory;
  space->history_directory_ = options.history_directory.empty()
                                  ? space->temporary_directory_ / "history"
                                  : std::filesystem::absolute(options.history_directory);
  if (options.space_path.empty()) {
    ROSTRUM_RETURN_IF_ERROR(space->StartLocalSpace(options));
  } else {
    space->path_ = std::filesystem::absolute(options.space_path);
  }
  return space;
}

Status BenchSpace::StartLocalSpace(const BenchSpaceOptions& options) {
  path_ = temporary_directory_ / "space";
  LocalSpaceOptions local = options.local;
  local.data_root = temporary_directory_ / "data";
  if (options.link_rate > 0) {
    auto network = ShapedNetwork::Create({local.node_count, options.link_rate});
    ROSTRUM_RETURN_IF_ERROR(network);
    network_ = std::move(*network);
    local.edit_command = [this, edit_command = local.edit_command](
                             uint32_t node_index, std::vector<std::string>& arguments) {
      if (edit_command) edit_command(node_index, arguments);
      network_->WrapNodeCommand(node_index, arguments);
    };
  }
  SpaceSettings settings = options.settings;
  settings.failure_domain = ChooseLocalFailureDomain(local, settings.tolerated_failures);
  Result<SpaceDirectory> directory = SpaceDirectory::Create(path_, settings);
  ROSTRUM_RETURN_IF_ERROR(directory);
  LocalSpace& nodes = local_space_.emplace(std::move(*directory), std::move(local));
  return nodes.Start({kStartTimeout, IsInterrupted}).status();
}

BenchSpace::~BenchSpace() {
  local_space_.reset();
  if (temporary_directory_.empty()) return;
  std::ignore =
      RemoveRecursively(keeps_diagnostics_ ? temporary_directory_ / "data" : temporary_directory_);
}

Result<SpaceStatus> BenchSpace::FetchStatus(const std::string& node) const {
  const auto client = AdminClient::Connect({path_, node}, {kDefaultTimeout, IsInterrupted});
  ROSTRUM_RETURN_IF_ERROR(client);
  return (*client)->Call(session::StatusRequest{.timeout = std::chrono::seconds(1)});
}

Status BenchSpace::ReplaceNode(const std::string& node) {
  const Result<SpaceDirectory> directory = SpaceDirectory::Open(path_);
  ROSTRUM_RETURN_IF_ERROR(directory);
  ROSTRUM_RETURN_IF_ERROR(
      RemoveRecursively(directory->GetNodeDirectory(temporary_directory_ / "data", node)));
  return local_space()->Start({kStartTimeout, IsInterrupted}).status();
}

void BenchSpace::KeepDiagnostics() {
  keeps_diagnostics_ = !std::filesystem::is_empty(temporary_directory_);
  PrintError("the history is in " + history_directory_.string());
  if (local_space_)
    PrintError("the node logs are in " + GetLogPath(path_, "n0").parent_path().string());
}

std::vector<NodeContact> ListUpNodes(const SpaceStatus& status) {
  std::vector<NodeContact> nodes;
  for (const NodeStatus& node : status.nodes) {
    if (node.entry.state == NodeState::kUp) nodes.push_back(node.entry.contact);
  }
  std::ranges::sort(nodes, {}, [](const NodeContact& node) {
    return std::pair(node.name.size(), std::string_view(node.name));
  });
  return nodes;
}

bool LeadsShard(const SpaceStatus& status, const std::string& node) {
  return std::ranges::count(status.shards, node, &RaftGroupSummary::leader) > 0;
}

}  // namespace rostrum
