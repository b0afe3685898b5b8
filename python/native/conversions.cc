#include "conversions.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>

#include "buffers.h"
#include "selections.h"

namespace rostrum::python {
namespace {

nb::object ExportLineage(const std::optional<Lineage>& lineage) {
  if (!lineage) return nb::none();
  nb::list inputs;
  for (const auto& [name, version] : lineage->inputs) inputs.append(nb::make_tuple(name, version));
  return nb::make_tuple(lineage->recipe, inputs, lineage->parameters);
}

// `value` is None or (recipe, [(name, version)], parameters, ...).
std::optional<Lineage> ToLineage(nb::handle value) {
  if (value.is_none()) return std::nullopt;
  Lineage lineage{.recipe = std::string(ToText("recipe", value[0])),
                  .parameters = std::string(ToText("parameters", value[2]))};
  for (const nb::handle input : nb::object(value[1])) {
    lineage.inputs.push_back({std::string(ToText("the name of an input", input[0])),
                              ToNumber<Version>("the version of an input", input[1])});
  }
  return lineage;
}

std::optional<Sequence> ToSequence(nb::handle value) {
  if (!nb::isinstance<nb::tuple>(value) || nb::len(value) != 3 || !nb::hasattr(value, "origin")) {
    return ToOptionalNumber<uint64_t>("sequence", value);
  }
  return Sequence({ToNumber<uint64_t>("sequence.source", value[0]),
                   ToNumber<uint64_t>("sequence.origin", value[1])},
                  ToNumber<uint64_t>("sequence.number", value[2]));
}

nb::object ExportTimings(const std::optional<PutTimings>& timings) {
  if (!timings) return nb::none();
  const auto to_seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
  return nb::make_tuple(to_seconds(timings->reserve), to_seconds(timings->write),
                        to_seconds(timings->order), to_seconds(timings->replicate),
                        to_seconds(timings->commit));
}

}  // namespace

nb::tuple ExportInfo(const VersionInfo& info) {
  nb::list replicas;
  for (const ReplicaInfo& replica : info.replicas)
    replicas.append(nb::make_tuple(replica.node, replica.rack));
  return nb::make_tuple(info.name, info.version, info.step, info.size, info.checksum,
                        info.attributes, replicas, ExportLineage(info.lineage),
                        info.relies_on_lineage, info.run, ExportTimings(info.timings));
}

nb::tuple ExportObject(const Object& object) {
  return nb::make_tuple(ExportInfo(object.info), ExportPayload(object));
}

nb::dict ExportStream(const StreamInfo& info) {
  const StreamOptions& options = info.options;
  nb::list groups;
  for (const std::string& group : options.until_consumed) groups.append(group);
  std::optional<double> min_age;
  if (options.min_age) min_age = std::chrono::duration<double>(*options.min_age).count();
  nb::dict fields;
  fields["until_consumed"] = groups;
  fields["keep_last"] = options.keep_last;
  fields["keep_steps"] = options.keep_steps;
  fields["min_age"] = min_age;
  fields["tolerated_failures"] = options.tolerated_failures;
  fields["durability"] = options.durability == Durability::kDisk ? "disk" : "memory";
  fields["max_bytes"] = options.max_bytes;
  fields["closed"] = info.is_closed;
  return fields;
}

nb::object ExportSequence(const std::optional<Sequence>& sequence) {
  if (!sequence) return nb::none();
  return nb::make_tuple(sequence->source.id, sequence->source.origin, sequence->number);
}

PutOptions ToPutOptions(nb::handle options) {
  return {.step = ToOptionalNumber<int64_t>("step", options[0]),
          .attributes = std::string(ToText("attrs", options[1])),
          .sequence = ToSequence(options[2]),
          .lineage = ToLineage(options[3]),
          .run = ToOptionalNumber<RunId>("run", options[4]),
          .single_replica = !options[3].is_none() && options[3][3].is(Py_True)};
}

VersionSelector ToSelector(nb::handle selector) {
  return {.version = ToOptionalNumber<Version>("version", selector[0]),
          .step = ToOptionalNumber<int64_t>("step", selector[1]),
          .newer_than = ToOptionalNumber<Version>("newer_than", selector[2])};
}

ObjectPart ToObjectPart(nb::handle part) {
  return {.array = part[0].is_none() ? std::nullopt
                                     : std::optional<std::string>(ToText("array", part[0])),
          .offset = ToOptionalNumber<uint64_t>("offset", part[1]),
          .length = ToOptionalNumber<uint64_t>("length", part[2]),
          .selection = ToSelection(part[3])};
}

}  // namespace rostrum::python
