"""A full space drains, whatever the consumer has to put before it acknowledges."""

import pytest

import rostrum
from payloads import MIB, put_payload_unless_full, put_until_backpressure


@pytest.mark.xfail(
    reason="the input has taken the capacity", raises=rostrum.BackpressureError, strict=True
)
@pytest.mark.parametrize(
    ("name", "size", "count"),
    [("data/output", MIB, 8), ("output/0", 12 * MIB, 1), ("output/0", MIB, 20)],
    ids=["shared_stream", "large_output", "retained_outputs"],
)
def test_consumer_can_put_its_outputs(start_cluster, name, size, count):
    client = start_cluster(3, ram="16MiB", disk="32MiB").connect()
    client.create_stream("data", until_consumed=["analysis"])
    put_until_backpressure(client, "data/input", MIB, timeout=5)
    for step in range(count):
        put_payload_unless_full(client, name, step, size, timeout=5)
