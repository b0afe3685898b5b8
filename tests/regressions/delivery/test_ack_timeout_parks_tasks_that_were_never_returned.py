"""`ack_timeout` does not run for events that wait in the client's buffer."""

import threading
import time

from consumer_groups import GROUP, PATTERN, start_queue_cluster, wait_for_queued_count

TASK_NAMES = [f"task/{index}" for index in range(12)]
OPTIONS = {"group": GROUP, "ack_timeout": 2, "max_deliveries": 1}


def list_unreceived_tasks(start_cluster, pause_seconds):
    cluster = start_queue_cluster(start_cluster)
    producer = cluster.connect("n0")
    holders = set()
    for name in TASK_NAMES:
        holders.update(cluster.get_holders(producer.put(name, bytes(200_000))))
    producer.close_stream("task")
    remote_client = cluster.connect(cluster.add_node().name, shared_memory=False)
    received_names = set()
    with remote_client.subscribe(PATTERN, **OPTIONS) as subscription:
        wait_for_queued_count(cluster, len(TASK_NAMES))
        for holder in holders if pause_seconds else []:
            holder.freeze()
            threading.Timer(pause_seconds, holder.resume).start()
        for _ in range(5):
            event = subscription.poll(30)
            received_names.add(event.name)
            time.sleep(0.6)
            event.ack()
    with producer.subscribe(PATTERN, **OPTIONS) as subscription:
        for event in subscription:
            received_names.add(event.name)
            event.ack()
    return sorted(set(TASK_NAMES) - received_names)


def test_every_task_reaches_a_worker_after_a_stalled_download(start_cluster):
    assert list_unreceived_tasks(start_cluster, pause_seconds=0.25) == []
