"""Each repeated event has a higher `delivery_count`."""

from consumer_groups import GROUP, PATTERN, start_queue_cluster, wait_for_member_counts
from events import drain_events

VERSION_COUNT = 100


def list_repeats_with_count_one(start_cluster, **subscribe_options):
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect()
    for _ in range(VERSION_COUNT):
        client.put("task/0", b"x")
    with client.subscribe(PATTERN, group=GROUP, **subscribe_options) as subscription:
        wait_for_member_counts(cluster, "queued", [VERSION_COUNT])
        events = [subscription.poll(30) for _ in range(VERSION_COUNT)]
        events[0].nack()
        repeated_events = drain_events(subscription)
    assert len(repeated_events) == VERSION_COUNT
    return [event.version for event in repeated_events if event.delivery_count == 1]


def test_every_repeat_after_a_nack_has_a_higher_count(start_cluster):
    assert list_repeats_with_count_one(start_cluster) == []


def list_counts_of_nacked_event(start_cluster, is_retired):
    client = start_queue_cluster(start_cluster).connect()
    client.put("task/0", b"x")
    if is_retired:
        client.retire("task/0", 1)
    counts = []
    with client.subscribe(PATTERN, group=GROUP, max_deliveries=10) as subscription:
        for _ in range(3):
            event = subscription.poll(30)
            counts.append(event.delivery_count)
            event.nack()
    return counts


def test_nack_raises_the_count_of_a_retired_event(start_cluster):
    assert list_counts_of_nacked_event(start_cluster, is_retired=True) == [1, 2, 3]
