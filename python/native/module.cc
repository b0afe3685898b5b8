// The extension module rostrum._native. Its functions take positional arguments and return tuples;
// the Python package adds the defaults, the classes and the documentation.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "acknowledgements.h"
#include "arguments.h"
#include "batches.h"
#include "blocking_call.h"
#include "buffers.h"
#include "client/binding_support.h"
#include "client/put/put_table.h"
#include "conversions.h"
#include "dlpack_import.h"
#include "sample_queue_binding.h"
#include "steps.h"

namespace rostrum::python {
namespace {

using ClientHandle = Handle<Client>;

ConnectOptions ToConnectOptions(const nb::bytes& space, nb::handle node, bool use_shared_memory) {
  return {.space = {space.c_str(), space.size()},
          .node = std::string(ToText("node", node)),
          .use_shared_memory = use_shared_memory};
}

ClientHandle Connect(const nb::bytes& space, nb::handle node, bool use_shared_memory,
                     nb::handle timeout) {
  const ConnectOptions options = ToConnectOptions(space, node, use_shared_memory);
  return ClientHandle(RunBlocking(
      ToTimeout(timeout), [&](const CallOptions& call) { return Client::Connect(options, call); }));
}

ClientHandle RecreateClient(const nb::bytes& space, nb::handle node, bool use_shared_memory,
                            uint64_t space_id) {
  return ClientHandle(
      client::RecreateClient(ToConnectOptions(space, node, use_shared_memory), space_id));
}

uint64_t GetSpaceId(ClientHandle& handle) { return client::GetSpaceId(*handle); }

void CloseClient(ClientHandle& client, nb::handle timeout) {
  RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) {
    client->Close(call);
    return Status();
  });
}

// Calls `method(arguments..., CallOptions)`. The arguments are converted while the GIL is held.
template <typename T, typename Method, typename... Arguments>
auto CallMethod(Handle<T>& handle, Method method, nb::handle timeout,
                const Arguments&... arguments) {
  return RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) {
    return std::invoke(method, *handle, arguments..., call);
  });
}

void Flush(ClientHandle& client, nb::handle timeout) {
  CallMethod(client, &Client::Flush, timeout);
}

void StopWorkers(ClientHandle& handle, nb::handle timeout) {
  CallMethod(handle, &client::StopWorkers, timeout);
}

void FinishPutsAtExit() {
  const GilRelease release;
  client::PutTable::GetInstance().FinishPuts();
}

void CreateStream(ClientHandle& client, nb::handle stream, const nb::dict& settings,
                  nb::handle timeout) {
  CallMethod(client, &Client::CreateStream, timeout, ToText("stream", stream),
             ToStreamSettings<StreamOptions>(settings));
}

void UpdateStream(ClientHandle& client, nb::handle stream, const nb::dict& settings,
                  nb::handle add_groups, nb::handle remove_groups, bool force, nb::handle timeout) {
  auto update = ToStreamSettings<StreamUpdate>(settings);
  update.add_groups = ToTextList("add_groups", add_groups);
  update.remove_groups = ToTextList("remove_groups", remove_groups);
  update.force = force;
  CallMethod(client, &Client::UpdateStream, timeout, ToText("stream", stream), update);
}

nb::dict GetStream(ClientHandle& client, nb::handle stream, nb::handle timeout) {
  return ExportStream(CallMethod(client, &Client::GetStream, timeout, ToText("stream", stream)));
}

void ReopenStream(ClientHandle& client, nb::handle stream, nb::handle timeout) {
  CallMethod(client, &Client::ReopenStream, timeout, ToText("stream", stream));
}

void CloseStream(ClientHandle& client, nb::handle stream, nb::handle timeout) {
  CallMethod(client, &Client::CloseStream, timeout, ToText("stream", stream));
}

void DeleteStream(ClientHandle& client, nb::handle stream, nb::handle timeout) {
  CallMethod(client, &Client::DeleteStream, timeout, ToText("stream", stream));
}

nb::tuple Put(ClientHandle& client, nb::handle name, nb::handle data, nb::handle options,
              nb::handle timeout) {
  return ExportInfo(CallMethod(client, &Client::Put, timeout, ToText("name", name),
                               BorrowedPayload(data).payload(), ToPutOptions(options)));
}

Handle<PutFuture> PutAsync(ClientHandle& client, nb::handle name, nb::handle data,
                           nb::handle options, nb::handle timeout) {
  return Handle(CallMethod(client, &Client::PutAsync, timeout, ToText("name", name),
                           BorrowedPayload(data).payload(), ToPutOptions(options)));
}

