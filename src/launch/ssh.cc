#include "launch/ssh.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "base/errors.h"
#include "launch/process.h"

namespace rostrum {
namespace {

// Quotes only what needs it, because a launcher such as pbs_tmrsh has no shell to remove quotes.
std::string QuoteArgument(const std::string& argument) {
  const auto is_plain = boost::is_alnum(std::locale::classic()) || boost::is_any_of("%+,-./:=@_");
  if (!argument.empty() && boost::all(argument, is_plain)) return argument;
  return fmt::format("'{}'", boost::replace_all_copy(argument, "'", R"('\'')"));
}

}  // namespace

Status RunOverSsh(std::vector<std::string> ssh_command, const std::string& host,
                  const std::vector<std::string>& arguments, const CallOptions& call) {
  ssh_command.push_back(host);
  for (const std::string& argument : arguments) ssh_command.push_back(QuoteArgument(argument));
  return RunProgram({.arguments = std::move(ssh_command)}, call).status();
}

}  // namespace rostrum
