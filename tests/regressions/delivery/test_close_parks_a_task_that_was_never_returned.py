"""Closing a member fails only the events that `poll` has returned."""

import threading

from consumer_groups import GROUP, PATTERN, wait_for_queued_count

OPTIONS = {"group": GROUP, "max_deliveries": 1}


def list_unreceived_tasks(start_cluster, pause_seconds):
    cluster = start_cluster(3)
    client = cluster.connect("n0")
    client.create_stream("task", until_consumed=[GROUP], tolerated_failures=0)
    holder = cluster.add_node()
    assert cluster.get_holders(holder.connect().put("task/large", bytes(200_000))) == [holder]
    timers = [
        threading.Timer(0.15, client.put, ["task/small", b"x"]),
        threading.Timer(pause_seconds, holder.resume),
    ]
    remote_client = cluster.connect("n1", shared_memory=False)
    with remote_client.subscribe(PATTERN, **OPTIONS) as subscription:
        wait_for_queued_count(cluster, 1)
        if pause_seconds:
            holder.freeze()
        for timer in timers:
            timer.start()
        event = subscription.poll(30)
        received_names = {event.name}
        event.ack()
    for timer in timers:
        timer.join()
    client.close_stream("task")
    with client.subscribe(PATTERN, **OPTIONS) as subscription:
        for event in subscription:
            received_names.add(event.name)
            event.ack()
    return sorted({"task/large", "task/small"} - received_names)


def test_every_task_reaches_a_worker_after_a_stalled_download(start_cluster):
    assert list_unreceived_tasks(start_cluster, pause_seconds=0.5) == []
