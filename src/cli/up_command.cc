#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <memory>
#include <set>
#include <thread>

#include "base/trusted_files.h"
#include "cli/checkpoint_command.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"
#include "cli/status_source.h"
#include "console/interrupt.h"
#include "console/text.h"
#include "launch/local_space.h"
#include "launch/process_record.h"
#include "launch/remote_space.h"
#include "launch/slurm.h"
#include "launch/stop_space.h"
#include "protocol/json_file.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxHostfileBytes = 64 * kMiB;
// How long a node that has just been spawned may take to record its start, or its failure.
constexpr Duration kProcessRecordDelay = std::chrono::seconds(2);

struct UpArguments {
  std::string space;
  Duration timeout = kStartTimeout;
  SpaceSettings settings;
  uint32_t node_count = 0;
  uint32_t min_node_count = 0;
  uint32_t rack_count = 0;
  bool use_slurm = false;
  std::string hostfile;
  std::vector<Host>
      hosts;  // If not empty, they have been read already. A pipe cannot be read again.
  std::string ssh_command = "ssh -oBatchMode=yes -oConnectTimeout=20";
  std::optional<std::string> launcher_template;
  bool list_hosts = false;
  std::optional<std::string> checkpoint_directory;
  NodeOptions node;

  CLI::App* settings_group = nullptr;
  CLI::App* placement_group = nullptr;
  CLI::App* node_group = nullptr;
};

// A later `up` or a remote node can have another working directory.
OptionValues GetPortableValues(const CLI::App& group) {
  OptionValues values = GetGivenValues(group);
  for (const char* name : {"--data-dir", "--hostfile"}) {
    if (values.contains(name)) values[name] = fs::absolute(values[name]);
  }
  return values;
}

void ApplyDefaultValues(CLI::App& group, const OptionValues& values) {
  for (CLI::App* subgroup : group.get_subcommands({})) ApplyDefaultValues(*subgroup, values);
  for (CLI::Option* option : group.get_options()) {
    const auto value = values.find(option->get_name());
    const bool is_overridden =
        option->count() > 0 || std::ranges::any_of(option->get_excludes(), &CLI::Option::count);
    // Releases before 0.5 accepted and saved empty values.
    if (value != values.end() && !value->second.empty() && !is_overridden)
      option->add_result(value->second)->run_callback();
  }
}

Status CheckSettingsAreUnchanged(const UpArguments& arguments, const SpaceDirectory& space) {
  for (const auto& [name, value] : GetGivenValues(*arguments.settings_group)) {
    SpaceSettings settings = space.settings();
    CLI::App parser;
    AddSettingsOptions(parser, settings);
    ApplyDefaultValues(parser, {{name, value}});
    if (settings == space.settings()) continue;
    return MakeError(ErrorCode::kAlreadyExists,
                     "space {:?} exists with another value of {}; omit the option to resume it, or "
                     "delete it with `rostrum down --discard`",
                     space.path().string(), name);
  }
  return {};
}

LocalSpaceOptions MakeLocalOptions(const UpArguments& arguments) {
  return {.node_count = arguments.node_count,
          .rack_count = arguments.rack_count,
          .ram_bytes = arguments.node.ram_bytes,
          .disk_bytes = arguments.node.disk_bytes,
          .data_root = arguments.node.data_directory,
          .node_arguments = FormatOptionValues(GetPortableValues(*arguments.node_group)),
          .is_daemon = true,
          .min_node_count = arguments.min_node_count};
}

Result<std::vector<Host>> ListHosts(const UpArguments& arguments) {
  if (!arguments.hosts.empty()) return arguments.hosts;
  if (arguments.use_slurm) {
    Result<std::vector<Host>> hosts = ListSlurmHosts();
    ROSTRUM_RETURN_IF_ERROR(hosts);
    const Result<LeafSwitches> switches = ListLeafSwitches();
    ROSTRUM_RETURN_IF_ERROR(switches);
    AssignRacks(*switches, *hosts);
    return hosts;
  }
  if (arguments.hostfile.empty())
    return Status(ErrorCode::kInvalidArgument, "pass --nodes, --slurm or --hostfile");
  const Result<Bytes> text = ReadFile(arguments.hostfile, kMaxHostfileBytes);
  if (!text.ok())
    return Status(ErrorCode::kInvalidArgument, "--hostfile: " + text.status().message());
  return ParseHostfile(AsText(*text));
}

Status PrintHosts(const UpArguments& arguments) {
  const Result<std::vector<Host>> hosts = ListHosts(arguments);
  ROSTRUM_RETURN_IF_ERROR(hosts);
  std::vector<TableRow> rows;
  for (const Host& host : *hosts) rows.push_back({host.name, host.rack});
  fmt::print("{}", FormatTable(std::move(rows)));
  return {};
}