// `layout` is (dtype, item_size, shape).
Handle<Writer> Allocate(ClientHandle& client, nb::handle name, nb::handle layout,
                        nb::handle options, nb::handle timeout) {
  ArrayView array{.dtype = std::string(ToText("dtype", layout[0])),
                  .item_size = ToNumber<uint64_t>("item size", layout[1])};
  for (const nb::handle length : nb::object(layout[2]))
    array.shape.push_back(ToNumber<uint64_t>("a length in shape", length));
  return Handle(CallMethod(client, &Client::Allocate, timeout, ToText("name", name), array,
                           ToPutOptions(options)));
}

nb::tuple Get(ClientHandle& client, nb::handle name, nb::handle selector, nb::handle part,
              bool wait, bool copy, nb::handle out, nb::handle epoch, nb::handle timeout) {
  GetOptions options{.selector = ToSelector(selector),
                     .wait = wait,
                     .copy = copy,
                     .part = ToObjectPart(part),
                     .epoch = ToOptionalNumber<uint64_t>("epoch", epoch)};
  std::optional<BorrowedPayload> output;
  if (!out.is_none()) {
    options.out = output.emplace(out).payload();
    if (!output->IsWritable()) RaiseError({ErrorCode::kInvalidArgument, "out is read-only"});
  }
  const Object object = CallMethod(client, &Client::Get, timeout, ToText("name", name), options);
  return output ? nb::make_tuple(ExportInfo(object.info), nb::none()) : ExportObject(object);
}

nb::tuple Stat(ClientHandle& client, nb::handle name, nb::handle selector, nb::handle timeout) {
  return ExportInfo(
      CallMethod(client, &Client::Stat, timeout, ToText("name", name), ToSelector(selector)));
}

Handle<NameIterator> List(ClientHandle& client, nb::handle pattern) {
  const std::string_view text = ToText("pattern", pattern);
  return Handle(RunBlocking(kNoTimeout, [&](const CallOptions&) { return client->List(text); }));
}

Handle<Subscription> Subscribe(ClientHandle& client, nb::handle patterns, nb::handle group,
                               nb::handle start, bool copy, bool complete_steps,
                               nb::handle queue_options, nb::handle timeout) {
  const SubscribeOptions options{
      .group = std::string(ToText("group", group)),
      .start = ToEnum<StartPosition>("start", start, "earliest", "latest"),
      .copy = copy,
      .complete_steps = complete_steps,
      .max_in_flight = ToOptionalNumber<uint32_t>("max_in_flight", queue_options[0]),
      .ack_timeout = ToOptionalDuration("ack_timeout", queue_options[1]),
      .max_deliveries = ToOptionalNumber<uint32_t>("max_deliveries", queue_options[2])};
  return Handle(
      CallMethod(client, &Client::Subscribe, timeout, ToTextList("patterns", patterns), options));
}

void Ack(ClientHandle& client, nb::handle name, nb::handle version, nb::handle group,
         nb::handle timeout) {
  CallMethod(client, &Client::Ack, timeout, ToText("name", name),
             ToNumber<Version>("version", version), ToText("group", group));
}

void AckInEpoch(ClientHandle& client, nb::handle name, nb::handle version, nb::handle group,
                nb::handle epoch, nb::handle timeout) {
  CallMethod(client, &Client::AckInEpoch, timeout, ToText("name", name),
             ToNumber<Version>("version", version), ToText("group", group),
             ToNumber<uint64_t>("epoch", epoch));
}

nb::list ExportRanges(const std::vector<Backlog::Range>& ranges) {
  const nb::handle range_type(reinterpret_cast<PyObject*>(&PyRange_Type));
  nb::list result;
  for (const auto& [name, first, last] : ranges)
    result.append(nb::make_tuple(name, range_type(first, last + 1)));
  return result;
}

nb::tuple ListUnacknowledged(ClientHandle& client, nb::handle pattern, nb::handle group,
                             nb::handle timeout) {
  const Backlog backlog = CallMethod(client, &Client::ListUnacknowledged, timeout,
                                     ToText("pattern", pattern), ToText("group", group));
  return nb::make_tuple(ExportRanges(backlog.ranges), backlog.is_stream_closed, backlog.epoch,
                        backlog.deletion_epoch, ExportRanges(backlog.pending_ranges),
                        ExportRanges(backlog.incomplete_ranges));
}

void Retire(ClientHandle& client, nb::handle name, nb::handle version, nb::handle timeout) {
  CallMethod(client, &Client::Retire, timeout, ToText("name", name),
             ToNumber<Version>("version", version));
}

