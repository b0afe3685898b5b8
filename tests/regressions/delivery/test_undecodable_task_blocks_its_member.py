"""A task that Python cannot decode does not keep its slot of `max_in_flight`."""

import rostrum
from client_programs import compile_native_program
from consumer_groups import GROUP, PATTERN, start_queue_cluster
from harness import make_environment, run_program

PRODUCER = """
#include <rostrum/c.h>

int main(int argc, char** argv) {
  rostrum_client* client = NULL;
  if (argc != 2 || rostrum_connect(NULL, NULL, 30, &client) != ROSTRUM_OK) return 1;
  const uint64_t shape[] = {2};
  const float values[] = {1, 2};
  const rostrum_array array = {NULL, argv[1], sizeof(float), 1, shape, NULL, values, 0};
  const rostrum_payload payload = {ROSTRUM_ARRAY, NULL, 0, &array, 1};
  return rostrum_put(client, "task/first", &payload, NULL, 30, NULL) != ROSTRUM_OK;
}
"""


def is_next_task_delivered(start_cluster, dtype):
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect()
    producer = compile_native_program(cluster.directory, "producer.c", PRODUCER)
    run_program(producer, dtype, env=make_environment(cluster.space), check=False)
    options = {"group": GROUP, "max_in_flight": 1, "max_deliveries": 3}
    with client.subscribe(PATTERN, **options) as subscription:
        for attempt in range(6):
            if attempt == 1:
                client.put("task/second", b"x")
            try:
                event = subscription.poll(2)
            except rostrum.InvalidArgumentError:
                continue
            if event and event.name == "task/second":
                return True
            if event:
                event.ack()
    return False


def test_next_task_is_delivered_after_an_undecodable_one(start_cluster):
    assert is_next_task_delivered(start_cluster, "<f8")