Result<SpaceStatus> StartNodes(const UpArguments& arguments, const SpaceDirectory& space) {
  const CallOptions call{arguments.timeout, IsInterrupted};
  if (arguments.node_count > 0) return LocalSpace(space, MakeLocalOptions(arguments)).Start(call);
  const Result<std::vector<Host>> hosts = ListHosts(arguments);
  ROSTRUM_RETURN_IF_ERROR(hosts);
  RemoteSpaceOptions options{
      .hosts = *hosts,
      .node_arguments = FormatOptionValues(GetPortableValues(*arguments.node_group)),
      .min_node_count = arguments.min_node_count};
  if (arguments.launcher_template) {
    const Result<RemoteLauncher> launcher =
        RemoteLauncher::ParseTemplate(*arguments.launcher_template);
    ROSTRUM_RETURN_IF_ERROR(launcher);
    options.launcher = *launcher;
  } else if (!arguments.use_slurm) {
    options.launcher = RemoteLauncher::CreateRemoteShell(arguments.ssh_command);
  } else {
    ROSTRUM_RETURN_IF_ERROR(CheckStepsCanOverlap());
  }
  return StartRemoteSpace(space, options, call);
}

std::set<std::string> ListNodeDirectories(const SpaceDirectory& space, bool omits_exited_nodes) {
  std::set<std::string> directories;
  for (const ProcessRecord& record : ListProcessRecords(space.path())) {
    if (record.pid != 0 || !omits_exited_nodes) directories.insert(record.node_directory);
  }
  return directories;
}

// The nodes of a command that fails or is killed keep running and take replicas, so the next `up`
// must start them too. Its options are not kept if it has added no node or data directory.
Result<SpaceStatus> SaveOptionsAndStartNodes(const UpArguments& arguments,
                                             const SpaceDirectory& space) {
  const fs::path path = space.path() / kSavedOptionsFile;
  const auto previous_values = ReadJsonFile<OptionValues>(path);
  OptionValues values = GetPortableValues(*arguments.placement_group);
  values.merge(GetPortableValues(*arguments.node_group));
  if (std::error_code error; fs::is_other(arguments.hostfile, error))
    values.erase("--hostfile");  // A pipe cannot be read again.
  if (previous_values.ok() && *previous_values == values) return StartNodes(arguments, space);
  const auto previous_directories = ListNodeDirectories(space, /*omits_exited_nodes=*/false);
  ROSTRUM_RETURN_IF_ERROR(WriteJsonFile(path, values));
  Result<SpaceStatus> status = StartNodes(arguments, space);
  if (status.ok() || !previous_values.ok()) return status;
  std::this_thread::sleep_for(kProcessRecordDelay);
  if (std::ranges::includes(previous_directories,
                            ListNodeDirectories(space, /*omits_exited_nodes=*/true)))
    std::ignore = WriteJsonFile(path, *previous_values);
  return status;
}

Result<SpaceStatus> ResumeSpace(const UpArguments& arguments, const SpaceDirectory& space) {
  ROSTRUM_RETURN_IF_ERROR(space.CheckIsPrivate());
  ROSTRUM_RETURN_IF_ERROR(CheckRestoreIsFinished(space.path()));
  if (arguments.checkpoint_directory) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "space {:?} exists, but --restore needs a new one; omit the option to resume "
                     "it, or delete it with `rostrum down --discard`",
                     space.path().string());
  }
  ROSTRUM_RETURN_IF_ERROR(CheckSettingsAreUnchanged(arguments, space));
  const auto saved_values = ReadJsonFile<OptionValues>(space.path() / kSavedOptionsFile);
  if (saved_values.code() != ErrorCode::kNotFound) {
    ROSTRUM_RETURN_IF_ERROR(saved_values);
    ApplyDefaultValues(*arguments.placement_group, *saved_values);
    ApplyDefaultValues(*arguments.node_group, *saved_values);
  }
  return SaveOptionsAndStartNodes(arguments, space);
}

Result<SpaceStatus> StartNewSpace(const UpArguments& arguments, const fs::path& path) {
  SpaceSettings settings = arguments.settings;
  if (!settings.failure_domain && arguments.node_count > 0) {
    settings.failure_domain =
        ChooseLocalFailureDomain(MakeLocalOptions(arguments), settings.tolerated_failures);
  }
  const Result<SpaceDirectory> space = SpaceDirectory::Create(path, settings);
  ROSTRUM_RETURN_IF_ERROR(space);
  ROSTRUM_RETURN_IF_ERROR(arguments.checkpoint_directory ? MarkRestoreStarted(*space)
                                                         : WriteAncestry(*space, {}));
  Result<SpaceStatus> status = SaveOptionsAndStartNodes(arguments, *space);
  // The next attempt may have other settings. The logs stay.
  if (!status.ok() && !space->IsInitialized()) std::ignore = DeleteSpace(*space);
  return status;
}

