#include "cli/options.h"

#include <filesystem>
#include <memory>
#include <utility>

#include "base/errors.h"

namespace rostrum {

void AddSettingsOptions(CLI::App& command, SpaceSettings& settings) {
  command
      .add_option("--tolerated-failures", settings.tolerated_failures,
                  "Failure domains that may fail at once without loss")
      ->capture_default_str();
  AddParsedOption(command, "--failure-domain", settings.failure_domain, ParseFailureDomain,
                  "Unit of failure (default: rack if there are enough racks)")
      ->type_name("rack|host|node");
  AddDurationOption(command, "--failure-timeout", settings.failure_timeout,
                    "Silence after which a node is declared dead");
  AddDurationOption(command, "--worker-timeout", settings.worker_timeout,
                    "Time for which a version awaits a worker of its recipe before it is lost");
  command.add_option("--shards", settings.shard_count,
                     "Directory shard count (default: derived from the node count)");
  AddSizeOption(command, "--shard-memory", settings.shard_memory_bytes,
                "Memory budget of each directory shard");
  AddSpillDirectoryOption(command, settings.spill_directory);
}

void AddSpillDirectoryOption(CLI::App& command, std::string& spill_directory) {
  const auto make_absolute = [](const std::string& text) -> Result<std::string> {
    std::error_code error;
    const std::filesystem::path path = std::filesystem::absolute(text, error);
    if (error) return MakeError(ErrorCode::kInvalidArgument, "{:?}: {}", text, error.message());
    // A trailing slash makes no difference.
    return (path / "").parent_path().string();
  };
  AddParsedOption(command, "--spill-dir", spill_directory, make_absolute,
                  "For hosts without a disk: spill to this shared directory, and save the logs "
                  "there at a stop. --data-dir may then be in RAM")
      ->type_name("DIR");
}

void AddSharedNodeOptions(CLI::App& command, NodeOptions& options) {
  AddSizeOption(command, "--ram", options.ram_bytes,
                "RAM tier per node (default: a quarter of the memory limit)");
  AddSizeOption(command, "--disk", options.disk_bytes,
                "Disk tier per node (default: half of the free space)");
  command.add_option("--max-copies", options.max_copy_count,
                     "Object copies per node (default: derived from the memory limit)");
  command
      .add_option("--data-dir", options.data_directory,
                  "Directory on a local disk (default: /var/tmp/rostrum-UID)")
      ->type_name("DIR");
  command
      .add_option("--listen", options.listen,
                  "Network for all traffic, or several adapters separated by commas")
      ->type_name("INTERFACE|CIDR|ADDRESS,...");
  command.add_option("--port", options.port, "TCP port (default: a free port)");
  command.add_option("--threads", options.thread_count,
                     "Transfer threads per node (default: derived from the core count)");
  command.add_flag("--allow-any-filesystem", options.allows_any_filesystem,
                   "Accept a --data-dir or --spill-dir on any filesystem");
  for (CLI::Option* option : {
           command.add_flag_callback(
               "--no-huge-pages", [&options] { options.use_huge_pages = false; },
               "Build the arena from base pages"),
           command.add_flag("--lru-eviction", options.use_lru_eviction,
                            "Spill and evict by recency instead of next use"),
           command.add_flag("--local-spill-only", options.use_local_spill_only,
                            "Never move replicas to idle nodes"),
           command.add_flag("--unpaced-spill", options.use_unpaced_spill,
                            "Let spill saturate the disk"),
           command.add_flag("--idle-peer-placement", options.use_idle_peer_placement,
                            "Place replicas without regard to consumers"),
       }) {
    option->group("Alternative designs");
  }
}

void AddConnectionOptions(CLI::App& command, ConnectionArguments& arguments) {
  AddSpaceOption(command, arguments.connect.space);
  command
      .add_option("--node", arguments.connect.node,
                  "Node to connect to (default: one on this host)")
      ->type_name("NAME");
  AddDurationOption(command, "--timeout", arguments.call.timeout, "Time limit of each request");
}

void SetClientAction(CLI::App& command, std::function<Status(Client&, const CallOptions&)> action) {
  const auto arguments = std::make_shared<ConnectionArguments>();
  AddConnectionOptions(command, *arguments);
  SetAction(command, [arguments, action = std::move(action)] {
    Result<Client> client = Client::Connect(arguments->connect, arguments->call);
    return client.ok() ? action(*client, arguments->call) : client.status();
  });
}

Result<SpaceDirectory> OpenSpace(const std::string& path) {
  const Result<std::filesystem::path> resolved_path = ResolveSpacePath(path);
  ROSTRUM_RETURN_IF_ERROR(resolved_path);
  return SpaceDirectory::Open(*resolved_path);
}

}  // namespace rostrum
