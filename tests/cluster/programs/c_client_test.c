/* Calls every function of the C API. test_native_clients.py supplies and checks the objects. */
#include <rostrum/c.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "expect.h"

static void test_errors(rostrum_client* client) {
  rostrum_object* object = NULL;
  EXPECT(rostrum_get(client, "c/missing", NULL, kTimeout, &object) == ROSTRUM_NOT_FOUND);
  EXPECT(object == NULL && strstr(rostrum_get_error_message(), "c/missing") != NULL);
  EXPECT(rostrum_get(NULL, "c/a", NULL, kTimeout, &object) == ROSTRUM_INVALID_ARGUMENT);
  EXPECT(rostrum_put(client, "c/a", NULL, NULL, kTimeout, NULL) == ROSTRUM_INVALID_ARGUMENT);
  EXPECT(rostrum_retire(client, "c/a", -1, kTimeout) == ROSTRUM_INVALID_ARGUMENT);
  const rostrum_get_options uninitialized = {0};
  EXPECT(rostrum_get(client, "c/a", &uninitialized, kTimeout, &object) == ROSTRUM_INVALID_ARGUMENT);
}

static void test_puts(rostrum_client* client) {
  const rostrum_payload bytes = {.kind = ROSTRUM_BYTES, .bytes = "123456789", .byte_count = 9};
  rostrum_put_options options = ROSTRUM_PUT_OPTIONS_INIT;
  options.step = 10;
  options.attributes = "{\"a\":1}";
  int64_t version = 0;
  EXPECT_OK(rostrum_put(client, "c/a", &bytes, &options, kTimeout, &version));
  EXPECT(version == 1);

  /* A program that was built with a shorter struct. */
  options.struct_size = offsetof(rostrum_put_options, attributes);
  options.attributes = "not read";
  options.step = 20;
  rostrum_future* future = NULL;
  EXPECT_OK(rostrum_put_async(client, "c/a", &bytes, &options, kTimeout, &future));
  EXPECT_OK(rostrum_wait_for_future(future, ROSTRUM_NO_TIMEOUT, &version));
  rostrum_free_future(future);
  EXPECT(version == 2);

  const uint64_t shape[] = {200, 300};
  const rostrum_array layout = {
      .dtype = "<i4", .item_size = 4, .dimension_count = 2, .shape = shape, .is_column_major = 1};
  rostrum_writer* writer = NULL;
  void* data = NULL;
  EXPECT_OK(rostrum_allocate(client, "from_c", &layout, NULL, kTimeout, &writer, &data));
  for (int32_t index = 0; index < 200 * 300; ++index) ((int32_t*)data)[index] = index;
  EXPECT_OK(rostrum_commit_writer(writer, kTimeout, NULL));
  rostrum_free_writer(writer);
}

static void test_reads(rostrum_client* client) {
  char buffer[4] = "";
  const rostrum_payload out = {.kind = ROSTRUM_BYTES, .bytes = buffer, .byte_count = 3};
  rostrum_get_options options = ROSTRUM_GET_OPTIONS_INIT;
  options.step = 10;
  options.out = &out;
  options.offset = 6;
  rostrum_object* object = NULL;
  EXPECT_OK(rostrum_get(client, "c/a", &options, kTimeout, &object));
  EXPECT(strcmp(buffer, "789") == 0 && strcmp(object->attributes, "{\"a\":1}") == 0);
  rostrum_free_object(object);
  EXPECT_OK(rostrum_stat(client, "c/a", NULL, kTimeout, &object));
  EXPECT(object->step == 20 && object->checksum == 0x995dc9bbdf1939faU);
  rostrum_free_object(object);

  rostrum_name_iterator* names = NULL;
  EXPECT_OK(rostrum_list(client, "c/*", &names));
  EXPECT_OK(rostrum_get_next_name(names, kTimeout, &object));
  EXPECT(strcmp(object->name, "c/a") == 0);
  rostrum_free_object(object);
  EXPECT_OK(rostrum_get_next_name(names, kTimeout, &object));
  EXPECT(object == NULL);
  rostrum_free_name_iterator(names);

  int64_t step = 0;
  EXPECT_OK(rostrum_retire_after_step(client, "c/*", 10, kTimeout));
  EXPECT_OK(rostrum_find_complete_step(client, "c/*", 1, kTimeout, &step));
  EXPECT(step == 10);
}