// Returns the highest tolerated_failures for which the new space has enough failure domains.
uint32_t GetToleratedFailuresLimit(const UpArguments& arguments) {
  size_t domain_count = std::max<size_t>(arguments.node_count, arguments.hosts.size());
  if (arguments.min_node_count > 0)
    domain_count = std::min<size_t>(domain_count, arguments.min_node_count);
  std::set<std::string> racks;
  for (const Host& host : arguments.hosts) racks.insert(host.rack);
  const size_t rack_count = std::max<size_t>(arguments.rack_count, racks.size());
  // A higher value must not cost the space its protection against the failure of a rack.
  const SpaceSettings& settings = arguments.settings;
  if (settings.failure_domain ? settings.failure_domain == FailureDomain::kRack
                              : rack_count > size_t{2} * settings.tolerated_failures) {
    domain_count = std::min(domain_count, rack_count);
  }
  return SubtractSaturating(domain_count, 1) / 2;
}

// Returns the tolerated_failures of a restored space for which the user has not chosen any.
Result<uint32_t> ChooseToleratedFailures(const UpArguments& arguments,
                                         const CheckpointManifest& manifest) {
  const uint32_t limit = GetToleratedFailuresLimit(arguments);
  // Undeclared streams follow a space that has too few nodes for any failure domain.
  const uint32_t node_limit =
      SubtractSaturating(std::max<size_t>(arguments.node_count, arguments.hosts.size()), 1) / 2;
  const uint32_t value = GetMaxToleratedFailures(manifest, limit, node_limit);
  if (value <= arguments.settings.tolerated_failures) return arguments.settings.tolerated_failures;
  if (value <= limit) return value;
  return MakeError(ErrorCode::kInvalidArgument,
                   "the checkpoint has streams with tolerated_failures={}, which needs {} failure "
                   "domains; add nodes or racks, choose a smaller --failure-domain, or lower their "
                   "protection with --tolerated-failures={}",
                   value, 2 * value + 1, limit);
}

Result<SpaceStatus> StartRestoredSpace(const UpArguments& arguments, const fs::path& path) {
  const fs::path directory = arguments.checkpoint_directory.value();
  const Result<OpenedCheckpoint> manifest = OpenCheckpoint(directory);
  ROSTRUM_RETURN_IF_ERROR(manifest);
  UpArguments restore_arguments = arguments;
  if (arguments.settings_group->count("--tolerated-failures") == 0) {
    if (arguments.node_count == 0) {
      const Result<std::vector<Host>> hosts = ListHosts(arguments);
      ROSTRUM_RETURN_IF_ERROR(hosts);
      restore_arguments.hosts = *hosts;
    }
    const Result<uint32_t> value = ChooseToleratedFailures(restore_arguments, *manifest);
    ROSTRUM_RETURN_IF_ERROR(value);
    restore_arguments.settings.tolerated_failures = *value;
    if (!std::ranges::all_of(manifest->streams, [](const ArchiveManifest& stream) {
          return stream.space_tolerated_failures.has_value();
        })) {
      fmt::print(stderr,
                 "warning: a checkpoint of release 0.2 does not record its space's "
                 "tolerated_failures; this space gets {}, and --tolerated-failures sets another "
                 "value\n",
                 *value);
    }
  }
  Result<SpaceStatus> status = StartNewSpace(restore_arguments, path);
  ROSTRUM_RETURN_IF_ERROR(status);
  const Result<SpaceDirectory> space = SpaceDirectory::Open(path);
  ROSTRUM_RETURN_IF_ERROR(space);
  ROSTRUM_RETURN_IF_ERROR(RestoreSpace(*space, directory, *manifest, arguments.timeout));
  // A node may have failed during the restore, which has succeeded even without this answer.
  const Result<SpaceStatus> later_status =
      StatusSource({{.space = path}, {kStatusTimeout}}).FetchStatus();
  return later_status.ok() ? later_status : status;
}

