"""An acknowledgement frees its slot of `max_in_flight`, also during a registration."""

import concurrent.futures

from consumer_groups import GROUP, PATTERN, start_queue_cluster
from events import drain_events

NAME_COUNT = 16
MAX_IN_FLIGHT = 100 * NAME_COUNT
OTHER_STREAMS = [f"other{index}" for index in range(40)]


def count_free_slots(start_cluster, deletes_other_streams):
    cluster = start_queue_cluster(start_cluster)
    client, operator = cluster.connect("n0"), cluster.connect("n1")
    for index in range(MAX_IN_FLIGHT):
        client.put_async(f"task/{index % NAME_COUNT}", b"")
    client.flush()
    patterns = [PATTERN] + [f"{stream}/*" for stream in OTHER_STREAMS]
    with (
        client.subscribe(patterns, group=GROUP, max_in_flight=MAX_IN_FLIGHT) as subscription,
        concurrent.futures.ThreadPoolExecutor(1) as pool,
    ):
        events = [subscription.poll(30) for _ in range(MAX_IN_FLIGHT)]
        deletions = pool.map(operator.delete_stream, OTHER_STREAMS if deletes_other_streams else [])
        for event in events:
            if event.version > 1:
                event.ack()
        list(deletions)
        for index in range(MAX_IN_FLIGHT):
            client.put_async(f"task/new{index}", b"")
        client.flush()
        return len(drain_events(subscription, idle_timeout=5))


def test_every_acknowledgement_frees_a_slot_during_deletions(start_cluster):
    assert count_free_slots(start_cluster, True) == MAX_IN_FLIGHT - NAME_COUNT
