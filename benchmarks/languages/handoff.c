/* Prints the seconds from a put on node n0 to its verified delivery on node n1. See compare.py. */
#include <rostrum/c.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <time.h>

static double read_clock(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

int main(void) {
  const uint64_t shape[] = {150, 125, 200};
  const ssize_t byte_count = 30000000;
  double* field = malloc(byte_count);
  const rostrum_array array = {NULL, "<f8", sizeof(double), 3, shape, NULL, field, 0};
  const rostrum_payload payload = {.kind = ROSTRUM_ARRAY, .arrays = &array, .array_count = 1};
  const char* name = "field";
  rostrum_subscribe_options options = ROSTRUM_SUBSCRIBE_OPTIONS_INIT;
  options.copy = 0;
  rostrum_client* producer = NULL;
  rostrum_client* consumer = NULL;
  rostrum_subscription* subscription = NULL;
  if (getrandom(field, byte_count, 0) != byte_count || rostrum_connect(NULL, "n0", 60, &producer) ||
      rostrum_connect(NULL, "n1", 60, &consumer) ||
      rostrum_subscribe(consumer, &name, 1, &options, 60, &subscription)) {
    return 1;
  }
  for (int index = 0; index < 40; ++index) {
    rostrum_object* event = NULL;
    const double start_time = read_clock();
    if (rostrum_put(producer, name, &payload, NULL, 60, NULL) ||
        rostrum_poll_event(subscription, 60, &event) || event == NULL ||
        event->event_kind != ROSTRUM_EVENT_DATA) {
      return 1;
    }
    printf("%f\n", read_clock() - start_time);
    rostrum_free_object(event);
  }
  return 0;
}
