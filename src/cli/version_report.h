// Selects versions on the command line, and prints them.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "console/command.h"
#include "rostrum/types.h"

namespace rostrum {

using Json = nlohmann::ordered_json;

// Adds --version, --step and --newer-than.
void AddSelectorOptions(CLI::App& command, VersionSelector& selector);

// Returns one line, such as "snapshot/17 version 3, step 500, 300 MB".
std::string DescribeVersion(const VersionInfo& info);
inline const char* GetProtectionName(const VersionInfo& info) {
  return info.relies_on_lineage ? "lineage" : "replicas";
}

Json ConvertToJson(const VersionInfo& info);

// Prints `value` as ASCII, so that no name can contain a terminal control. A negative `indent`
// prints one line.
void PrintJson(const Json& value, int indent = -1);

}  // namespace rostrum
