// Conventions that all subcommands share: option types, error reports and exit codes.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum {

// Returns the process exit code for `code`, as listed in docs/cli.md.
int GetExitCode(ErrorCode code);

// Runs `action` when `command` is selected. If it fails, the program prints the error and exits
// with its exit code.
void SetAction(CLI::App& command, std::function<Status()> action);

// These options accept the units of base/units.h. A non-zero `value` is shown as the default.
// `value` must outlive `command`.
CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, uint64_t& value,
                           const std::string& description);
CLI::Option* AddDurationOption(CLI::App& command, const std::string& name, Duration& value,
                               const std::string& description);

// Adds --space. `path` stays empty if it is absent; ResolveSpacePath applies $ROSTRUM_SPACE.
CLI::Option* AddSpaceOption(CLI::App& command, std::string& path);

// The text of options, by their names with the leading dashes.
using OptionValues = std::map<std::string, std::string>;

// Returns the options of `command` and its groups that were given. Several values are joined with
// commas.
OptionValues GetGivenValues(const CLI::App& command);
// Returns arguments of the form --name=value, for the values that are not empty.
std::vector<std::string> FormatOptionValues(const OptionValues& values);

// Makes the integer options of `app` and its subcommands decimal. CLI11 would read a zero-padded
// step such as 000100 as octal, and -1 as the highest unsigned value.
void RequireDecimalIntegers(CLI::App& app);
// Does the same as a transform, for an option whose type name is not UINT.
CLI::Validator MakeUnsignedDecimalValidator();

// Parses the arguments that follow the program's name. CLI11 alone would expand "[a,b]" to the two
// values "a" and "b" in each option that takes several. Refuses an option whose value is empty, or
// is the name of another option.
void ParseLiteralArguments(CLI::App& app, std::vector<std::string> arguments);

// Adds an option whose text `parse` converts to a Result.
template <typename Value, typename Parser>
CLI::Option* AddParsedOption(CLI::App& command, const std::string& name, Value& value, Parser parse,
                             const std::string& description) {
  const auto assign_value = [name, &value, parse](const std::string& text) {
    const auto parsed = parse(text);
    if (!parsed.ok()) throw CLI::ValidationError(name, parsed.status().message());
    value = *parsed;
  };
  return command.add_option_function<std::string>(name, assign_value, description);
}

}  // namespace rostrum
