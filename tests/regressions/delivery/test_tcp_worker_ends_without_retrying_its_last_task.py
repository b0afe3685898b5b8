"""A TCP member does not end while it downloads its last task, so a nack repeats that."""

import threading

from consumer_groups import GROUP, PATTERN, start_queue_cluster, wait_for_member_counts

OPTIONS = {"group": GROUP, "max_in_flight": 1, "ack_timeout": 600, "max_deliveries": 3}


def count_attempts(start_cluster, pause_seconds, holder_index):
    cluster = start_queue_cluster(start_cluster)
    producer = cluster.connect("n0")
    holder = cluster.get_holders(producer.put("task/0", bytes(200_000)))[holder_index]
    producer.close_stream("task")
    remote_client = cluster.connect(cluster.add_node().name, shared_memory=False)
    attempt_count = 0
    with remote_client.subscribe(PATTERN, **OPTIONS) as subscription:
        wait_for_member_counts(cluster, "queued", [1])
        if pause_seconds:
            holder.freeze()
            threading.Timer(pause_seconds, holder.resume).start()
        for event in subscription:
            attempt_count += 1
            event.nack()
    return attempt_count


def test_last_task_is_repeated_after_a_stalled_download(start_cluster):
    # Either holder can be the download's first source.
    attempt_counts = [count_attempts(start_cluster, 0.25, index) for index in (0, 1)]
    assert min(attempt_counts) >= OPTIONS["max_deliveries"]
