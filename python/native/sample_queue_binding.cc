#include "sample_queue_binding.h"

#include <nanobind/stl/string.h>

#include "arguments.h"
#include "client/client_impl.h"
#include "client/dataset/sample_queue.h"
#include "client/name_states.h"
#include "client/pattern_check.h"
#include "protocol/names.h"

namespace rostrum::python {
namespace {

using client::SampleKey;
using client::SampleQueue;

std::vector<SampleKey> ToSampleKeys(nb::handle keys) {
  std::vector<SampleKey> result;
  for (const nb::handle key : keys) {
    result.push_back({nb::cast<std::string>(key[0]), nb::cast<Version>(key[1]),
                      Epoch{nb::cast<uint64_t>(key[2])}});
  }
  return result;
}

nb::list ExportSampleKeys(const std::vector<SampleKey>& keys) {
  nb::list result;
  for (const auto& [name, version, epoch] : keys) {
    result.append(nb::make_tuple(name, version, ToInteger(epoch)));
  }
  return result;
}

client::RoundShape ToRoundShape(nb::handle shape) {
  return {ToNumber<uint64_t>("batch_size times the number of ranks", shape[0]),
          ToNumber<uint64_t>("the number of samples in a round", shape[1]),
          nb::cast<bool>(shape[2])};
}

void CreateSampleQueue(SampleQueue* queue, nb::handle pattern, nb::handle group,
                       bool complete_steps, uint64_t seed) {
  const std::string pattern_text(ToText("pattern", pattern));
  const std::string group_text(ToText("group", group));
  RaiseIfFailed(ValidatePattern(pattern_text));
  RaiseIfFailed(ValidateGroupName(group_text));
  new (queue) SampleQueue(pattern_text, group_text, complete_steps, seed);
}

// `timeout` applies to each page.
nb::tuple PrepareRound(SampleQueue& queue, Handle<Client>& handle, nb::handle shape,
                       nb::handle timeout) {
  const client::RoundShape round_shape = ToRoundShape(shape);
  Client::Impl& impl = client::NameStateAccess::GetImpl(*handle);
  const client::RoundStatus status = RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) {
    return queue.PrepareRound(
        round_shape, [&](const ListNameStatesRequest& request) -> Result<NameStatePage> {
          client::CallContext context(call);
          if (request.shard == RaftGroupId{} && request.start_after.empty()) {
            ROSTRUM_RETURN_IF_ERROR(client::CheckPattern(impl, request.pattern, context));
          }
          return impl.Call(session::ListNameStatesRequest{request}, context);
        });
  });
  return nb::make_tuple(
      status.has_stream_ended, status.has_pending_steps, ExportSampleKeys(status.incomplete_keys),
      ToInteger(queue.scanner().epoch()), ToInteger(queue.scanner().deletion_epoch()));
}

}  // namespace

void BindSampleQueue(nb::module_& module) {
  nb::class_<SampleQueue>(module, "SampleQueue")
      .def("__init__", CreateSampleQueue, nb::arg().none(), nb::arg().none(), nb::arg(), nb::arg())
      .def("prepare_round", PrepareRound)
      .def("take_round",
           [](SampleQueue& queue, nb::handle shape) {
             return ExportSampleKeys(queue.TakeRound(ToRoundShape(shape)));
           })
      .def("return_keys",
           [](SampleQueue& queue, nb::handle keys) { queue.ReturnKeys(ToSampleKeys(keys)); })
      .def("mark_committed",
           [](SampleQueue& queue, nb::handle keys) { queue.MarkCommitted(ToSampleKeys(keys)); })
      .def("invalidate_listing", &SampleQueue::InvalidateListing);
}

}  // namespace rostrum::python