// Makes simultaneous commands run in turn, if the filesystem supports flock(2) and has room.
Result<FileDescriptor> LockSpace(const fs::path& path, Duration timeout) {
  for (const fs::path& directory : {path, path / kLogDirectory})
    ROSTRUM_RETURN_IF_ERROR(PreparePrivateDirectory(directory));
  Result<FileDescriptor> file =
      OpenTrustedFile(path / kLogDirectory / "up.lock", O_RDWR | O_CREAT | O_NOFOLLOW);
  if (!file.ok()) return FileDescriptor();
  const auto try_lock = [&] {
    return flock(file->get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK;
  };
  const bool is_locked = PollUntil([&] { return IsInterrupted() || try_lock(); }, timeout);
  if (IsInterrupted()) return Status(ErrorCode::kCancelled, "interrupted");
  if (is_locked) return file;
  return MakeError(ErrorCode::kUnavailable, "another `rostrum up` is still starting space {:?}",
                   path.string());
}

// The first start fixes the failure domain, and a resume on other hosts may have fewer of them.
Status CheckDomainCount(const SpaceStatus& status) {
  std::set<DomainId> domains;
  for (const NodeStatus& node : status.nodes) {
    if (node.entry.state != NodeState::kDead) domains.insert(node.entry.domain);
  }
  const uint32_t required_count = 2 * status.tolerated_failures + 1;
  if (domains.size() >= required_count) return {};
  const std::string shortage =
      fmt::format("the space needs {} failure domains of the kind \"{}\", but its nodes are in {}",
                  required_count, GetFailureDomainName(status.failure_domain), domains.size());
  if (domains.size() > status.tolerated_failures) {
    PrintError("warning: " + shortage);
    return {};
  }
  return MakeError(ErrorCode::kUnavailable,
                   "{}, so no put can succeed. They keep running: add hosts, or run `rostrum down` "
                   "and resume on other hosts or with other labels in a --hostfile",
                   shortage);
}

Status RunUp(const UpArguments& arguments) {
  const Result<fs::path> path = ResolveSpacePath(arguments.space);
  ROSTRUM_RETURN_IF_ERROR(path);
  InstallInterruptHandler();
  const Result<FileDescriptor> lock = LockSpace(*path, arguments.timeout);
  ROSTRUM_RETURN_IF_ERROR(lock);
  const Result<SpaceDirectory> space = SpaceDirectory::Open(*path);
  if (space.code() != ErrorCode::kNotFound) ROSTRUM_RETURN_IF_ERROR(space);
  const auto start_space = arguments.checkpoint_directory ? StartRestoredSpace : StartNewSpace;
  const Result<SpaceStatus> status =
      space.ok() ? ResumeSpace(arguments, *space) : start_space(arguments, *path);
  ROSTRUM_RETURN_IF_ERROR(status);
  ROSTRUM_RETURN_IF_ERROR(CheckDomainCount(*status));
  PrintReadiness(*status);
  return {};
}

void AddPlacementOptions(CLI::App& group, UpArguments& arguments) {
  CLI::Option* nodes =
      group.add_option("--nodes", arguments.node_count, "Run nodes n0, n1, ... on this host")
          ->check(CLI::Range(1U, kMaxLaunchedNodes));
  CLI::Option* racks =
      group.add_option("--racks", arguments.rack_count, "Label node i with rack r(i % RACKS)");
  CLI::Option* slurm =
      group.add_flag("--slurm", arguments.use_slurm, "Run one node per host of this Slurm job")
          ->excludes(nodes, racks);
  group.add_option("--hostfile", arguments.hostfile, "Run one node per line \"HOST [RACK]\"")
      ->type_name("FILE")
      ->excludes(nodes, racks, slurm);
  CLI::Option* ssh =
      group.add_option("--ssh", arguments.ssh_command, "Remote shell for --hostfile")
          ->type_name("COMMAND")
          ->capture_default_str();
  group
      .add_option("--launcher", arguments.launcher_template,
                  "Instead of --ssh: a command with {host} and {command}, run without a shell")
      ->type_name("TEMPLATE")
      ->excludes(nodes, racks, slurm, ssh);
  group
      .add_option("--min-nodes", arguments.min_node_count,
                  "Succeed without the nodes that fail, if this many run (default: all)")
      ->check(CLI::Range(1U, kMaxLaunchedNodes));
}

}  // namespace

void AddUpCommand(CLI::App& app) {
  const auto arguments = std::make_shared<UpArguments>();
  CLI::App& command =
      *app.add_subcommand("up", "Start or resume a space, and wait until it is ready");
  AddSpaceOption(command, arguments->space);
  AddDurationOption(command, "--timeout", arguments->timeout, "Time limit");
  command
      .add_option("--restore", arguments->checkpoint_directory,
                  "Fill the new space from a checkpoint")
      ->type_name("DIRECTORY");
  command.add_flag("--list-hosts", arguments->list_hosts,
                   "Only print the hosts that would be used");
  arguments->placement_group = command.add_option_group("Placement");
  AddPlacementOptions(*arguments->placement_group, *arguments);
  arguments->node_group = command.add_option_group("Nodes");
  AddSharedNodeOptions(*arguments->node_group, arguments->node);
  arguments->settings_group = command.add_option_group("Settings of a new space");
  AddSettingsOptions(*arguments->settings_group, arguments->settings);
  SetAction(command, [arguments] {
    return arguments->list_hosts ? PrintHosts(*arguments) : RunUp(*arguments);
  });
}

}  // namespace rostrum
