/* Calls the step functions of the C API. test_native_clients.py checks the global array. */
#include <rostrum/c.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "expect.h"

/* Puts one row of a 3 x 2 array, between two ghost cells. Row 2 is missing. */
static void put_row(rostrum_client* client, const char* name, uint64_t row) {
  const int32_t cells[] = {-1, 10 * (int32_t)row, 10 * (int32_t)row + 1, -1};
  const uint64_t shape[] = {1, 4}, start[] = {row, 0}, global_shape[] = {3, 2}, ghost[] = {0, 1};
  const rostrum_array array = {"c", "<i4", 4, 2, shape, NULL, cells, 0};
  const rostrum_block block = {start, global_shape, ghost, ghost};
  const rostrum_payload payload = {ROSTRUM_NAMED_ARRAYS, NULL, 0, &array, 1};
  rostrum_put_options options = ROSTRUM_PUT_OPTIONS_INIT;
  options.step = 7;
  options.blocks = &block;
  EXPECT_OK(rostrum_put(client, name, &payload, &options, kTimeout, NULL));
}

static void check_description(rostrum_step* step) {
  int64_t number = 0, name_count = 0;
  EXPECT_OK(rostrum_describe_step(step, &number, NULL, &name_count));
  EXPECT(number == 7 && name_count == 2);
  rostrum_object* object = NULL;
  EXPECT_OK(rostrum_get_step_version(step, 1, &object));
  EXPECT(strcmp(object->name, "c_steps/10") == 0);
  rostrum_free_object(object);
  EXPECT_OK(rostrum_get_step_version(step, 2, &object));
  EXPECT(object == NULL);
  EXPECT_OK(rostrum_get_step_object(step, "c_steps/9", NULL, kTimeout, &object));
  EXPECT(object->payload.arrays->shape[1] == 4);
  rostrum_free_object(object);
  EXPECT_OK(rostrum_list_step_arrays(step, NULL, kTimeout, &object));
  EXPECT(object->payload.array_count == 1 && object->payload.arrays->shape[0] == 3);
  rostrum_free_object(object);
  rostrum_step_block block;
  EXPECT_OK(rostrum_get_step_block(step, "c", 1, kTimeout, &block));
  EXPECT(strcmp(block.name, "c_steps/10") == 0 && block.start[0] == 1 && block.shape[1] == 2);
  EXPECT_OK(rostrum_get_step_block(step, "c", 2, kTimeout, &block));
  EXPECT(block.name == NULL);
}

static void check_reads(rostrum_step* step) {
  const int32_t fill_value = 99, expected_column[] = {1, 11, 99}, expected_row[] = {10, 11};
  int32_t column[3] = {0};
  const uint64_t shape[] = {3, 1};
  const rostrum_array out = {NULL, "<i4", 4, 2, shape, NULL, column, 0};
  const rostrum_range column_box[] = {{0, 3, 1}, {1, 1, 1}}, row_box[] = {{1, 1, 1}};
  rostrum_array_read reads[] = {{"c", column_box, 2, &out, NULL, 0, NULL},
                                {"c", row_box, 1, NULL, NULL, 0, NULL}};
  EXPECT(rostrum_read_step(step, reads, 1, kTimeout, NULL) == ROSTRUM_INVALID_ARGUMENT);
  reads[0].fill_value = &fill_value;
  reads[0].fill_value_size = sizeof(fill_value);
  rostrum_object* objects[2];
  EXPECT_OK(rostrum_read_step(step, reads, 2, kTimeout, objects));
  EXPECT(memcmp(column, expected_column, sizeof(column)) == 0);
  EXPECT(memcmp(objects[1]->payload.arrays->data, expected_row, sizeof(expected_row)) == 0);
  for (int index = 0; index < 2; ++index) rostrum_free_object(objects[index]);
}

static void check_block_reads(rostrum_step* step) {
  const int32_t expected_row[] = {10, 11};
  uint64_t block_index = 1;
  const rostrum_array_read read = {.array = "c", .block_index = &block_index};
  rostrum_object* object = NULL;
  EXPECT_OK(rostrum_read_step(step, &read, 1, kTimeout, &object));
  EXPECT(object->payload.arrays->shape[0] == 1 && object->payload.arrays->shape[1] == 2);
  EXPECT(memcmp(object->payload.arrays->data, expected_row, sizeof(expected_row)) == 0);
  rostrum_free_object(object);
  block_index = 2;
  EXPECT(rostrum_read_step(step, &read, 1, kTimeout, &object) == ROSTRUM_INVALID_ARGUMENT);
}

static void check_run_progress(rostrum_client* client) {
  int64_t run = -1, step = -1;
  EXPECT_OK(rostrum_get_run(client, "c_progress", kTimeout, &run, &step));
  EXPECT(run == 0 && step == ROSTRUM_NONE);
  rostrum_put_options options = ROSTRUM_PUT_OPTIONS_INIT;
  EXPECT_OK(rostrum_begin_run(client, "c_progress", 1, kTimeout, &options.run, &step));
  const rostrum_payload payload = {ROSTRUM_BYTES, "x", 1, NULL, 0};
  options.step = 5;
  EXPECT_OK(rostrum_put(client, "c_progress/0", &payload, &options, kTimeout, NULL));
  EXPECT_OK(rostrum_begin_run(client, "c_progress", 1, kTimeout, &options.run, &step));
  EXPECT_OK(rostrum_retire_all(client, "c_progress/*", kTimeout, NULL));
  EXPECT_OK(rostrum_get_run(client, "c_progress", kTimeout, &run, &step));
  EXPECT(run == options.run && step == 5);
  EXPECT_OK(rostrum_delete_stream(client, "c_progress", kTimeout));
}

int main(void) {
  rostrum_client* client = NULL;
  EXPECT_OK(rostrum_connect(NULL, NULL, kTimeout, &client));
  put_row(client, "c_steps/9", 0);
  put_row(client, "c_steps/10", 1);
  EXPECT_OK(rostrum_close_stream(client, "c_steps", kTimeout));

  rostrum_step* step = NULL;
  rostrum_get_step_options get_options = ROSTRUM_GET_STEP_OPTIONS_INIT;
  get_options.name_count = 2;
  EXPECT_OK(rostrum_get_step(client, "c_steps", &get_options, kTimeout, &step));
  check_description(step);
  rostrum_free_step(step);
  EXPECT(rostrum_ack_step(step, kTimeout) == ROSTRUM_INVALID_ARGUMENT);

  rostrum_step_subscription* subscription = NULL;
  rostrum_subscribe_steps_options options = ROSTRUM_SUBSCRIBE_STEPS_OPTIONS_INIT;
  options.group = "analysis";
  options.reader_rank = 0;
  options.reader_size = 1;
  options.name_count = 2;
  EXPECT_OK(rostrum_subscribe_steps(client, "c_steps", &options, kTimeout, &subscription));
  EXPECT_OK(rostrum_poll_step(subscription, kTimeout, &step));
  check_reads(step);
  check_block_reads(step);
  EXPECT_OK(rostrum_ack_step(step, kTimeout));
  rostrum_free_step(step);
  EXPECT_OK(rostrum_poll_step(subscription, kTimeout, &step));
  EXPECT(step == NULL && rostrum_has_step_subscription_ended(subscription));
  EXPECT(rostrum_count_retired_steps(subscription) == 0);
  rostrum_close_step_subscription(subscription);
  check_run_progress(client);
  rostrum_close_client(client);
  return 0;
}
