"""A full space drains although the consumer's keep_last output is larger than its input."""

import pytest

import rostrum
from backpressure import put_unless_full

LIMITS = {
    "bytes": ({"ram": "16MB", "disk": "48MB"}, 100_000, 500),
    "shard_memory": ({"shard_memory": "128KiB", "shards": 1}, 100, 480),
}


def drain_after_stall(start_cluster, limit, output_share):
    options, size, capacity_count = LIMITS[limit]
    client = start_cluster(3, **options).connect()
    window_size = int(output_share * capacity_count)
    client.create_stream("input", until_consumed=["analysis"])
    client.create_stream("output", keep_last=window_size)
    for _ in range(window_size + 10):
        client.put("output/0", bytes(size), timeout=30)
    input_count = 0
    with pytest.raises(rostrum.BackpressureError):
        while True:
            put_unless_full(client, "input/0", bytes(size))
            input_count += 1

    with client.subscribe("input/*", group="analysis") as subscription:
        for _ in range(min(input_count, 20)):
            event = subscription.poll(60)
            client.put("output/0", bytes(size), sequence=event.sequence)
            event.ack()


@pytest.mark.parametrize("limit", LIMITS)
def test_output_window_of_55_percent(start_cluster, limit):
    drain_after_stall(start_cluster, limit, 0.55)
