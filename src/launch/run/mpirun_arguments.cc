#include "launch/run/mpirun_arguments.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <sstream>
#include <string_view>

#include "launch/process.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

bool IsHostOption(std::string_view option) {
  return option == "-H" || option == "-f" || option.find("-host") != std::string::npos ||
         option.find("-machinefile") != std::string::npos;
}

// Returns the directories in which mpirun looks for a program.
std::string MakeSearchPath(const std::vector<std::string>& command) {
  std::string search_path = GetEnvironmentValue("PATH") + ":.";
  for (size_t index = 1; index + 1 < command.size(); ++index) {
    const std::string& option = command[index];
    if (option.ends_with("-wdir") || option.ends_with("-wd") || option.ends_with("-path"))
      search_path += ":" + command[index + 1];
  }
  return search_path;
}

bool IsProgram(const std::string& argument, const std::string& search_path) {
  std::istringstream directories(search_path);
  for (std::string directory; std::getline(directories, directory, ':');) {
    const fs::path path = fs::path(directory) / argument;
    std::error_code error;
    if (fs::is_regular_file(path, error) && access(path.c_str(), X_OK) == 0) return true;
  }
  return false;
}

// The options differ between MPI libraries, so for most of them the next argument decides.
size_t CountOptionValues(std::string_view option, const std::string& next_argument,
                         const std::string& search_path) {
  if (option.ends_with("mca") || option == "-genv" || option == "-env")
    return next_argument.find('=') == std::string::npos ? 2 : 1;
  // A value such as "node" can also be the name of a program.
  if (option.ends_with("-by") || option.ends_with("-to") || option.ends_with("-launcher") ||
      option.ends_with("-bootstrap")) {
    return 1;
  }
  return next_argument.starts_with('-') || IsProgram(next_argument, search_path) ? 0 : 1;
}

}  // namespace

bool SelectsMpiHosts(const std::vector<std::string>& command) {
  const std::string search_path = MakeSearchPath(command);
  bool is_in_program = false;
  for (size_t index = 1; index + 1 < command.size(); ++index) {
    const std::string& argument = command[index];
    if (is_in_program || !argument.starts_with('-')) {
      is_in_program = argument != ":";  // The options of another program follow a colon.
    } else if (IsHostOption(argument)) {
      return true;
    } else {
      index += CountOptionValues(argument, command[index + 1], search_path);
    }
  }
  return false;
}

}  // namespace rostrum
