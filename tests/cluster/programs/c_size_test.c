/* Usage: PROGRAM put|get SIZE. Puts, or gets and checks, SIZE bytes that are zero between markers.
 */
#include <rostrum/c.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static const double kTimeout = 280;
static const int64_t kMarkerInterval = 1000003;

static void expect_true(int condition, const char* operation) {
  if (condition) return;
  fprintf(stderr, "%s failed: %s\n", operation, rostrum_get_error_message());
  exit(1);
}

int main(int argument_count, char** arguments) {
  expect_true(argument_count == 3, "parsing the arguments");
  const int64_t size = strtoll(arguments[2], NULL, 10);
  unsigned char* expected = calloc(size + 1, 1);
  expect_true(expected != NULL, "calloc");
  for (int64_t index = size - 1; index >= 0; index -= kMarkerInterval) {
    expected[index] = 1 + index % 127;
  }

  rostrum_client* client = NULL;
  expect_true(rostrum_connect(NULL, NULL, kTimeout, &client) == ROSTRUM_OK, "connect");
  if (strcmp(arguments[1], "put") == 0) {
    const rostrum_payload payload = {.kind = ROSTRUM_BYTES, .bytes = expected, .byte_count = size};
    expect_true(rostrum_put(client, "sized", &payload, NULL, kTimeout, NULL) == ROSTRUM_OK, "put");
  } else {
    rostrum_object* object = NULL;
    expect_true(rostrum_get(client, "sized", NULL, kTimeout, &object) == ROSTRUM_OK, "get");
    expect_true(object->payload.byte_count == (uint64_t)size, "the size check");
    expect_true(size == 0 || memcmp(object->payload.bytes, expected, size) == 0, "the comparison");
    rostrum_free_object(object);
  }
  rostrum_close_client(client);
  free(expected);
  return 0;
}
