"""The failure of a deleted stream's task does not count against the stream's successor."""

import contextlib
import time

import rostrum
from consumer_groups import GROUP, PATTERN, start_queue_cluster, wait_for_member_counts

NAMES = [f"task/{index}" for index in range(4)]
OPTIONS = {"group": GROUP, "max_in_flight": 1, "max_deliveries": 1}


def consume_recreated_queue(start_cluster, old_worker_polls_again):
    """Return the (name, delivery_count) pairs that a worker of the new stream receives."""
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect()
    for name in NAMES:
        client.put(name, b"old")
    with (
        contextlib.suppress(rostrum.NotFoundError),
        cluster.connect().subscribe(PATTERN, **OPTIONS) as old_worker,
    ):
        wait_for_member_counts(cluster, "queued", [len(NAMES)])
        old_worker.poll(30).ack()
        client.delete_stream("task")
        client.create_stream("task", until_consumed=[GROUP])
        for name in NAMES:
            client.put(name, b"new")
        client.close_stream("task")
        if old_worker_polls_again:
            for event in old_worker:
                event.ack()
    time.sleep(1)
    deliveries = []
    with client.subscribe(PATTERN, **OPTIONS) as new_worker:
        for event in new_worker:
            deliveries.append((event.name, event.delivery_count))
            event.ack()
    return sorted(deliveries)


def test_new_worker_receives_every_task_of_the_recreated_stream(start_cluster):
    deliveries = consume_recreated_queue(start_cluster, old_worker_polls_again=True)
    assert deliveries == [(name, 1) for name in NAMES]
