#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <memory>

#include "base/clock.h"
#include "base/errors.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/version_report.h"
#include "cluster/stream_changes.h"
#include "console/text.h"

namespace rostrum {
namespace {

template <typename Count>
Result<Count> ParseCount(std::string_view text) {
  Count count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc() && end == text.end()) return count;
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is neither a count nor \"none\"", text);
}

Result<Durability> ParseDurability(std::string_view text) {
  if (boost::iequals(text, "memory")) return Durability::kMemory;
  if (boost::iequals(text, "disk")) return Durability::kDisk;
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is neither \"memory\" nor \"disk\"", text);
}

// Extends `parse` so that "none" removes the setting.
template <typename T>
auto AllowNone(Result<T> (*parse)(std::string_view)) {
  return [parse](std::string_view text) -> Result<std::optional<T>> {
    if (boost::iequals(text, "none")) return std::optional<T>();
    const Result<T> value = parse(text);
    ROSTRUM_RETURN_IF_ERROR(value);
    return std::optional(*value);
  };
}

// `groups` is a list of strings, or an optional one.
CLI::Option* AddGroupsOption(CLI::App& command, const std::string& name, auto& groups,
                             const std::string& description) {
  const auto set_groups = [name, &groups](const std::vector<std::string>& lists) {
    // The delimiter of CLI11 would drop an empty element, as in "$FIRST,$UNSET".
    std::vector<std::string> values;
    boost::split(values, boost::join(lists, ","), boost::is_any_of(","));
    for (std::string& value : values) boost::trim(value);
    if (std::ranges::count(values, "") > 0)
      throw CLI::ValidationError(name, "a group name is empty");
    const auto is_none = [](const std::string& value) { return boost::iequals(value, "none"); };
    if (std::erase_if(values, is_none) > 0 && !values.empty()) {
      throw CLI::ValidationError(name, "\"none\" cannot be combined with a group");
    }
    groups = std::move(values);
  };
  return command.add_option_function<std::vector<std::string>>(name, set_groups, description)
      ->type_name("GROUP,...")
      ->allow_extra_args(false);
}

void AddPolicyOptions(CLI::App& command, StreamUpdate& update) {
  AddGroupsOption(command, "--until-consumed", update.until_consumed,
                  "Keep a version until exactly these groups have acknowledged it")
      ->type_name("GROUP,...|none");
  AddParsedOption(command, "--keep-last", update.keep_last, AllowNone(ParseCount<uint64_t>),
                  "Keep this many newest versions of each name")
      ->type_name("COUNT|none");
  AddParsedOption(command, "--keep-steps", update.keep_steps, AllowNone(ParseCount<uint64_t>),
                  "Keep this many newest complete steps")
      ->type_name("COUNT|none");
  AddParsedOption(command, "--min-age", update.min_age, AllowNone(ParseDuration),
                  "Keep a version for at least this long")
      ->type_name("DURATION|none");
  AddParsedOption(command, "--tolerated-failures", update.tolerated_failures,
                  AllowNone(ParseCount<uint32_t>), "Protection level (default: that of the space)")
      ->type_name("COUNT|none");
  AddParsedOption(command, "--durability", update.durability, ParseDurability,
                  "Tier that replicas reach before a put is acknowledged")
      ->type_name("memory|disk");
  AddParsedOption(command, "--max-bytes", update.max_bytes, AllowNone(ParseSize),
                  "Quota on the total size of the live versions")
      ->type_name("SIZE|none");
}

Json ConvertToJson(const std::string& stream, const StreamInfo& info) {
  const auto convert_optional = [](const auto& value) { return value ? Json(*value) : Json(); };
  const StreamOptions& options = info.options;
  return {{"name", stream},
          {"until_consumed", options.until_consumed},
          {"keep_last", convert_optional(options.keep_last)},
          {"keep_steps", convert_optional(options.keep_steps)},
          {"min_age", options.min_age ? Json(ToSeconds(*options.min_age)) : Json()},
          {"tolerated_failures", convert_optional(options.tolerated_failures)},
          {"durability", options.durability == Durability::kDisk ? "disk" : "memory"},
          {"max_bytes", convert_optional(options.max_bytes)},
          {"closed", info.is_closed}};
}

