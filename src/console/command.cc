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

// No argument of a program can contain this character.
constexpr char kBracketGuard = '\0';

void RemoveBracketGuards(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    option->transform([](std::string text) {
      std::erase(text, kBracketGuard);
      return text;
    });
  }
  for (CLI::App* command : app.get_subcommands({})) RemoveBracketGuards(*command);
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
  for (std::string& argument : arguments) {
    if (argument.ends_with(']')) argument += kBracketGuard;
  }
  RemoveBracketGuards(app);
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