static void test_event_sequence(rostrum_client* client, const rostrum_object* event) {
  rostrum_put_options options = ROSTRUM_PUT_OPTIONS_INIT;
  options.event_sequence = event->sequence;
  EXPECT_OK(rostrum_put(client, "c_output", &event->payload, &options, kTimeout, NULL));
  EXPECT(rostrum_put(client, "c_output", &event->payload, &options, kTimeout, NULL) ==
         ROSTRUM_ALREADY_EXISTS);
}

static void test_closed_stream(rostrum_client* client) {
  for (int64_t is_closed = 1; is_closed >= 0; --is_closed) {
    rostrum_stream_info* info = NULL;
    EXPECT_OK(rostrum_get_stream(client, "c", kTimeout, &info));
    EXPECT(info->is_closed == is_closed && info->options->keep_last == ROSTRUM_NONE);
    EXPECT(info->options->group_count == 2 &&
           strcmp(info->options->until_consumed[1], "second") == 0);
    rostrum_free_stream_info(info);
    EXPECT_OK(rostrum_reopen_stream(client, "c", kTimeout));
  }
}

static void test_subscription(rostrum_client* client) {
  const char* pattern = "c/*";
  rostrum_subscribe_options options = ROSTRUM_SUBSCRIBE_OPTIONS_INIT;
  options.group = "first";
  rostrum_subscription* subscription = NULL;
  rostrum_object* event = NULL;
  EXPECT_OK(rostrum_close_stream(client, "c", kTimeout));
  EXPECT_OK(rostrum_subscribe(client, &pattern, 1, &options, kTimeout, &subscription));
  for (int64_t version = 1; version <= 2; ++version) {
    EXPECT_OK(rostrum_poll_event(subscription, kTimeout, &event));
    EXPECT(event->version == version);
    EXPECT(event->event_kind == (version == 1 ? ROSTRUM_EVENT_DATA : ROSTRUM_EVENT_RETIRED));
    if (version == 1) test_event_sequence(client, event);
    EXPECT_OK(rostrum_ack_event(subscription, event, kTimeout));
    rostrum_free_object(event);
  }
  EXPECT_OK(rostrum_poll_event(subscription, kTimeout, &event));
  EXPECT(event == NULL && rostrum_has_subscription_ended(subscription));
  rostrum_close_subscription(subscription);
  EXPECT_OK(rostrum_ack(client, "c/a", 1, "second", kTimeout));
  EXPECT(rostrum_retire(client, "c/a", 3, kTimeout) == ROSTRUM_NOT_FOUND);
  int64_t step = 0;
  EXPECT_OK(rostrum_find_complete_step(client, "c/*", 1, kTimeout, &step));
  EXPECT(step == ROSTRUM_NONE);
}

static void test_runs(rostrum_client* client) {
  rostrum_stream_options stream_options = ROSTRUM_STREAM_OPTIONS_INIT;
  stream_options.keep_steps = 0;
  EXPECT(rostrum_create_stream(client, "r", &stream_options, kTimeout) == ROSTRUM_INVALID_ARGUMENT);
  const char* pattern = "r/*";
  rostrum_subscribe_options subscribe_options = ROSTRUM_SUBSCRIBE_OPTIONS_INIT;
  subscribe_options.complete_steps = 1;
  rostrum_subscription* subscription = NULL;
  EXPECT_OK(rostrum_subscribe(client, &pattern, 1, &subscribe_options, kTimeout, &subscription));

  const rostrum_payload payload = {.kind = ROSTRUM_BYTES};
  rostrum_put_options options = ROSTRUM_PUT_OPTIONS_INIT;
  int64_t run = 0;
  int64_t step = 0;
  EXPECT_OK(rostrum_begin_run(client, "r", 1, kTimeout, &options.run, &step));
  EXPECT(options.run == 1 && step == ROSTRUM_NONE);
  options.step = 5;
  EXPECT_OK(rostrum_put(client, "r/a", &payload, &options, kTimeout, NULL));
  rostrum_object* event = NULL;
  EXPECT_OK(rostrum_poll_event(subscription, kTimeout, &event));
  EXPECT(event->run == 1);
  rostrum_free_object(event);

  EXPECT_OK(rostrum_begin_run(client, "r", 1, kTimeout, &run, &step));
  EXPECT(run == 2 && step == 5);
  EXPECT(rostrum_put(client, "r/a", &payload, &options, kTimeout, NULL) == ROSTRUM_FENCED);
  EXPECT_OK(rostrum_poll_event(subscription, kTimeout, &event));
  EXPECT(event->event_kind == ROSTRUM_EVENT_ROLLBACK && event->step == 5);
  rostrum_free_object(event);
  rostrum_close_subscription(subscription);
}

