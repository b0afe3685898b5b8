"""Without `max_deliveries`, `poll` raises once for an undecodable version, and continues."""

import time

import pytest

import rostrum
from client_programs import compile_native_program
from harness import make_environment, run_program

PRODUCER = """
#include <rostrum/c.h>

int main(void) {
  rostrum_client* client = NULL;
  if (rostrum_connect(NULL, NULL, 30, &client) != ROSTRUM_OK) return 1;
  const uint64_t shape[] = {2};
  const float values[] = {1, 2};
  const rostrum_array array = {NULL, "<f8", sizeof(float), 1, shape, NULL, values, 0};
  const rostrum_payload payload = {ROSTRUM_ARRAY, NULL, 0, &array, 1};
  return rostrum_put(client, "task/0", &payload, NULL, 30, NULL) != ROSTRUM_OK;
}
"""


def consume_stream(start_cluster, options):
    """Return the number of errors, the received versions, and whether the subscription ended."""
    cluster = start_cluster(3, ram="64MB")
    client = cluster.connect()
    client.create_stream("task", until_consumed=["workers"])
    producer = compile_native_program(cluster.directory, "producer.c", PRODUCER)
    run_program(producer, env=make_environment(cluster.space))
    client.put("task/0", b"valid")
    client.close_stream("task")
    error_count, versions = 0, []
    with client.subscribe("task/*", group="workers", **options) as subscription:
        deadline = time.monotonic() + 30
        while not subscription.ended and time.monotonic() < deadline:
            try:
                event = subscription.poll(1)
            except rostrum.InvalidArgumentError as error:
                assert "version 1 of 'task/0'" in str(error)
                error_count += 1
                continue
            if event:
                versions.append(event.version)
                event.ack()
        return error_count, versions, subscription.ended


@pytest.mark.parametrize("options", [{"max_in_flight": 1}, {"ack_timeout": 600}], ids=",".join)
def test_member_passes_an_undecodable_version(start_cluster, options):
    assert consume_stream(start_cluster, options) == (1, [2], True)
