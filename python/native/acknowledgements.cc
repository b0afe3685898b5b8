#include "acknowledgements.h"

#include "arguments.h"
#include "blocking_call.h"
#include "client/acknowledgements.h"

namespace rostrum::python {
namespace {

// `fields` is (name, version, last_version, kind, epoch, group, space_id).
Event ToAcknowledgedEvent(nb::handle fields) {
  return {.kind = EventKind{ToNumber<uint8_t>("kind", fields[3])},
          .name = std::string(ToText("name", fields[0])),
          .version = ToNumber<Version>("version", fields[1]),
          .last_version = ToNumber<Version>("last_version", fields[2]),
          .epoch = ToNumber<uint64_t>("epoch", fields[4]),
          .group = std::string(ToText("group", fields[5])),
          .space_id = ToNumber<uint64_t>("space_id", fields[6])};
}

void AckManyEvents(Handle<Client>& client, const nb::list& event_fields, nb::handle timeout) {
  std::vector<Event> events;
  for (const nb::handle fields : event_fields) events.push_back(ToAcknowledgedEvent(fields));
  RunBlocking(ToTimeout(timeout),
              [&](const CallOptions& call) { return client->AckMany(events, call); });
}

// `range_fields` has (name, version, last_version). `is_consumed` may be None.
void AckVersionRanges(Handle<Client>& client, const nb::list& range_fields, nb::handle group,
                      nb::handle epoch, nb::handle is_consumed, nb::handle timeout) {
  std::vector<Backlog::Range> ranges;
  for (const nb::handle fields : range_fields) {
    ranges.push_back({std::string(ToText("name", fields[0])),
                      ToNumber<Version>("version", fields[1]),
                      ToNumber<Version>("last_version", fields[2])});
  }
  auto outcome = client::AckOutcome::kUnknown;
  if (!is_consumed.is_none()) {
    outcome =
        nb::cast<bool>(is_consumed) ? client::AckOutcome::kConsumed : client::AckOutcome::kSkipped;
  }
  const std::string_view group_name = ToText("group", group);
  const auto epoch_number = ToNumber<uint64_t>("epoch", epoch);
  RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) {
    return client::AckRanges(*client, ranges, group_name, epoch_number, outcome, call);
  });
}

AckFuture AckEventAsync(Handle<Subscription>& subscription, nb::handle fields, nb::handle timeout) {
  const Event event = ToAcknowledgedEvent(fields);
  return RunBlocking(ToTimeout(timeout),
                     [&](const CallOptions& call) { return subscription->AckAsync(event, call); });
}

void NackEvent(Handle<Subscription>& subscription, nb::handle fields, nb::handle delivery_count,
               nb::handle timeout) {
  Event event = ToAcknowledgedEvent(fields);
  event.delivery_count = ToNumber<uint32_t>("delivery_count", delivery_count);
  RunBlocking(ToTimeout(timeout),
              [&](const CallOptions& call) { return subscription->Nack(event, call); });
}

void ReportUndecodableEvent(Handle<Subscription>& subscription, nb::handle fields,
                            nb::handle delivery_count, nb::handle timeout) {
  Event event = ToAcknowledgedEvent(fields);
  event.delivery_count = ToNumber<uint32_t>("delivery_count", delivery_count);
  RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) {
    return subscription->ReportUndecodable(event, call);
  });
}

void WaitForAck(const AckFuture& future, nb::handle timeout) {
  RunBlocking(ToTimeout(timeout), [&](const CallOptions& call) { return future.Wait(call); });
}

}  // namespace

void BindAcknowledgements(nb::module_& module) {
  const auto optional = nb::arg().none();
  nb::class_<AckFuture>(module, "AckFuture")
      .def("is_done", &AckFuture::IsDone)
      .def("wait", WaitForAck, optional);
  module.def("ack_many", AckManyEvents, nb::arg(), nb::arg(), optional);
  module.def("ack_ranges", AckVersionRanges, nb::arg(), nb::arg(), optional, optional, optional,
             optional);
  module.def("nack", NackEvent, nb::arg(), nb::arg(), optional, optional);
  module.def("report_undecodable", ReportUndecodableEvent, nb::arg(), nb::arg(), optional,
             optional);
  module.def("ack_async", AckEventAsync, nb::arg(), nb::arg(), optional);
}

}  // namespace rostrum::python
