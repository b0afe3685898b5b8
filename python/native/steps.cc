#include "steps.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <deque>

#include "buffers.h"
#include "client/binding_support.h"
#include "rostrum/step.h"
#include "selections.h"

namespace rostrum::python {
namespace {

Handle<Step> GetStep(Handle<Client>& client, nb::handle stream, nb::handle step, bool wait,
                     nb::handle name_count, nb::handle timeout) {
  const std::string_view name = ToText("stream", stream);
  const GetStepOptions options{ToOptionalNumber<int64_t>("step", step), wait,
                               ToOptionalNumber<uint64_t>("name_count", name_count)};
  return Handle(RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) {
    return client->GetStep(name, options, call);
  }));
}

Handle<StepSubscription> SubscribeSteps(Handle<Client>& client, nb::handle stream, nb::handle group,
                                        nb::handle reader, nb::handle name_count,
                                        nb::handle timeout) {
  const std::string_view name = ToText("stream", stream);
  SubscribeStepsOptions options{.group = group.is_none() ? "" : std::string(ToText("group", group)),
                                .name_count = ToOptionalNumber<uint64_t>("name_count", name_count)};
  if (!reader.is_none()) {
    if (PySequence_Check(reader.ptr()) == 0 || nb::len(reader) != 2) {
      RaiseInvalidArgument("reader", reader, "None or (rank, size)");
    }
    options.reader = {ToNumber<uint32_t>("the rank of reader", reader[0]),
                      ToNumber<uint32_t>("the size of reader", reader[1])};
  }
  return Handle(RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) {
    return client->SubscribeSteps(name, options, call);
  }));
}

// Returns (step, run, epoch, {name: version}).
nb::tuple DescribeStep(Handle<Step>& step) {
  nb::dict versions;
  for (const VersionInfo& info : step->GetVersions()) versions[nb::cast(info.name)] = info.version;
  return nb::make_tuple(step->GetNumber(), step->GetRun(), step->GetEpoch(), versions);
}

nb::list ListArrays(Handle<Step>& step, nb::handle timeout) {
  const std::vector<std::string> names = RunBlocking(
      ToTimeout(timeout), [&](const CallOptions& call) { return step->ListArrays(call); });
  nb::list list;
  for (const std::string& name : names) list.append(ExportText(name));
  return list;
}

const GlobalArray& GetArray(Handle<Step>& step, nb::handle array, nb::handle timeout) {
  const std::string_view name = ToText("array", array);
  return *RunBlocking(ToTimeout(timeout),
                      [&](const CallOptions& call) { return step->GetArray(name, call); });
}

nb::tuple DescribeGlobalArray(Handle<Step>& step, nb::handle array, nb::handle timeout) {
  const ArrayView& layout = GetArray(step, array, timeout).layout;
  return nb::make_tuple(ExportText(layout.dtype), layout.shape);
}

nb::list ListBlocks(Handle<Step>& step, nb::handle array, nb::handle timeout) {
  nb::list blocks;
  for (const auto& [name, start, shape] : GetArray(step, array, timeout).blocks) {
    blocks.append(nb::make_tuple(name, start, shape));
  }
  return blocks;
}

// Each request is (array, selection, out, fill_value). Returns None for a request with `out`.
nb::list ReadMany(Handle<Step>& step, const nb::list& requests, nb::handle timeout) {
  std::vector<ArrayRead> reads;
  std::deque<BorrowedPayload> outputs;
  for (const nb::handle request : requests) {
    ArrayRead& read = reads.emplace_back();
    read.array = ToText("array", request[0]);
    read.selection = ToSelection(request[1]).value_or(Selection());
    if (const nb::object out = request[2]; !out.is_none()) {
      read.out = outputs.emplace_back(out).payload();
      if (!outputs.back().IsWritable())
        RaiseError({ErrorCode::kInvalidArgument, "out is read-only"});
    }
    if (const nb::object fill_value = request[3]; !fill_value.is_none()) {
      const auto bytes = nb::cast<nb::bytes>(fill_value);
      read.fill_value = CopyBytes(std::as_bytes(std::span(bytes.c_str(), bytes.size())));
    }
  }
  const std::vector<Object> objects = RunBlocking(
      ToTimeout(timeout), [&](const CallOptions& call) { return step->ReadMany(reads, call); });
  nb::list payloads;
  for (const Object& object : objects) {
    payloads.append(object.owner ? ExportPayload(object) : nb::none());
  }
  return payloads;
}

void RecordGet(Handle<Step>& step, nb::handle name, bool is_lost) {
  client::RecordStepGet(*step, ToText("name", name), is_lost);
}

void AckStep(Handle<Step>& step, nb::handle timeout) {
  RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) { return step->Ack(call); });
}

// Appends the step to `steps` instead of returning it, so that the exception of a signal handler
// cannot drop it (P3). Returns whether there was one.
bool PollStep(Handle<StepSubscription>& subscription, nb::list steps, nb::handle timeout) {
  Result<std::optional<Step>> result = RunWithoutGil(
      ToTimeout(timeout), [&](const CallOptions& call) { return subscription->Poll(call); });
  const bool has_step = result.ok() && result->has_value();
  if (has_step) {
    const nb::error_scope keep_exception;
    steps.append(Handle(std::move(**result)));
  }
  RaiseIfFailed(result.status());
  return has_step;
}

nb::list ListSkippedSteps(Handle<StepSubscription>& self) {
  nb::list steps;
  for (const auto [step, is_incomplete] : self->ListSkippedSteps())
    steps.append(nb::make_tuple(step, is_incomplete ? "incomplete" : "retired"));
  return steps;
}

void CloseStepSubscription(Handle<StepSubscription>& subscription) {
  const GilRelease release;
  subscription->Close();
}

}  // namespace

void BindSteps(nb::module_& module) {
  const auto any = nb::arg().none();
  module.def("get_step", GetStep, any, any, any, any, any, any);
  module.def("subscribe_steps", SubscribeSteps, any, any, any, any, any, any);
  nb::class_<Handle<Step>>(module, "Step")
      .def("describe", DescribeStep)
      .def("list_arrays", ListArrays, any)
      .def("describe_array", DescribeGlobalArray, any, any)
      .def("list_blocks", ListBlocks, any, any)
      .def("read_many", ReadMany, any, any)
      .def("record_get", RecordGet, any, any)
      .def("ack", AckStep, any);
  using SubscriptionHandle = Handle<StepSubscription>;
  nb::class_<SubscriptionHandle>(module, "StepSubscription")
      .def("poll", PollStep, any, any)
      .def("has_ended", [](SubscriptionHandle& self) { return self->HasEnded(); })
      .def("get_retired_count", [](SubscriptionHandle& self) { return self->GetRetiredCount(); })
      .def("get_incomplete_count",
           [](SubscriptionHandle& self) { return self->GetIncompleteCount(); })
      .def("list_skipped_steps", ListSkippedSteps)
      .def("close", CloseStepSubscription);
}

}  // namespace rostrum::python
