#include "cli/version_report.h"

#include <fmt/core.h>

#include "base/units.h"
#include "client/put/put_sequencer.h"
#include "console/text.h"
#include "protocol/attribute_text.h"

namespace rostrum {
namespace {

// Marks the strings that PrintJson prints as the numbers that they spell. No user can predict it.
const std::string& GetNumberMarker() {
  static const std::string kMarker = fmt::format("number-{:016x}-", client::GenerateRandomId());
  return kMarker;
}

Json ParseObject(const std::string& text) {
  return text.empty() ? Json::object() : Json::parse(QuoteNumbers(text, GetNumberMarker()));
}

Json ConvertLineage(const Lineage& lineage) {
  Json inputs = Json::array();
  for (const auto& [name, version] : lineage.inputs)
    inputs.push_back({{"name", name}, {"version", version}});
  return {{"recipe", lineage.recipe},
          {"inputs", inputs},
          {"parameters", ParseObject(lineage.parameters)}};
}

}  // namespace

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
          {"run", info.run},
          {"size", info.size},
          {"checksum", info.checksum},
          {"attrs", ParseObject(info.attributes)},
          {"replicas", replicas},
          {"lineage", info.lineage ? ConvertLineage(*info.lineage) : Json()},
          {"protection", GetProtectionName(info)}};
}

void PrintJson(const Json& value, int indent) {
  const std::string text = value.dump(indent, ' ', true, Json::error_handler_t::replace);
  const std::string opening = '"' + GetNumberMarker();
  std::string_view rest = text;
  for (size_t start = rest.find(opening); start != std::string::npos; start = rest.find(opening)) {
    const std::string_view tail = rest.substr(start + opening.size());
    const size_t length = tail.find('"');
    fmt::print("{}{}", rest.substr(0, start), tail.substr(0, length));
    rest = tail.substr(length + 1);
  }
  fmt::print("{}\n", rest);
}

}  // namespace rostrum