nb::tuple BeginRun(ClientHandle& client, nb::handle stream, nb::handle name_count,
                   bool accepts_loss, nb::handle timeout) {
  const std::string_view name = ToText("stream", stream);
  const auto count = ToNumber<uint64_t>("name_count", name_count);
  const BeginRunOptions options{accepts_loss ? LossPolicy::kAccept : LossPolicy::kFail};
  const Run run = RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) {
    return client->BeginRun(name, count, options, call);
  });
  return nb::make_tuple(run.id, run.step, run.names);
}

nb::tuple GetRun(ClientHandle& client, nb::handle stream, nb::handle timeout) {
  const RunStatus run = CallMethod(client, &Client::GetRun, timeout, ToText("stream", stream));
  return nb::make_tuple(run.id, run.step, run.name_count, run.rollback_count);
}

std::optional<int64_t> FindCompleteStep(ClientHandle& client, nb::handle pattern,
                                        nb::handle name_count, nb::handle timeout) {
  return CallMethod(client, &Client::FindCompleteStep, timeout, ToText("pattern", pattern),
                    ToNumber<uint64_t>("name_count", name_count));
}

void RetireAfterStep(ClientHandle& client, nb::handle pattern, nb::handle step,
                     nb::handle timeout) {
  CallMethod(client, &Client::RetireAfterStep, timeout, ToText("pattern", pattern),
             ToNumber<int64_t>("step", step));
}

nb::tuple WaitForPut(Handle<PutFuture>& future, nb::handle timeout) {
  return ExportInfo(CallMethod(future, &PutFuture::Wait, timeout));
}

ExportedBuffer GetWriterBuffer(Handle<Writer>& writer) {
  return {writer->GetData(), std::make_shared<Handle<Writer>>(*writer), true};
}

nb::tuple CommitWriter(Handle<Writer>& writer, nb::handle timeout) {
  return ExportInfo(CallMethod(writer, &Writer::Commit, timeout));
}

void AbortWriter(Handle<Writer>& writer) {
  const GilRelease release;
  writer->Abort();
}

// Appends to `infos` for the same reason as PollEvent. Returns whether there was a name.
bool FetchNextInfo(Handle<NameIterator>& names, nb::handle timeout, nb::list infos) {
  const Result<std::optional<VersionInfo>> result = RunWithoutGil(
      ToTimeout(timeout), [&](const CallOptions& call) { return names->GetNext(call); });
  const bool has_info = result.ok() && result->has_value();
  if (has_info) {
    const nb::error_scope keep_exception;
    infos.append(ExportInfo(**result));
  }
  RaiseIfFailed(result.status());
  return has_info;
}

nb::tuple ExportEvent(const Event& event) {
  return nb::make_tuple(static_cast<int>(event.kind), event.name, event.version, event.last_version,
                        event.object ? nb::object(ExportObject(*event.object)) : nb::none(),
                        event.step, ExportSequence(event.sequence), event.epoch, event.pattern,
                        event.delivery_count);
}

// Appends the event to `events` instead of returning it, so that the exception of a signal handler
// cannot drop it (P3). Returns whether there was one.
bool PollEvent(Handle<Subscription>& subscription, nb::list events, nb::handle timeout) {
  const Result<std::optional<Event>> result = RunWithoutGil(
      ToTimeout(timeout), [&](const CallOptions& call) { return subscription->Poll(call); });
  const bool has_event = result.ok() && result->has_value();
  if (has_event) {
    const nb::error_scope keep_exception;
    events.append(ExportEvent(**result));
  }
  RaiseIfFailed(result.status());
  return has_event;
}

void AckEvent(Handle<Subscription>& subscription, const std::string& name, Version version,
              Version last_version, uint8_t kind, uint64_t epoch, nb::handle timeout) {
  CallMethod(subscription, &Subscription::Ack, timeout,
             Event{.kind = EventKind{kind},
                   .name = name,
                   .version = version,
                   .last_version = last_version,
                   .epoch = epoch});
}

void CloseSubscription(Handle<Subscription>& subscription) {
  const GilRelease release;
  subscription->Close();
}

Handle<RecipeWorker> StartWorker(ClientHandle& client, nb::handle recipe, nb::handle timeout) {
  return Handle(CallMethod(client, &Client::StartWorker, timeout, ToText("recipe", recipe)));
}

nb::tuple TakeTask(Handle<RecipeWorker>& worker) {
  const RecipeTask task =
      RunBlocking(kNoTimeout, [&](const CallOptions&) { return worker->TakeTask(); });
  nb::list inputs;
  for (const Object& input : task.inputs) inputs.append(ExportObject(input));
  return nb::make_tuple(inputs, task.parameters);
}

