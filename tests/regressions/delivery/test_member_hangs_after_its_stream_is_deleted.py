"""A deleted stream's events do not count against `max_in_flight`."""

import contextlib

import pytest

import rostrum
from consumer_groups import GROUP, PATTERN, start_queue_cluster, wait_for_member_counts


def consume_after_deletion(start_cluster, patterns, max_in_flight):
    """Return whether the subscription ends, and the names of stream "other" that it delivers."""
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect()
    for index in range(5):
        client.put(f"task/{index}", b"x")
    names = []
    with client.subscribe(patterns, group=GROUP, max_in_flight=max_in_flight) as subscription:
        wait_for_member_counts(cluster, "queued", [5])
        client.delete_stream("task")
        client.put("other/0", b"x")
        client.put("other/0", b"x")
        client.close_stream("other")
        while (event := subscription.poll(15)) is not None:
            names.append(event.name)
            with contextlib.suppress(rostrum.NotFoundError):
                event.ack()
        return subscription.ended, [name for name in names if name.startswith("other/")]


@pytest.mark.parametrize(
    ("patterns", "expected_names"),
    [([PATTERN], []), ([PATTERN, "other/*"], ["other/0"] * 2)],
    ids=["one_stream", "two_streams"],
)
def test_member_with_max_in_flight_ends_after_a_deletion(start_cluster, patterns, expected_names):
    assert consume_after_deletion(start_cluster, patterns, 1) == (True, expected_names)
