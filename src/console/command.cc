#include "console/command.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/errors.h"
#include "base/units.h"
#include "console/text.h"

namespace rostrum {
namespace {

// Removes leading zeros from `text`. Returns an error message, or an empty string.
template <typename Integer>
std::string NormalizeInteger(std::string& text) {
  Integer value = 0;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data(), end, value) != std::from_chars_result{end, std::errc()}) {
    return fmt::format("{:?} is not {} 64-bit integer", text,
                       std::is_signed_v<Integer> ? "a" : "an unsigned");
  }
  text = std::to_string(value);
  return "";
}

// Hides the form of an argument from CLI11. No argument of a program can contain this character.
constexpr char kLiteralGuard = '\0';

void AddLiteralGuards(std::string& argument) {
  if (argument.ends_with(']')) argument += kLiteralGuard;
  const size_t separator = argument.find('=');
  if (!argument.starts_with("--") || separator == std::string::npos) return;
  // CLI11 would take the argument after "--name=" as the value.
  const std::string_view value = std::string_view(argument).substr(separator + 1);
  if (value.empty() || value.starts_with("--")) argument.insert(separator + 1, 1, kLiteralGuard);
}

// An unset shell variable leaves an empty value or, without quotes, the next option in its
// position. Removes the guards from `value`. Returns an error message, or an empty string.
std::string NormalizeOptionValue(const CLI::App& command, const CLI::Option& option,
                                 std::string& value) {
  const bool is_option = value.starts_with("--") &&
                         command.get_option_no_throw(value.substr(0, value.find('='))) != nullptr;
  std::erase(value, kLiteralGuard);
  if (option.get_positional()) return "";
  if (is_option) return fmt::format("the value is missing before {:?}", value);
  return value.empty() ? "the value is empty" : "";
}

// `group` is `command`, or one of its option groups.
void AddValueNormalizers(const CLI::App& command, CLI::App& group) {
  for (CLI::Option* option : group.get_options()) {
    const auto normalize = [&command, option](std::string& value) {
      return NormalizeOptionValue(command, *option, value);
    };
    option->transform(CLI::Validator(normalize, ""));
  }
  for (CLI::App* child : group.get_subcommands({}))
    AddValueNormalizers(child->get_name().empty() ? command : *child, *child);
}

}  // namespace

OptionValues GetGivenValues(const CLI::App& command) {
  OptionValues values;
  // An option group is a subcommand without a name.
  for (const CLI::App* group : command.get_subcommands({})) {
    if (group->get_name().empty()) values.merge(GetGivenValues(*group));
  }
  for (const CLI::Option* option : command.get_options()) {
    if (option->count() > 0)
      values[option->get_name()] = fmt::to_string(fmt::join(option->reduced_results(), ","));
  }
  return values;
}

std::vector<std::string> FormatOptionValues(const OptionValues& values) {
  std::vector<std::string> arguments;
  for (const auto& [name, value] : values) {
    if (!value.empty()) arguments.push_back(fmt::format("{}={}", name, value));
  }
  return arguments;
}

CLI::Validator MakeUnsignedDecimalValidator() { return {NormalizeInteger<uint64_t>, ""}; }

void ParseLiteralArguments(CLI::App& app, std::vector<std::string> arguments) {
  for (std::string& argument : arguments) AddLiteralGuards(argument);
  AddValueNormalizers(app, app);
  std::ranges::reverse(arguments);  // CLI11 takes them from the back.
  app.parse(arguments);
}

void RequireDecimalIntegers(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name() + ":";  // Validators follow a colon.
    if (type.starts_with("INT:")) {
      option->transform(CLI::Validator(NormalizeInteger<int64_t>, ""));
    } else if (type.starts_with("UINT:")) {
      option->transform(MakeUnsignedDecimalValidator());
    }
  }
  for (CLI::App* command : app.get_subcommands({})) RequireDecimalIntegers(*command);
}

int GetExitCode(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOk:
      return 0;
    case ErrorCode::kInvalidArgument:
      return 2;
    case ErrorCode::kNotFound:
      return 3;
    case ErrorCode::kRetired:
      return 4;
    case ErrorCode::kLost:
      return 5;
    case ErrorCode::kBackpressure:
      return 6;
    case ErrorCode::kUnavailable:
    case ErrorCode::kNotLeader:
      return 7;
    case ErrorCode::kOutcomeUnknown:
      return 8;
    case ErrorCode::kAlreadyExists:
      return 9;
    case ErrorCode::kStaleSequence:
      return 10;
    case ErrorCode::kPermissionDenied:
      return 11;
    case ErrorCode::kIoError:
      return 12;
    case ErrorCode::kCorruption:
      return 13;
    case ErrorCode::kFenced:
      return 14;
    case ErrorCode::kCancelled:
      return 130;  // What a shell reports after SIGINT.
  }
  return 1;
}

void SetAction(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    const Status status = action();
    if (status.ok()) return;
    PrintError(fmt::format("{}: {}", GetErrorName(status.code()), status.message()));
    throw CLI::RuntimeError(GetExitCode(status.code()));
  });
}

CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, uint64_t& value,
                           const std::string& description) {
  return AddParsedOption(command, name, value, ParseSize, description)
      ->type_name("SIZE")
      ->default_str(value == 0 ? "" : FormatSize(value));
}

CLI::Option* AddDurationOption(CLI::App& command, const std::string& name, Duration& value,
                               const std::string& description) {
  const bool has_default = value != Duration::zero() && value != Duration::max();
  return AddParsedOption(command, name, value, ParseDuration, description)
      ->type_name("DURATION")
      ->default_str(has_default ? FormatDuration(value) : "");
}

CLI::Option* AddSpaceOption(CLI::App& command, std::string& path) {
  return command.add_option("--space", path, "Space directory (default: $ROSTRUM_SPACE)")
      ->type_name("DIR");
}

}  // namespace rostrum
