"""A busy TCP member gives back the events that it buffered during a stalled download."""

import threading

from consumer_groups import GROUP, PATTERN, start_queue_cluster, wait_for_member_counts
from events import drain_events

TASK_COUNT = 12


def count_tasks_of_idle_member(start_cluster, pause_seconds):
    cluster = start_queue_cluster(start_cluster)
    producer = cluster.connect("n0")
    holders = set()
    for index in range(TASK_COUNT):
        holders.update(cluster.get_holders(producer.put(f"task/{index}", bytes(200_000))))
    member_node = cluster.add_node()
    remote_client = cluster.connect(member_node.name, shared_memory=False)
    with remote_client.subscribe(PATTERN, group=GROUP) as busy_member:
        wait_for_member_counts(cluster, "queued", [TASK_COUNT])
        for holder in holders if pause_seconds else []:
            holder.freeze()
            threading.Timer(pause_seconds, holder.resume).start()
        assert busy_member.poll(30).kind == "data"
        with cluster.connect().subscribe(PATTERN, group=GROUP) as idle_member:
            return len(drain_events(idle_member, idle_timeout=10, should_ack=True))


def test_idle_member_takes_the_other_tasks_after_a_stalled_download(start_cluster):
    assert count_tasks_of_idle_member(start_cluster, pause_seconds=0.25) == TASK_COUNT - 1
