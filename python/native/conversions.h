// Converts between the client's structs and the tuples and dicts of the Python package.
#pragma once

#include <string>
#include <vector>

#include "arguments.h"

namespace rostrum::python {

nb::tuple ExportInfo(const VersionInfo& info);
nb::tuple ExportObject(const Object& object);
nb::dict ExportStream(const StreamInfo& info);
// Returns None or the fields of a rostrum.EventSequence.
nb::object ExportSequence(const std::optional<Sequence>& sequence);

// `options` is (step, attributes, sequence, lineage).
PutOptions ToPutOptions(nb::handle options);
// `selector` is (version, step, newer_than).
VersionSelector ToSelector(nb::handle selector);
// `part` is (array, offset, length, selection).
ObjectPart ToObjectPart(nb::handle part);

// Sets the fields of a StreamOptions or StreamUpdate that `values` contains.
template <typename Options>
Options ToStreamSettings(const nb::dict& values) {
  Options options;
  for (const auto& [key, value] : values) {
    const std::string name(ToText("setting", key));
    const char* const parameter = name.c_str();
    if (name == "until_consumed") {
      options.until_consumed =
          value.is_none() ? std::vector<std::string>() : ToTextList(parameter, value);
    } else if (name == "keep_last") {
      options.keep_last = ToOptionalNumber<uint64_t>(parameter, value);
    } else if (name == "min_age") {
      options.min_age = ToOptionalDuration(parameter, value);
    } else if (name == "tolerated_failures") {
      options.tolerated_failures = ToOptionalNumber<uint32_t>(parameter, value);
    } else if (name == "durability") {
      options.durability = ToEnum<Durability>(parameter, value, "memory", "disk");
    } else if (name == "keep_steps") {
      options.keep_steps = ToOptionalNumber<uint64_t>(parameter, value);
    } else if (name == "max_bytes") {
      options.max_bytes = ToOptionalNumber<uint64_t>(parameter, value);
    } else {
      RaiseInvalidArgument("keyword", key, "a parameter of create_stream");
    }
  }
  return options;
}

}  // namespace rostrum::python
