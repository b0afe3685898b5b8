"""A nacked task waits on a busy member for up to 256 s while the other member is idle.

Trigger: one member is busy with a long task, and the other nacks a task several times. With tasks
of 2 s, the repeats take 4 s, 16 s and then over 25 s. No fault is needed.

Cause: `GroupDispatcher::MoveReturnedEvents` (src/directory/subscription/group_dispatcher.cc) sends
a nacked version to the busy member, and counts both that and the move back in `move_count`.
`SubscriptionQueue::ListBacklogOffers` (src/node/subscription/subscription_queue.cc) doubles the
wait for each count, up to 8 times.
"""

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
