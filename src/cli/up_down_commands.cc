#include <algorithm>
#include <map>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"
#include "console/interrupt.h"
#include "console/text.h"
#include "launch/local_space.h"
#include "launch/stop_space.h"
#include "protocol/json_file.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

// Holds the options of the last successful `up`, which are the defaults of the next one.
constexpr std::string_view kSavedOptionsFile = "up-options.json";

using OptionValues = std::map<std::string, std::string>;

struct UpArguments {
  std::string space;
  Duration timeout = kStartTimeout;
  SpaceSettings settings;
  uint32_t node_count = 0;
  uint32_t rack_count = 0;
  NodeOptions node;

  CLI::App* settings_group = nullptr;
  CLI::App* placement_group = nullptr;
  CLI::App* node_group = nullptr;
};

OptionValues GetGivenValues(const CLI::App& group) {
  OptionValues values;
  for (const CLI::Option* option : group.get_options()) {
    if (option->count() > 0) values[option->get_name()] = option->results().back();
  }
  // A later `up` or a remote node can have another working directory.
  for (const char* name : {"--data-dir", "--hostfile"}) {
    if (values.contains(name)) values[name] = fs::absolute(values[name]);
  }
  return values;
}

void ApplySavedValues(CLI::App& group, const OptionValues& values) {
  for (CLI::Option* option : group.get_options()) {
    const auto value = values.find(option->get_name());
    const bool is_overridden =
        option->count() > 0 || std::ranges::any_of(option->get_excludes(), &CLI::Option::count);
    if (value != values.end() && !is_overridden) option->add_result(value->second)->run_callback();
  }
}

Status CheckSettingsAreUnchanged(const UpArguments& arguments, const SpaceDirectory& space) {
  const SpaceSettings& given = arguments.settings;
  const SpaceSettings& stored = space.settings();
  for (const auto& [name, is_equal] :
       {std::pair{"--tolerated-failures", given.tolerated_failures == stored.tolerated_failures},
        std::pair{"--failure-domain", given.failure_domain == stored.failure_domain},
        std::pair{"--failure-timeout", given.failure_timeout == stored.failure_timeout},
        std::pair{"--shards", given.shard_count == stored.shard_count}}) {
    if (is_equal || arguments.settings_group->count(name) == 0) continue;
    return MakeError(ErrorCode::kAlreadyExists,
                     "space {:?} exists with another value of {}; omit the option to resume it, or "
                     "delete it with `rostrum down --discard`",
                     space.path().string(), name);
  }
  return {};
}

LocalSpaceOptions MakeLocalOptions(const UpArguments& arguments) {
  LocalSpaceOptions options{.node_count = arguments.node_count,
                            .rack_count = arguments.rack_count,
                            .ram_bytes = arguments.node.ram_bytes,
                            .disk_bytes = arguments.node.disk_bytes,
                            .data_root = arguments.node.data_directory,
                            .is_daemon = true};
  for (const auto& [name, value] : GetGivenValues(*arguments.node_group)) {
    options.node_arguments.push_back(fmt::format("{}={}", name, value));
  }
  return options;
}

Result<SpaceStatus> StartNodes(const UpArguments& arguments, const SpaceDirectory& space) {
  const CallOptions call{arguments.timeout, IsInterrupted};
  if (arguments.node_count == 0) return Status(ErrorCode::kInvalidArgument, "pass --nodes");
  LocalSpace local_space(space, MakeLocalOptions(arguments));
  Result<SpaceStatus> status = local_space.Start(call);
  if (status.ok()) local_space.Detach();
  return status;
}

Result<SpaceStatus> ResumeSpace(const UpArguments& arguments, const SpaceDirectory& space) {
  ROSTRUM_RETURN_IF_ERROR(CheckSettingsAreUnchanged(arguments, space));
  const auto saved_values = ReadJsonFile<OptionValues>(space.path() / kSavedOptionsFile);
  if (saved_values.code() != ErrorCode::kNotFound) {
    ROSTRUM_RETURN_IF_ERROR(saved_values);
    ApplySavedValues(*arguments.placement_group, *saved_values);
    ApplySavedValues(*arguments.node_group, *saved_values);
  }
  return StartNodes(arguments, space);
}

