"""Retired outputs take only a few bytes of their shard, although each is a stream of its own."""

import pytest

import rostrum

# isort: split
from derived_outputs import make_event_sequence

OUTPUT_COUNT = 10_000


def put_and_retire_outputs(start_cluster, separator):
    cluster = start_cluster(3, shards=1, shard_memory="4MiB")
    client = cluster.connect("n0")
    sequence = make_event_sequence(client)
    client.retire("task/0", 1)
    for index in range(OUTPUT_COUNT):
        name = f"result{separator}{index}"
        try:
            client.put(name, b"output", sequence=sequence, timeout=20)
        except rostrum.BackpressureError as error:
            pytest.fail(f"put {index} is refused although every version has retired: {error}")
        client.retire(name, 1)


@pytest.mark.tmpfs
def test_retired_outputs_leave_capacity_for_puts(start_cluster):
    put_and_retire_outputs(start_cluster, "_")
