"""A member with `ack_timeout` does not end while a thread has its last task."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from consumer_groups import GROUP, PATTERN, start_queue_cluster

MAX_DELIVERIES = 3


def fail_task(event):
    time.sleep(0.5)
    event.nack()


def count_attempts(start_cluster, max_in_flight, waits_for_task):
    client = start_queue_cluster(start_cluster).connect()
    client.put("task/0", b"x")
    client.close_stream("task")
    options = {"max_in_flight": max_in_flight, "ack_timeout": 20, "max_deliveries": MAX_DELIVERIES}
    futures = []
    with (
        client.subscribe(PATTERN, group=GROUP, **options) as subscription,
        ThreadPoolExecutor(max_in_flight) as pool,
    ):
        for event in subscription:
            futures.append(pool.submit(fail_task, event))
            if waits_for_task:
                futures[-1].result()
        for future in futures:
            future.result()
    return len(futures)


@pytest.mark.parametrize("max_in_flight", [1, 4])
def test_last_task_is_retried_until_it_is_parked(start_cluster, max_in_flight):
    assert count_attempts(start_cluster, max_in_flight, waits_for_task=False) == MAX_DELIVERIES
