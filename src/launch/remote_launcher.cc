#include "launch/remote_launcher.h"

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/tokenizer.hpp>

#include "base/errors.h"

namespace rostrum {
namespace {

constexpr std::string_view kHostPlaceholder = "{host}";
constexpr std::string_view kCommandPlaceholder = "{command}";

// Quotes only what needs it, because a launcher such as pbs_tmrsh has no shell to remove quotes.
std::string QuoteArgument(const std::string& argument) {
  const auto is_plain = boost::is_alnum(std::locale::classic()) || boost::is_any_of("%+,-./:=@_");
  if (!argument.empty() && boost::all(argument, is_plain)) return argument;
  return fmt::format("'{}'", boost::replace_all_copy(argument, "'", R"('\'')"));
}

}  // namespace

RemoteLauncher RemoteLauncher::CreateRemoteShell(std::string_view command) {
  std::vector<std::string> arguments;
  boost::split(arguments, command, boost::is_space(), boost::token_compress_on);
  std::erase(arguments, "");
  arguments.emplace_back(kHostPlaceholder);
  arguments.emplace_back(kCommandPlaceholder);
  return {std::move(arguments), /*has_remote_shell=*/true};
}

Result<RemoteLauncher> RemoteLauncher::ParseTemplate(const std::string& text) {
  const auto make_error = [&](std::string_view cause) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--launcher is {:?}, which {}; an example is 'blaunch {{host}} {{command}}'",
                     text, cause);
  };
  std::vector<std::string> arguments;
  try {
    const boost::escaped_list_separator<char> separator("\\", " \t\r\n", "\"'");
    for (const std::string& argument : boost::tokenizer(text, separator)) {
      if (!argument.empty()) arguments.push_back(argument);
    }
  } catch (const boost::escaped_list_error&) {
    return make_error("has an invalid escape sequence");
  }
  const auto count_arguments = [&](std::string_view placeholder) {
    return std::ranges::count_if(arguments, [&](const std::string& argument) {
      return boost::contains(argument, placeholder);
    });
  };
  if (count_arguments(kHostPlaceholder) == 0) return make_error("lacks {host}");
  if (count_arguments(kCommandPlaceholder) != 1 ||
      std::ranges::count(arguments, kCommandPlaceholder) != 1) {
    return make_error("must have {command} once, as an argument of its own");
  }
  return RemoteLauncher(std::move(arguments), /*has_remote_shell=*/false);
}

std::vector<std::string> RemoteLauncher::BuildCommand(
    const std::string& host, const std::vector<std::string>& command) const {
  std::vector<std::string> result;
  for (const std::string& argument : arguments_) {
    if (argument != kCommandPlaceholder) {
      result.push_back(boost::replace_all_copy(argument, kHostPlaceholder, host));
      continue;
    }
    for (const std::string& word : command) {
      result.push_back(has_remote_shell_ ? QuoteArgument(word) : word);
    }
  }
  return result;
}

}  // namespace rostrum
