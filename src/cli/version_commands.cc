#include <cstdio>
#include <memory>

#include "base/errors.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/version_listing.h"
#include "cli/version_report.h"
#include "console/text.h"
#include "protocol/records.h"

namespace rostrum {
namespace {

void AddListCommand(CLI::App& app) {
  struct Arguments {
    std::string pattern = "*";
    bool lists_versions = false;
    std::string state;
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("ls", "List the latest version of each matching name");
  command.add_option("PATTERN", arguments->pattern, "A name or 'stream/prefix*' (default: all)");
  CLI::Option* versions =
      command.add_flag("--versions", arguments->lists_versions, "List every retained version");
  command.add_option("--state", arguments->state, "List only the versions in this state")
      ->transform(CLI::IsMember({"live", "lost"}, CLI::ignore_case))
      ->needs(versions);
  command.add_flag("--json", arguments->json, "Print one JSON object per line");
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) -> Status {
    if (arguments->lists_versions) {
      return PrintVersions(client, arguments->pattern, arguments->state, arguments->json, call);
    }
    Result<NameIterator> names = client.List(arguments->pattern);
    ROSTRUM_RETURN_IF_ERROR(names);
    while (true) {
      const Result<std::optional<VersionInfo>> info = names->GetNext(call);
      if (!info.ok() || !*info) return info.status();
      if (arguments->json) {
        PrintJson(ConvertToJson(**info));
      } else {
        fmt::print("{}\n", DescribeVersion(**info));
      }
    }
  });
}

std::string FormatDetails(const VersionInfo& info) {
  std::vector<TableRow> rows = {{"name", info.name}, {"version", std::to_string(info.version)}};
  if (info.step) rows.push_back({"step", std::to_string(*info.step)});
  rows.push_back({"size", fmt::format("{} ({})", info.size, FormatSize(info.size))});
  rows.push_back({"checksum", fmt::format("{:#018x}", info.checksum)});
  if (!info.attributes.empty()) rows.push_back({"attrs", info.attributes});
  if (info.lineage) {
    rows.push_back({"recipe", info.lineage->recipe});
    for (const auto& [name, version] : info.lineage->inputs) {
      rows.push_back({"input", fmt::format("{} version {}", name, version)});
    }
    if (!info.lineage->parameters.empty()) rows.push_back({"parameters", info.lineage->parameters});
    rows.push_back({"protection", GetProtectionName(info)});
  }
  for (const ReplicaInfo& replica : info.replicas) {
    rows.push_back({"replica", replica.node + (replica.rack.empty() ? "" : " in " + replica.rack)});
  }
  return FormatTable(std::move(rows));
}

void AddStatCommand(CLI::App& app) {
  struct Arguments {
    std::string name;
    VersionSelector selector;
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("stat", "Show a version's size, checksum and replicas");
  command.add_option("NAME", arguments->name, "Object name")->required();
  AddSelectorOptions(command, arguments->selector);
  command.add_flag("--json", arguments->json, "Print JSON");
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) -> Status {
    const Result<VersionInfo> info = client.Stat(arguments->name, arguments->selector, call);
    ROSTRUM_RETURN_IF_ERROR(info);
    if (arguments->json) {
      PrintJson(ConvertToJson(*info), 2);
    } else {
      fmt::print("{}", FormatDetails(*info));
    }
    return {};
  });
}

struct SubscribeArguments {
  std::vector<std::string> patterns;
  std::string group;
  std::string start = "earliest";
  std::optional<uint64_t> event_count;
  std::optional<uint32_t> max_in_flight;
  Duration ack_timeout = kNoTimeout;
  std::optional<uint32_t> max_deliveries;
  bool ack = false;
  bool complete_steps = false;
  bool json = false;
};

void PrintEvent(const Event& event, bool json) {
  const char* kind = GetEventKindName(event.kind);
  if (json) {
    Json value = {{"kind", kind},
                  {"name", event.name},
                  {"version", event.version},
                  {"last_version", event.last_version}};
    if (event.step || event.kind == EventKind::kRollback) {
      value["step"] = event.step ? Json(*event.step) : Json();
    }
    if (!event.group.empty()) value["delivery_count"] = event.delivery_count;
    if (!event.pattern.empty()) value["pattern"] = event.pattern;
    if (event.object) value.update(ConvertToJson(event.object->info));
    PrintJson(value);
  } else if (event.object) {
    fmt::print("{} {}\n", kind, DescribeVersion(event.object->info));
  } else if (event.kind == EventKind::kRollback) {
    fmt::print("{} {} to {}\n", kind,
               EscapeText(event.pattern.empty() ? event.name : event.pattern),
               event.step ? fmt::format("step {}", *event.step) : "the start");
  } else {
    fmt::print("{} {} versions {} to {}\n", kind, EscapeText(event.name), event.version,
               event.last_version);
  }
}

Status RunSubscribe(const SubscribeArguments& arguments, Client& client, const CallOptions& call) {
  const SubscribeOptions options{
      .group = arguments.group,
      .start = arguments.start == "latest" ? StartPosition::kLatest : StartPosition::kEarliest,
      .copy = false,
      .complete_steps = arguments.complete_steps,
      .max_in_flight = arguments.max_in_flight,
      .ack_timeout =
          arguments.ack_timeout == kNoTimeout ? std::nullopt : std::optional(arguments.ack_timeout),
      .max_deliveries = arguments.max_deliveries};
  Result<Subscription> subscription = client.Subscribe(arguments.patterns, options, call);
  ROSTRUM_RETURN_IF_ERROR(subscription);
  for (uint64_t count = 0; count != arguments.event_count && !subscription->HasEnded();) {
    const Result<std::optional<Event>> event = subscription->Poll({kNoTimeout});
    ROSTRUM_RETURN_IF_ERROR(event);
    if (!*event) continue;
    PrintEvent(**event, arguments.json);
    if (std::fflush(stdout) != 0) return MakeSystemError("write standard output");
    if (arguments.ack) ROSTRUM_RETURN_IF_ERROR(subscription->Ack(**event, call));
    ++count;
  }
  return {};
}