Result<SpaceStatus> StartNewSpace(const UpArguments& arguments, const fs::path& path) {
  SpaceSettings settings = arguments.settings;
  if (!settings.failure_domain && arguments.node_count > 0) {
    settings.failure_domain =
        ChooseLocalFailureDomain(MakeLocalOptions(arguments), settings.tolerated_failures);
  }
  const Result<SpaceDirectory> space = SpaceDirectory::Create(path, settings);
  ROSTRUM_RETURN_IF_ERROR(space);
  Result<SpaceStatus> status = StartNodes(arguments, *space);
  // The next attempt may have other settings. The logs stay.
  if (!status.ok()) std::ignore = DeleteSpace(*space);
  return status;
}

Status RunUp(const UpArguments& arguments) {
  const Result<fs::path> path = ResolveSpacePath(arguments.space);
  ROSTRUM_RETURN_IF_ERROR(path);
  const Result<SpaceDirectory> space = SpaceDirectory::Open(*path);
  if (space.code() != ErrorCode::kNotFound) ROSTRUM_RETURN_IF_ERROR(space);
  InstallInterruptHandler();
  const Result<SpaceStatus> status =
      space.ok() ? ResumeSpace(arguments, *space) : StartNewSpace(arguments, *path);
  ROSTRUM_RETURN_IF_ERROR(status);
  fmt::print("Ready: {}\n", DescribeProtection(*status));

  OptionValues values = GetGivenValues(*arguments.placement_group);
  values.merge(GetGivenValues(*arguments.node_group));
  return WriteJsonFile(*path / kSavedOptionsFile, values);
}

Status RunDown(const std::string& space_path, const StopOptions& options) {
  const Result<SpaceDirectory> space = OpenSpace(space_path);
  if (space.code() == ErrorCode::kNotFound && fs::is_directory(*ResolveSpacePath(space_path))) {
    fmt::print("The directory holds no space.\n");  // A repeated `down --discard` succeeds.
    return {};
  }
  ROSTRUM_RETURN_IF_ERROR(space);
  const Result<std::vector<std::string>> unconfirmed_names = StopSpace(*space, options);
  ROSTRUM_RETURN_IF_ERROR(unconfirmed_names);
  if (!unconfirmed_names->empty()) {
    PrintError(
        "warning: nodes on other hosts did not confirm their exit, and may be dead or "
        "frozen: " +
        SummarizeList(*unconfirmed_names));
  }
  fmt::print("Stopped. {}\n",
             options.discard ? "The data is deleted." : "`rostrum up` resumes the space.");
  return options.discard ? RemoveRecursively(space->path() / kSavedOptionsFile) : Status();
}

}  // namespace

void AddUpCommand(CLI::App& app) {
  const auto arguments = std::make_shared<UpArguments>();
  CLI::App& command =
      *app.add_subcommand("up", "Start or resume a space, and wait until it is ready");
  AddSpaceOption(command, arguments->space);
  AddDurationOption(command, "--timeout", arguments->timeout, "Time limit");

  CLI::App& placement = *command.add_option_group("Placement");
  placement.add_option("--nodes", arguments->node_count, "Run nodes n0, n1, ... on this host")
      ->check(CLI::Range(1U, kMaxLaunchedNodes));
  placement.add_option("--racks", arguments->rack_count, "Label node i with rack r(i % RACKS)");
  arguments->placement_group = &placement;
  arguments->node_group = command.add_option_group("Nodes");
  AddSharedNodeOptions(*arguments->node_group, arguments->node);
  arguments->settings_group = command.add_option_group("Settings of a new space");
  AddSettingsOptions(*arguments->settings_group, arguments->settings);
  SetAction(command, [arguments] { return RunUp(*arguments); });
}

void AddDownCommand(CLI::App& app) {
  struct Arguments {
    std::string space;
    StopOptions options{.timeout = std::chrono::minutes(10)};
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("down", "Flush RAM to disk and stop every node");
  AddSpaceOption(command, arguments->space);
  command.add_flag("--discard", arguments->options.discard,
                   "Delete the data and the space instead");
  AddDurationOption(command, "--timeout", arguments->options.timeout, "Time limit");
  SetAction(command, [arguments] { return RunDown(arguments->space, arguments->options); });
}

}  // namespace rostrum
