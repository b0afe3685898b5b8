#include "cli/version_report.h"

#include <fmt/core.h>

#include "base/units.h"
#include "console/text.h"

namespace rostrum {

void AddSelectorOptions(CLI::App& command, VersionSelector& selector) {
  CLI::Option* version =
      command.add_option("--version", selector.version, "Version (default: the latest)");
  CLI::Option* step =
      command.add_option("--step", selector.step, "Select the highest version with this step")
          ->excludes(version);
  command
      .add_option("--newer-than", selector.newer_than, "Select the latest version if it is higher")
      ->excludes(version, step);
}

std::string DescribeVersion(const VersionInfo& info) {
  return fmt::format("{} version {}, {}{}", EscapeText(info.name), info.version,
                     info.step ? fmt::format("step {}, ", *info.step) : "", FormatSize(info.size));
}

Json ConvertToJson(const VersionInfo& info) {
  Json replicas = Json::array();
  for (const ReplicaInfo& replica : info.replicas) {
    replicas.push_back({{"node", replica.node}, {"rack", replica.rack}});
  }
  return {{"name", info.name},
          {"version", info.version},
          {"step", info.step ? Json(*info.step) : Json()},
          {"size", info.size},
          {"checksum", info.checksum},
          {"attrs", info.attributes.empty() ? Json::object() : Json::parse(info.attributes)},
          {"replicas", replicas}};
}

void PrintJson(const Json& value, int indent) {
  fmt::print("{}\n", value.dump(indent, ' ', true, Json::error_handler_t::replace));
}

}  // namespace rostrum