void SubmitOutput(Handle<RecipeWorker>& worker, nb::handle data) {
  const BorrowedPayload output(data);
  RunBlocking(kNoTimeout,
              [&](const CallOptions&) { return worker->SubmitOutput(output.payload()); });
}

void ReportFailure(Handle<RecipeWorker>& worker, const std::string& message) {
  worker->ReportFailure(message);
}

// Defines a method whose arguments may be None, which nanobind would otherwise reject.
template <typename Class, typename Return, typename Self, typename... Arguments>
void DefineMethod(Class& bound_class, const char* name, Return (*function)(Self&, Arguments...)) {
  bound_class.def(name, function, (static_cast<void>(sizeof(Arguments)), nb::arg().none())...);
}

void BindClient(nb::module_& module) {
  nb::class_<ClientHandle> client(module, "Client");
  DefineMethod(client, "close", CloseClient);
  DefineMethod(client, "flush", Flush);
  DefineMethod(client, "create_stream", CreateStream);
  DefineMethod(client, "update_stream", UpdateStream);
  DefineMethod(client, "get_stream", GetStream);
  DefineMethod(client, "reopen_stream", ReopenStream);
  DefineMethod(client, "close_stream", CloseStream);
  DefineMethod(client, "delete_stream", DeleteStream);
  DefineMethod(client, "put", Put);
  DefineMethod(client, "put_async", PutAsync);
  DefineMethod(client, "allocate", Allocate);
  DefineMethod(client, "get", Get);
  DefineMethod(client, "stat", Stat);
  DefineMethod(client, "list", List);
  DefineMethod(client, "subscribe", Subscribe);
  DefineMethod(client, "ack", Ack);
  DefineMethod(client, "ack_in_epoch", AckInEpoch);
  DefineMethod(client, "get_space_id", GetSpaceId);
  DefineMethod(client, "list_unacknowledged", ListUnacknowledged);
  DefineMethod(client, "retire", Retire);
  DefineMethod(client, "begin_run", BeginRun);
  DefineMethod(client, "get_run", GetRun);
  DefineMethod(client, "find_complete_step", FindCompleteStep);
  DefineMethod(client, "retire_after_step", RetireAfterStep);
  DefineMethod(client, "start_worker", StartWorker);
  DefineMethod(client, "stop_workers", StopWorkers);
  module.def("finish_puts_at_exit", FinishPutsAtExit);
  module.def("recreate_client", RecreateClient);
  module.def("connect", Connect, nb::arg(), nb::arg(), nb::arg(), nb::arg().none());
}

void BindHandles(nb::module_& module) {
  nb::class_<Handle<PutFuture>> future(module, "PutFuture");
  future.def("is_done", [](Handle<PutFuture>& self) { return self->IsDone(); });
  DefineMethod(future, "wait", WaitForPut);

  nb::class_<Handle<Writer>> writer(module, "Writer");
  DefineMethod(writer, "get_buffer", GetWriterBuffer);
  DefineMethod(writer, "commit", CommitWriter);
  DefineMethod(writer, "abort", AbortWriter);

  nb::class_<Handle<RecipeWorker>> worker(module, "RecipeWorker");
  DefineMethod(worker, "take_task", TakeTask);
  DefineMethod(worker, "submit_output", SubmitOutput);
  DefineMethod(worker, "report_failure", ReportFailure);

  nb::class_<Handle<NameIterator>> names(module, "NameIterator");
  DefineMethod(names, "fetch_next", FetchNextInfo);

  nb::class_<Handle<Subscription>> subscription(module, "Subscription");
  subscription.def("has_ended", [](Handle<Subscription>& self) { return self->HasEnded(); });
  DefineMethod(subscription, "poll", PollEvent);
  DefineMethod(subscription, "ack", AckEvent);
  DefineMethod(subscription, "close", CloseSubscription);
}

}  // namespace
}  // namespace rostrum::python

// NOLINTNEXTLINE: nanobind's macro defines the entry point.
NB_MODULE(_native, module) {
  // Objects that daemon threads hold at exit are not leaks, and a library does not print.
  nanobind::set_leak_warnings(false);
  module.attr("version") = ROSTRUM_VERSION;
  rostrum::python::BindExportedBuffer(module);
  rostrum::python::BindClient(module);
  rostrum::python::BindHandles(module);
  rostrum::python::BindBatches(module);
  rostrum::python::BindSteps(module);
  rostrum::python::BindDlpackImport(module);
  rostrum::python::BindSampleQueue(module);
  rostrum::python::BindAcknowledgements(module);
}