static void test_batches(rostrum_client* client) {
  const rostrum_payload bytes = {.kind = ROSTRUM_BYTES, .bytes = "abc", .byte_count = 3};
  const rostrum_key keys[] = {{"many/b", 1}, {"many/a", ROSTRUM_NONE}, {"many/a", 3}};
  EXPECT_OK(rostrum_put(client, "many/b", &bytes, NULL, kTimeout, NULL));
  EXPECT_OK(rostrum_put(client, "many/a", &bytes, NULL, kTimeout, NULL));
  EXPECT_OK(rostrum_put(client, "many/a", &bytes, NULL, kTimeout, NULL));
  rostrum_object* objects[3] = {NULL};
  rostrum_status statuses[3];
  EXPECT(rostrum_get_many(client, keys, 3, NULL, kTimeout, objects, NULL) == ROSTRUM_NOT_FOUND);
  EXPECT(objects[0] == NULL);
  EXPECT_OK(rostrum_get_many(client, keys, 3, NULL, kTimeout, objects, statuses));
  EXPECT(statuses[1] == ROSTRUM_OK && statuses[2] == ROSTRUM_NOT_FOUND && objects[2] == NULL);
  EXPECT(objects[1]->version == 2 && memcmp(objects[0]->payload.bytes, "abc", 3) == 0);
  for (int index = 0; index < 3; ++index) rostrum_free_object(objects[index]);

  rostrum_version_iterator* versions = NULL;
  EXPECT_OK(rostrum_list_versions(client, "many/*", &versions));
  for (int index = 0; index < 3; ++index) {
    EXPECT_OK(rostrum_get_next_version(versions, kTimeout, objects));
    EXPECT(strcmp(objects[0]->name, index < 2 ? "many/a" : "many/b") == 0);
    EXPECT(objects[0]->version == index % 2 + 1);
    rostrum_free_object(objects[0]);
  }
  EXPECT_OK(rostrum_get_next_version(versions, kTimeout, objects));
  EXPECT(objects[0] == NULL);
  rostrum_free_version_iterator(versions);
  int64_t retired_count = 0;
  EXPECT_OK(rostrum_retire_all(client, "many/*", kTimeout, &retired_count));
  EXPECT(retired_count == 3);
}

static void test_batched_acks(rostrum_client* client) {
  const rostrum_payload bytes = {.kind = ROSTRUM_BYTES};
  const char* group = "group";
  const char* name = "acked";
  rostrum_stream_options stream = ROSTRUM_STREAM_OPTIONS_INIT;
  stream.until_consumed = &group;
  stream.group_count = 1;
  EXPECT_OK(rostrum_create_stream(client, name, &stream, kTimeout));
  rostrum_subscribe_options options = ROSTRUM_SUBSCRIBE_OPTIONS_INIT;
  options.group = group;
  rostrum_subscription* subscription = NULL;
  EXPECT_OK(rostrum_subscribe(client, &name, 1, &options, kTimeout, &subscription));
  rostrum_object* events[5];
  for (int index = 0; index < 5; ++index) {
    EXPECT_OK(rostrum_put(client, name, &bytes, NULL, kTimeout, NULL));
    EXPECT_OK(rostrum_poll_event(subscription, kTimeout, &events[index]));
  }
  rostrum_ack_future* future = NULL;
  EXPECT_OK(rostrum_ack_many(client, (const rostrum_object* const*)events, 2, kTimeout));
  EXPECT_OK(rostrum_ack_event_async(subscription, events[2], kTimeout, &future));
  EXPECT_OK(rostrum_wait_for_ack(future, kTimeout));
  rostrum_free_ack_future(future);
  EXPECT_OK(rostrum_ack_event_async(subscription, events[3], kTimeout, NULL));
  for (int index = 0; index < 5; ++index) rostrum_free_object(events[index]);
  rostrum_close_subscription(subscription);
  int64_t unacknowledged_count = 0;
  EXPECT_OK(rostrum_retire_all(client, name, kTimeout, &unacknowledged_count));
  EXPECT(unacknowledged_count == 1);
}

