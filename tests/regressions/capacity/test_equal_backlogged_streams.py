"""Equal streams together leave the next stage its reserve of copies and of a durable disk."""

import pytest

import rostrum
from backpressure import put_unless_full

SIZE = 100_000


def put_outputs_after_stall(cluster, stream_count, durability):
    client = cluster.connect()
    client.create_stream("output", durability=durability)
    for index in range(stream_count):
        client.create_stream(f"input{index}", until_consumed=["analysis"], durability=durability)
    input_count = 0
    with pytest.raises(rostrum.BackpressureError):
        while True:
            put_unless_full(client, f"input{input_count % stream_count}/0", bytes(SIZE), timeout=3)
            input_count += 1
    for index in range(input_count // 40):
        client.put(f"output/{index}", bytes(SIZE))


def test_durable_streams(start_cluster):
    put_outputs_after_stall(start_cluster(3, disk="64MB"), 8, "disk")


def test_max_copies(start_cluster):
    put_outputs_after_stall(start_cluster(3, max_copies=600), 8, "memory")
