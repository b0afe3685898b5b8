"""Every version from the first nacked one is repeated, whatever further nacks follow."""

import concurrent.futures
import random
import threading
import time

from consumer_groups import (
    GROUP,
    PATTERN,
    list_backlog,
    start_queue_cluster,
    wait_for_member_counts,
)
from events import drain_events

VERSION_COUNT = 100


def receive_after_nacks(start_cluster, nacks_later_version):
    """Return the versions that follow a nack of the fifth version from the end."""
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect()
    for _ in range(VERSION_COUNT):
        client.put("task/0", b"x")
    with client.subscribe(PATTERN, group=GROUP) as subscription:
        wait_for_member_counts(cluster, "queued", [VERSION_COUNT])
        events = [subscription.poll(30) for _ in range(VERSION_COUNT)]
        events[-5].nack()
        repeated_events = [subscription.poll(30)]
        if nacks_later_version:
            events[-2].nack()
        repeated_events += drain_events(subscription)
    return [event.version for event in repeated_events]


def test_every_later_version_is_repeated_after_two_nacks(start_cluster):
    versions = receive_after_nacks(start_cluster, nacks_later_version=True)
    assert sorted(set(versions)) == [96, 97, 98, 99, 100], f"the repeats have a gap: {versions}"


def run_thread_pool(start_cluster, fails_first_attempts):
    """Return the backlog of a pool whose threads nack each failed event, and ack each other one."""
    client = start_queue_cluster(start_cluster).connect()
    for index in range(3000):
        client.put_async(f"task/{index % 4}", b"x")
    client.flush()
    attempted_keys = set()
    lock = threading.Lock()

    def process_event(event):
        time.sleep(random.random() / 1000)
        with lock:
            is_first_attempt = (event.name, event.version) not in attempted_keys
            attempted_keys.add((event.name, event.version))
        if is_first_attempt and fails_first_attempts:
            event.nack()
        else:
            event.ack()

    with (
        client.subscribe(PATTERN, group=GROUP, max_in_flight=64) as subscription,
        concurrent.futures.ThreadPoolExecutor(16) as pool,
    ):
        while (event := subscription.poll(5)) is not None:
            pool.submit(process_event, event)
    return list_backlog(client)


def test_thread_pool_finishes_every_task_that_fails_once(start_cluster):
    assert run_thread_pool(start_cluster, fails_first_attempts=True) == []