static void test_redelivery(rostrum_client* client) {
  const rostrum_payload bytes = {.kind = ROSTRUM_BYTES};
  const char* name = "redelivered";
  EXPECT_OK(rostrum_put(client, name, &bytes, NULL, kTimeout, NULL));
  rostrum_subscribe_options options = ROSTRUM_SUBSCRIBE_OPTIONS_INIT;
  options.group = "group";
  options.max_in_flight = 1;
  options.max_deliveries = 2;
  rostrum_subscription* subscription = NULL;
  EXPECT_OK(rostrum_subscribe(client, &name, 1, &options, kTimeout, &subscription));
  rostrum_object* event = NULL;
  for (int delivery_count = 1; delivery_count <= 2; ++delivery_count) {
    EXPECT_OK(rostrum_poll_event(subscription, kTimeout, &event));
    EXPECT(event != NULL && event->delivery_count == delivery_count);
    EXPECT_OK(rostrum_nack_event(subscription, event, kTimeout));
    rostrum_free_object(event);
  }
  EXPECT_OK(rostrum_poll_event(subscription, 0.3, &event));
  EXPECT(event == NULL);
  rostrum_close_subscription(subscription);
}

/* Element (i, j) of "from_c", which is column-major, is i + 200 * j. */
static void test_selection(rostrum_client* client) {
  rostrum_range box[] = {{10, 2, 3}, {299, 3, -1}};
  rostrum_get_options options = ROSTRUM_GET_OPTIONS_INIT;
  options.selection = box;
  options.range_count = 2;
  rostrum_object* object = NULL;
  EXPECT_OK(rostrum_get(client, "from_c", &options, kTimeout, &object));
  const rostrum_array* array = object->payload.arrays;
  const int32_t expected[] = {59810, 59813, 59610, 59613, 59410, 59413};
  EXPECT(array->is_column_major && array->shape[0] == 2 && array->shape[1] == 3);
  EXPECT(memcmp(array->data, expected, sizeof(expected)) == 0);
  rostrum_free_object(object);
  box[1].start = 300;
  EXPECT(rostrum_get(client, "from_c", &options, kTimeout, &object) == ROSTRUM_INVALID_ARGUMENT);
}

int main(void) {
  signal(SIGINT, SIG_DFL);
  rostrum_client* client = NULL;
  EXPECT_OK(rostrum_connect(NULL, "n0", kTimeout, &client));
  const char* groups[] = {"first", "second"};
  rostrum_stream_options options = ROSTRUM_STREAM_OPTIONS_INIT;
  options.until_consumed = groups;
  options.group_count = 2;
  EXPECT_OK(rostrum_create_stream(client, "c", NULL, kTimeout));
  EXPECT_OK(rostrum_update_stream(client, "c", &options, kTimeout));
  test_errors(client);
  test_puts(client);
  test_reads(client);
  test_subscription(client);
  test_closed_stream(client);
  test_runs(client);
  test_batches(client);
  test_batched_acks(client);
  test_redelivery(client);
  test_selection(client);
  EXPECT_OK(rostrum_delete_stream(client, "c", kTimeout));
  EXPECT(signal(SIGINT, SIG_DFL) == SIG_DFL && signal(SIGPIPE, SIG_DFL) == SIG_DFL);
  rostrum_close_client(client);
  return 0;
}
