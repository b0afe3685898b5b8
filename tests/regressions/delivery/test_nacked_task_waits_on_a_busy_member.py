"""A task's wait on a busy member does not grow with its nacks."""

import time

from consumer_groups import GROUP, PATTERN, start_queue_cluster

OPTIONS = {"group": GROUP, "max_in_flight": 1, "max_deliveries": 10}
POLL_TIMEOUT = 10


def count_timely_deliveries(start_cluster, has_busy_member):
    """Nack one task up to five times, and count the deliveries that arrive within POLL_TIMEOUT."""
    client = start_queue_cluster(start_cluster).connect()
    with client.subscribe(PATTERN, **OPTIONS) as busy_member:
        client.put("task/long", b"x")
        long_task = busy_member.poll(30)
        if not has_busy_member:
            long_task.ack()
            busy_member.close()
        with client.subscribe(PATTERN, **OPTIONS) as idle_member:
            client.put("task/usual", b"x")
            usual_task = idle_member.poll(30)
            time.sleep(2)
            usual_task.ack()
            client.put("task/failing", b"x")
            delivery_count = 0
            while delivery_count < 5 and (event := idle_member.poll(POLL_TIMEOUT)):
                delivery_count += 1
                event.nack()
            return delivery_count


def test_nacked_task_returns_to_the_idle_member_promptly(start_cluster):
    assert count_timely_deliveries(start_cluster, has_busy_member=True) == 5