void AddSubscribeCommand(CLI::App& app) {
  const auto arguments = std::make_shared<SubscribeArguments>();
  CLI::App& command = *app.add_subcommand("subscribe", "Print the events of matching names");
  command.add_option("PATTERN", arguments->patterns, "Names or 'stream/prefix*'")->required();
  CLI::Option* group = command.add_option("--group", arguments->group, "Join this group");
  command.add_flag("--ack", arguments->ack, "Acknowledge each event after printing it")
      ->needs(group);
  command
      .add_option("--max-in-flight", arguments->max_in_flight,
                  "Hold at most this many unacknowledged events")
      ->needs(group);
  AddDurationOption(command, "--ack-timeout", arguments->ack_timeout,
                    "Deliver an event again if it stays unacknowledged for this long")
      ->needs(group);
  command
      .add_option("--max-deliveries", arguments->max_deliveries,
                  "Park a version whose delivery has failed this often")
      ->needs(group);
  command.add_option("--start", arguments->start, "First version of each name")
      ->transform(CLI::IsMember({"earliest", "latest"}, CLI::ignore_case))
      ->capture_default_str();
  command.add_flag("--complete-steps", arguments->complete_steps,
                   "Print a version only once its step is complete");
  command.add_option("--count", arguments->event_count, "Exit after this many events");
  command.add_flag("--json", arguments->json, "Print one JSON object per line");
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) {
    return RunSubscribe(*arguments, client, call);
  });
}

void AddAckCommand(CLI::App& app) {
  struct Arguments {
    std::string name;
    Version version = 0;
    std::string group;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("ack", "Acknowledge a version for a group");
  command.add_option("NAME", arguments->name, "Object name")->required();
  command.add_option("VERSION,--version", arguments->version, "Version")->required();
  command.add_option("--group", arguments->group, "Group name")->required();
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) {
    return client.Ack(arguments->name, arguments->version, arguments->group, call);
  });
}

void AddRetireCommand(CLI::App& app) {
  struct Arguments {
    std::string name;
    std::optional<Version> version;
    std::optional<int64_t> step;
    bool retires_lost_versions = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("retire", "Retire one version, all after a step, or all lost ones");
  command
      .add_option("NAME", arguments->name, "Object name, or a pattern with --after-step or --lost")
      ->required();
  CLI::Option* version = command.add_option("VERSION,--version", arguments->version, "Version");
  command.add_option("--after-step", arguments->step, "Retire every version with a higher step")
      ->excludes(version);
  command.add_flag("--lost", arguments->retires_lost_versions, "Retire every lost version")
      ->excludes(version)
      ->excludes("--after-step");
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) -> Status {
    if (arguments->version) return client.Retire(arguments->name, *arguments->version, call);
    if (arguments->step) return client.RetireAfterStep(arguments->name, *arguments->step, call);
    if (arguments->retires_lost_versions) return RetireLostVersions(client, arguments->name, call);
    return {ErrorCode::kInvalidArgument, "pass VERSION, --after-step or --lost"};
  });
}

void AddCompleteStepCommand(CLI::App& app) {
  struct Arguments {
    std::string pattern;
    uint64_t name_count = 0;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("find-complete-step",
                                          "Print the newest step that enough names have published");
  command.add_option("PATTERN", arguments->pattern, "A name or 'stream/prefix*'")->required();
  command.add_option("--name-count", arguments->name_count, "Number of names")->required();
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) -> Status {
    const auto step = client.FindCompleteStep(arguments->pattern, arguments->name_count, call);
    ROSTRUM_RETURN_IF_ERROR(step);
    if (!*step) {
      return MakeError(ErrorCode::kNotFound, "no step is readable for {} names that match {:?}",
                       arguments->name_count, arguments->pattern);
    }
    fmt::print("{}\n", **step);
    return {};
  });
}

void AddBeginRunCommand(CLI::App& app) {
  struct Arguments {
    std::string stream;
    uint64_t name_count = 0;
    bool accepts_loss = false;
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(
      "begin-run", "Begin a stream's next run, and print its id and the step to resume from");
  command.add_option("STREAM", arguments->stream, "Stream name")->required();
  command.add_option("--name-count", arguments->name_count, "Number of names in a complete step")
      ->required();
  command.add_flag("--accept-loss", arguments->accepts_loss,
                   "Skip and retire a lost step, although its holders may still have it");
  command.add_flag("--json", arguments->json, "Print JSON");
  SetClientAction(command, [arguments](Client& client, const CallOptions& call) -> Status {
    const BeginRunOptions options{arguments->accepts_loss ? LossPolicy::kAccept
                                                          : LossPolicy::kFail};
    const Result<Run> run =
        client.BeginRun(arguments->stream, arguments->name_count, options, call);
    ROSTRUM_RETURN_IF_ERROR(run);
    if (arguments->json) {
      PrintJson({{"id", run->id},
                 {"step", run->step ? Json(*run->step) : Json()},
                 {"names", run->names}});
    } else {
      fmt::print("{}{}\n", run->id, run->step ? fmt::format(" {}", *run->step) : "");
    }
    return {};
  });
}

}  // namespace

void AddVersionCommands(CLI::App& app) {
  AddListCommand(app);
  AddStatCommand(app);
  AddSubscribeCommand(app);
  AddAckCommand(app);
  AddRetireCommand(app);
  AddCompleteStepCommand(app);
  AddBeginRunCommand(app);
}

}  // namespace rostrum
