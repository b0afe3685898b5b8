"""The nack of an event that the node no longer tracks repeats no event of another name."""

import time

import pytest


def count_repeats(start_cluster, event_count, is_acknowledged):
    """Return how many events of names other than the nacked one the second member receives."""
    cluster = start_cluster(3, ram="256MB", disk="1GB")
    client = cluster.connect("n0")
    client.create_stream("task", until_consumed=["workers"])
    for index in range(event_count):
        client.put_async(f"task/{index % 1000}", b"")
    client.flush()
    holder = client.subscribe("task/*", group="workers")
    events = [holder.poll(30) for _ in range(event_count)]
    assert holder.poll(0.1) is None
    other = cluster.connect("n1").subscribe("task/*", group="workers")
    assert other.poll(2) is None
    if is_acknowledged:
        events[0].ack()
    events[0].nack()
    repeat_count = 0
    deadline = time.monotonic() + 4
    while time.monotonic() < deadline:
        holder.poll(0)
        if event := other.poll(0):
            repeat_count += event.name != events[0].name
    return repeat_count


@pytest.mark.large
@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_nack_repeats_no_other_name(start_cluster, is_acknowledged):
    assert count_repeats(start_cluster, 67_000, is_acknowledged) == 0
