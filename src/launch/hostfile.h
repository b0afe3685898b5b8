#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rostrum/status.h"

namespace rostrum {

struct Host {
  std::string name;
  std::string rack;                       // Empty if the host has no rack label.
  std::optional<uint32_t> job_component;  // Its index in a heterogeneous Slurm job.

  bool operator==(const Host&) const = default;
};

// Parses lines of the form "HOST [RACK]" or "HOST rack=RACK". Ignores comments after '#', repeated
// hosts, and the slot counts of MPI hostfiles: "slots=4", "host:4", and "host 4" if every such line
// has the same number. An error names the line.
Result<std::vector<Host>> ParseHostfile(std::string_view text);

}  // namespace rostrum
