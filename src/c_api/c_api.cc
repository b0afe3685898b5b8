#include <algorithm>
#include <array>
#include <cstdio>

#include "c_api/calls.h"
#include "client/get/output_binding.h"
#include "rostrum/c.h"

struct rostrum_future : rostrum::c_api::OpaqueHandle<rostrum::PutFuture> {};
struct rostrum_ack_future : rostrum::c_api::OpaqueHandle<rostrum::AckFuture> {};
struct rostrum_writer : rostrum::c_api::OpaqueHandle<rostrum::Writer> {};
struct rostrum_subscription : rostrum::c_api::OpaqueHandle<rostrum::Subscription> {};
struct rostrum_name_iterator : rostrum::c_api::OpaqueHandle<rostrum::NameIterator> {};

namespace rostrum::c_api {
namespace {

static_assert(ROSTRUM_IO_ERROR == static_cast<int>(ErrorCode::kIoError));

// A fixed buffer, so that reporting std::bad_alloc does not allocate.
thread_local std::array<char, 2048> error_message;

void StoreVersion(Result<VersionInfo> info, int64_t* version) {
  Unwrap(info.status());
  if (version != nullptr) *version = info->version;
}

}  // namespace

// Functions with C linkage are the same in every namespace.
extern "C" {
#pragma GCC visibility push(default)

const char* rostrum_get_error_message() { return error_message.data(); }

void rostrum_set_error_message(const char* message) {
  std::snprintf(error_message.data(), error_message.size(), "%s",
                message == nullptr ? "" : message);
}

rostrum_status rostrum_connect(const char* space, const char* node, double timeout,
                               rostrum_client** client) {
  return RunCall([&] {
    REQUIRE(client);
    *client = CreateHandle<rostrum_client>(Unwrap(
        Client::Connect({ToOptionalText(space), ToOptionalText(node)}, ToCallOptions(timeout))));
  });
}

void rostrum_close_client(rostrum_client* client) {
  if (const auto value = RemoveHandle(client)) RunCall([&] { value->Close(); });
}

rostrum_status rostrum_flush_puts(rostrum_client* client, double timeout) {
  return RunCall([&] { Unwrap(REQUIRE(client)->Flush(ToCallOptions(timeout))); });
}

rostrum_status rostrum_create_stream(rostrum_client* client, const char* stream,
                                     const rostrum_stream_options* options, double timeout) {
  return RunCall([&] {
    Unwrap(REQUIRE(client)->CreateStream(REQUIRE(stream), ToStreamOptions(options),
                                         ToCallOptions(timeout)));
  });
}

rostrum_status rostrum_update_stream(rostrum_client* client, const char* stream,
                                     const rostrum_stream_options* options, double timeout) {
  return RunCall([&] {
    Unwrap(REQUIRE(client)->UpdateStream(REQUIRE(stream), ToStreamUpdate(options),
                                         ToCallOptions(timeout)));
  });
}

rostrum_status rostrum_get_stream(rostrum_client* client, const char* stream, double timeout,
                                  rostrum_stream_info** info) {
  return RunCall([&] {
    REQUIRE(info);
    *info = new OwnedStreamInfo(
        Unwrap(REQUIRE(client)->GetStream(REQUIRE(stream), ToCallOptions(timeout))));
  });
}

void rostrum_free_stream_info(rostrum_stream_info* info) {
  delete static_cast<OwnedStreamInfo*>(info);
}

rostrum_status rostrum_close_stream(rostrum_client* client, const char* stream, double timeout) {
  return RunCall(
      [&] { Unwrap(REQUIRE(client)->CloseStream(REQUIRE(stream), ToCallOptions(timeout))); });
}

rostrum_status rostrum_reopen_stream(rostrum_client* client, const char* stream, double timeout) {
  return RunCall(
      [&] { Unwrap(REQUIRE(client)->ReopenStream(REQUIRE(stream), ToCallOptions(timeout))); });
}

rostrum_status rostrum_delete_stream(rostrum_client* client, const char* stream, double timeout) {
  return RunCall(
      [&] { Unwrap(REQUIRE(client)->DeleteStream(REQUIRE(stream), ToCallOptions(timeout))); });
}

rostrum_status rostrum_put(rostrum_client* client, const char* name, const rostrum_payload* payload,
                           const rostrum_put_options* options, double timeout, int64_t* version) {
  return RunCall([&] {
    StoreVersion(REQUIRE(client)->Put(REQUIRE(name), ToPayload(payload, options),
                                      ToPutOptions(options), ToCallOptions(timeout)),
                 version);
  });
}

rostrum_status rostrum_put_async(rostrum_client* client, const char* name,
                                 const rostrum_payload* payload, const rostrum_put_options* options,
                                 double timeout, rostrum_future** future) {
  return RunCall([&] {
    REQUIRE(future);
    *future = CreateHandle<rostrum_future>(
        Unwrap(REQUIRE(client)->PutAsync(REQUIRE(name), ToPayload(payload, options),
                                         ToPutOptions(options), ToCallOptions(timeout))));
  });
}

rostrum_status rostrum_wait_for_future(rostrum_future* future, double timeout, int64_t* version) {
  return RunCall([&] { StoreVersion(REQUIRE(future)->Wait(ToCallOptions(timeout)), version); });
}

void rostrum_free_future(rostrum_future* future) { RemoveHandle(future); }

rostrum_status rostrum_allocate(rostrum_client* client, const char* name,
                                const rostrum_array* layout, const rostrum_put_options* options,
                                double timeout, rostrum_writer** writer, void** data) {
  return RunCall([&] {
    REQUIRE(writer);
    REQUIRE(data);
    *writer = CreateHandle<rostrum_writer>(
        Unwrap(REQUIRE(client)->Allocate(REQUIRE(name), ToArrayView(layout, options),
                                         ToPutOptions(options), ToCallOptions(timeout))));
    *data = FindHandle(*writer)->GetData().data();
  });
}

rostrum_status rostrum_commit_writer(rostrum_writer* writer, double timeout, int64_t* version) {
  return RunCall([&] { StoreVersion(REQUIRE(writer)->Commit(ToCallOptions(timeout)), version); });
}

void rostrum_free_writer(rostrum_writer* writer) { RemoveHandle(writer); }

rostrum_status rostrum_get(rostrum_client* client, const char* name,
                           const rostrum_get_options* options, double timeout,
                           rostrum_object** object) {
  return RunCall([&] {
    REQUIRE(object);
    *object = CreateObject(
        Unwrap(REQUIRE(client)->Get(REQUIRE(name), ToGetOptions(options), ToCallOptions(timeout))));
  });
}

rostrum_status rostrum_stat(rostrum_client* client, const char* name,
                            const rostrum_get_options* options, double timeout,
                            rostrum_object** object) {
  return RunCall([&] {
    REQUIRE(object);
    *object = CreateObject(Object{Unwrap(REQUIRE(client)->Stat(
        REQUIRE(name), ToGetOptions(options).selector, ToCallOptions(timeout)))});
  });
}

rostrum_status rostrum_find_array(const rostrum_object* object, const char* name,
                                  const rostrum_array** array) {
  return RunCall([&] {
    const rostrum_payload& payload = REQUIRE(object)->payload;
    const std::span arrays(payload.arrays, payload.array_count);
    const auto match = std::ranges::find(arrays, ToOptionalText(name), &rostrum_array::name);
    if (match == arrays.end()) {
      throw CallError(MakeError(ErrorCode::kInvalidArgument, "{:?} has no array named {:?}",
                                std::string_view(object->name), ToOptionalText(name)));
    }
    *REQUIRE(array) = &*match;
  });
}

rostrum_status rostrum_copy_array(const rostrum_array* array, const rostrum_array* out) {
  return RunCall([&] { Unwrap(client::CopyArray(ToArrayView(array), ToArrayView(REQUIRE(out)))); });
}

void rostrum_free_object(rostrum_object* object) {
  HandleTable<OwnedObject>::GetInstance().Remove(rostrum_get_object_id(object));
}

rostrum_status rostrum_share_object(const rostrum_object* object, rostrum_object** copy) {
  return RunCall([&] {
    REQUIRE(copy);
    *copy = CreateObject(static_cast<const OwnedObject*>(REQUIRE(object))->event());
  });
}

int64_t rostrum_get_object_id(const rostrum_object* object) {
  return object == nullptr ? 0 : static_cast<const OwnedObject*>(object)->id();
}

rostrum_object* rostrum_find_object(int64_t id) {
  return HandleTable<OwnedObject>::GetInstance().Find(id).get();
}

rostrum_status rostrum_list(rostrum_client* client, const char* pattern,
                            rostrum_name_iterator** iterator) {
  return RunCall([&] {
    REQUIRE(iterator);
    *iterator =
        CreateHandle<rostrum_name_iterator>(Unwrap(REQUIRE(client)->List(REQUIRE(pattern))));
  });
}

rostrum_status rostrum_get_next_name(rostrum_name_iterator* iterator, double timeout,
                                     rostrum_object** object) {
  return RunCall([&] {
    REQUIRE(object);
    const std::optional<VersionInfo> info =
        Unwrap(REQUIRE(iterator)->GetNext(ToCallOptions(timeout)));
    *object = info ? CreateObject(Object{*info}) : nullptr;
  });
}

void rostrum_free_name_iterator(rostrum_name_iterator* iterator) { RemoveHandle(iterator); }

rostrum_status rostrum_subscribe(rostrum_client* client, const char* const* patterns,
                                 uint64_t pattern_count, const rostrum_subscribe_options* options,
                                 double timeout, rostrum_subscription** subscription) {
  return RunCall([&] {
    REQUIRE(subscription);
    *subscription = CreateHandle<rostrum_subscription>(
        Unwrap(REQUIRE(client)->Subscribe(ToTexts("patterns", patterns, pattern_count),
                                          ToSubscribeOptions(options), ToCallOptions(timeout))));
  });
}

rostrum_status rostrum_poll_event(rostrum_subscription* subscription, double timeout,
                                  rostrum_object** event) {
  return RunCall([&] {
    REQUIRE(event);
    std::optional<Event> next = Unwrap(REQUIRE(subscription)->Poll(ToCallOptions(timeout)));
    *event = next ? CreateObject(*std::move(next)) : nullptr;
  });
}

int rostrum_has_subscription_ended(const rostrum_subscription* subscription) {
  const auto value = FindHandle(subscription);
  return value == nullptr || value->HasEnded() ? 1 : 0;
}

rostrum_status rostrum_ack_event(rostrum_subscription* subscription, const rostrum_object* event,
                                 double timeout) {
  return RunCall([&] {
    const auto* owned = static_cast<const OwnedObject*>(REQUIRE(event));
    Unwrap(REQUIRE(subscription)->Ack(owned->event(), ToCallOptions(timeout)));
  });
}

rostrum_status rostrum_nack_event(rostrum_subscription* subscription, const rostrum_object* event,
                                  double timeout) {
  return RunCall([&] {
    const auto* owned = static_cast<const OwnedObject*>(REQUIRE(event));
    Unwrap(REQUIRE(subscription)->Nack(owned->event(), ToCallOptions(timeout)));
  });
}

rostrum_status rostrum_ack_event_async(rostrum_subscription* subscription,
                                       const rostrum_object* event, double timeout,
                                       rostrum_ack_future** future) {
  return RunCall([&] {
    const auto* owned = static_cast<const OwnedObject*>(REQUIRE(event));
    AckFuture ack = Unwrap(REQUIRE(subscription)->AckAsync(owned->event(), ToCallOptions(timeout)));
    if (future != nullptr) *future = CreateHandle<rostrum_ack_future>(std::move(ack));
  });
}

rostrum_status rostrum_wait_for_ack(rostrum_ack_future* future, double timeout) {
  return RunCall([&] { Unwrap(REQUIRE(future)->Wait(ToCallOptions(timeout))); });
}

void rostrum_free_ack_future(rostrum_ack_future* future) { RemoveHandle(future); }

void rostrum_close_subscription(rostrum_subscription* subscription) {
  if (const auto value = RemoveHandle(subscription)) RunCall([&] { value->Close(); });
}

rostrum_status rostrum_ack(rostrum_client* client, const char* name, int64_t version,
                           const char* group, double timeout) {
  return RunCall([&] {
    Unwrap(REQUIRE(client)->Ack(REQUIRE(name), NarrowInteger<Version>("version", version),
                                REQUIRE(group), ToCallOptions(timeout)));
  });
}

rostrum_status rostrum_retire(rostrum_client* client, const char* name, int64_t version,
                              double timeout) {
  return RunCall([&] {
    Unwrap(REQUIRE(client)->Retire(REQUIRE(name), NarrowInteger<Version>("version", version),
                                   ToCallOptions(timeout)));
  });
}

rostrum_status rostrum_begin_run(rostrum_client* client, const char* stream, int64_t name_count,
                                 double timeout, int64_t* run, int64_t* step) {
  return rostrum_begin_run_with_options(client, stream, name_count, nullptr, timeout, run, step);
}

rostrum_status rostrum_begin_run_with_options(rostrum_client* client, const char* stream,
                                              int64_t name_count,
                                              const rostrum_run_options* options, double timeout,
                                              int64_t* run, int64_t* step) {
  return RunCall([&] {
    REQUIRE(run);
    REQUIRE(step);
    const rostrum_run_options given = CompleteOptions(options, ROSTRUM_RUN_OPTIONS_INIT);
    const Run begun = Unwrap(REQUIRE(client)->BeginRun(
        REQUIRE(stream), NarrowInteger<uint64_t>("name_count", name_count),
        BeginRunOptions{given.accept_loss != 0 ? LossPolicy::kAccept : LossPolicy::kFail,
                        ToOptional<RunId>("options.previous_run", given.previous_run),
                        ToOptional<int64_t>("options.max_kept_step", given.max_kept_step)},
        ToCallOptions(timeout)));
    *run = begun.id;
    *step = begun.step.value_or(ROSTRUM_NONE);
  });
}

rostrum_status rostrum_get_run(rostrum_client* client, const char* stream, double timeout,
                               int64_t* run, int64_t* newest_complete_step) {
  return RunCall([&] {
    REQUIRE(run);
    REQUIRE(newest_complete_step);
    const RunStatus current =
        Unwrap(REQUIRE(client)->GetRun(REQUIRE(stream), ToCallOptions(timeout)));
    *run = current.id;
    *newest_complete_step = current.newest_complete_step.value_or(ROSTRUM_NONE);
  });
}

rostrum_status rostrum_find_complete_step(rostrum_client* client, const char* pattern,
                                          int64_t name_count, double timeout, int64_t* step) {
  return RunCall([&] {
    *REQUIRE(step) = Unwrap(REQUIRE(client)->FindCompleteStep(
                                REQUIRE(pattern), NarrowInteger<uint64_t>("name_count", name_count),
                                ToCallOptions(timeout)))
                         .value_or(ROSTRUM_NONE);
  });
}

rostrum_status rostrum_retire_after_step(rostrum_client* client, const char* pattern, int64_t step,
                                         double timeout) {
  return RunCall([&] {
    Unwrap(REQUIRE(client)->RetireAfterStep(REQUIRE(pattern), step, ToCallOptions(timeout)));
  });
}

#pragma GCC visibility pop
}  // extern "C"
}  // namespace rostrum::c_api
