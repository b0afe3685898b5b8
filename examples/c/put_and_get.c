/* Publishes an array to the space in $ROSTRUM_SPACE, and reads it back. */
#include <inttypes.h>
#include <rostrum/c.h>
#include <stdio.h>
#include <stdlib.h>

static void check_status(rostrum_status status) {
  if (status == ROSTRUM_OK) return;
  fprintf(stderr, "%s\n", rostrum_get_error_message());
  exit(1);
}

int main(void) {
  const double timeout = 60;
  rostrum_client* client = NULL;
  check_status(rostrum_connect(NULL, NULL, timeout, &client));

  const double positions[2][3] = {{1, 2, 3}, {4, 5, 6}};
  const uint64_t shape[] = {2, 3};
  const rostrum_array array = {.name = "x",
                               .dtype = "<f8",
                               .item_size = sizeof(double),
                               .dimension_count = 2,
                               .shape = shape,
                               .data = positions};
  const rostrum_payload payload = {
      .kind = ROSTRUM_NAMED_ARRAYS, .arrays = &array, .array_count = 1};
  rostrum_put_options options = ROSTRUM_PUT_OPTIONS_INIT;
  options.step = 500;
  check_status(rostrum_put(client, "example/c", &payload, &options, timeout, NULL));

  rostrum_object* object = NULL;
  const rostrum_array* x = NULL;
  check_status(rostrum_get(client, "example/c", NULL, timeout, &object));
  check_status(rostrum_find_array(object, "x", &x));
  printf("step %" PRId64 ": last element %.1f\n", object->step, ((const double*)x->data)[5]);
  rostrum_free_object(object);
  rostrum_close_client(client);
  return 0;
}
