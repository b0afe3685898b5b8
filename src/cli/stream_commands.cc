#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <memory>

#include "base/errors.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/options.h"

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

void AddPolicyOptions(CLI::App& command, StreamUpdate& update) {
  const auto set_groups = [&update](std::vector<std::string> groups) {
    std::erase(groups, "");
    update.until_consumed = std::move(groups);
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--until-consumed", set_groups, "Keep a version until these groups have acknowledged it")
      ->type_name("GROUP,...")
      ->delimiter(',')
      ->allow_extra_args(false);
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

StreamOptions ApplyToDefaults(const StreamUpdate& update) {
  StreamOptions options;
  if (update.until_consumed) options.until_consumed = *update.until_consumed;
  if (update.keep_last) options.keep_last = *update.keep_last;
  if (update.keep_steps) options.keep_steps = *update.keep_steps;
  if (update.min_age) options.min_age = *update.min_age;
  if (update.tolerated_failures) options.tolerated_failures = *update.tolerated_failures;
  if (update.durability) options.durability = *update.durability;
  if (update.max_bytes) options.max_bytes = *update.max_bytes;
  return options;
}

}  // namespace

void AddStreamCommands(CLI::App& app) {
  struct Arguments {
    std::string stream;
    StreamUpdate update;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& parent = *app.add_subcommand("stream", "Create, update, close or delete a stream");
  parent.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("STREAM", arguments->stream, "Stream name")->required();
    return command;
  };

  CLI::App& create = add_command("create", "Declare a stream's retention and protection");
  AddPolicyOptions(create, arguments->update);
  SetClientAction(create, [arguments](Client& client, const CallOptions& call) {
    return client.CreateStream(arguments->stream, ApplyToDefaults(arguments->update), call);
  });
  CLI::App& update = add_command("update", "Change the given settings of a stream");
  AddPolicyOptions(update, arguments->update);
  SetClientAction(update, [arguments](Client& client, const CallOptions& call) {
    return client.UpdateStream(arguments->stream, arguments->update, call);
  });
  SetClientAction(add_command("close", "Refuse puts, and end subscriptions after the last version"),
                  [arguments](Client& client, const CallOptions& call) {
                    return client.CloseStream(arguments->stream, call);
                  });
  SetClientAction(add_command("delete", "Free a stream's versions and forget its names"),
                  [arguments](Client& client, const CallOptions& call) {
                    return client.DeleteStream(arguments->stream, call);
                  });
}

}  // namespace rostrum
