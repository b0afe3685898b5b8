#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "rostrum/status.h"

namespace rostrum {

struct Host {
  std::string name;
  std::string rack;  // Empty if the host has no rack label.

  bool operator==(const Host&) const = default;
};

// Parses lines of the form "HOST [RACK]". Ignores comments after '#', repeated hosts, and the slot
// counts of MPI hostfiles ("slots=4" and "host:4"). An error names the line.
Result<std::vector<Host>> ParseHostfile(std::string_view text);

}  // namespace rostrum