std::string FormatStream(const StreamInfo& info) {
  const auto format_count = [](const auto& count) {
    return count ? std::to_string(*count) : "none";
  };
  const StreamOptions& options = info.options;
  const std::vector<std::string>& groups = options.until_consumed;
  return FormatTable({
      {"until_consumed", groups.empty() ? "none" : boost::join(groups, ", ")},
      {"keep_last", format_count(options.keep_last)},
      {"keep_steps", format_count(options.keep_steps)},
      {"min_age", options.min_age ? FormatDuration(*options.min_age) : "none"},
      {"tolerated_failures", format_count(options.tolerated_failures)},
      {"durability", std::string(options.durability == Durability::kDisk ? "disk" : "memory")},
      {"max_bytes", options.max_bytes ? FormatSize(*options.max_bytes) : "none"},
      {"state", std::string(info.is_closed ? "closed" : "open")},
  });
}

Status ShowStream(Client& client, const std::string& stream, bool json, const CallOptions& call) {
  const Result<StreamInfo> info = client.GetStream(stream, call);
  ROSTRUM_RETURN_IF_ERROR(info);
  if (json) {
    PrintJson(ConvertToJson(stream, *info));
  } else {
    fmt::print("{}", FormatStream(*info));
  }
  return {};
}

// A script may delete a stream before its first use, so a misspelt name is only a warning.
Status DeleteStream(Client& client, const std::string& stream, const CallOptions& call) {
  const Status status = client.GetStream(stream, call).status();
  if (status.code() == ErrorCode::kNotFound) PrintError(status.message());
  if (status.code() == ErrorCode::kUnavailable) return status;
  return client.DeleteStream(stream, call);
}

}  // namespace

void AddStreamCommands(CLI::App& app) {
  struct Arguments {
    std::string stream;
    StreamUpdate update;
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& parent =
      *app.add_subcommand("stream", "Create, show, update, close, reopen or delete a stream");
  parent.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("STREAM", arguments->stream, "Stream name")->required();
    return command;
  };

  CLI::App& create = add_command("create", "Declare a stream's retention and protection");
  AddPolicyOptions(create, arguments->update);
  SetClientAction(create, [arguments](Client& client, const CallOptions& call) {
    return client.CreateStream(arguments->stream, MergeUpdate({}, arguments->update), call);
  });
  CLI::App& show = add_command("show", "Print a stream's settings");
  show.add_flag("--json", arguments->json, "Print the settings as JSON");
  SetClientAction(show, [arguments](Client& client, const CallOptions& call) {
    return ShowStream(client, arguments->stream, arguments->json, call);
  });
  CLI::App& update = add_command("update", "Change the given settings of a stream");
  AddPolicyOptions(update, arguments->update);
  AddGroupsOption(update, "--add-group", arguments->update.add_groups,
                  "Also keep a version until these groups have acknowledged it");
  AddGroupsOption(update, "--remove-group", arguments->update.remove_groups,
                  "Stop keeping versions for these groups");
  update.add_flag("--force", arguments->update.force,
                  "Update even if retained versions can then retire");
  SetClientAction(update, [arguments](Client& client, const CallOptions& call) {
    return client.UpdateStream(arguments->stream, arguments->update, call);
  });
  SetClientAction(add_command("close", "Refuse puts, and end subscriptions after the last version"),
                  [arguments](Client& client, const CallOptions& call) {
                    return client.CloseStream(arguments->stream, call);
                  });
  SetClientAction(add_command("reopen", "Accept puts to a closed stream again"),
                  [arguments](Client& client, const CallOptions& call) {
                    return client.ReopenStream(arguments->stream, call);
                  });
  SetClientAction(add_command("delete", "Free a stream's versions and forget its names"),
                  [arguments](Client& client, const CallOptions& call) {
                    return DeleteStream(client, arguments->stream, call);
                  });
}

}  // namespace rostrum
