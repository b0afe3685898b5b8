"""A member gets no event for a waiting version that its group acknowledges out of order."""

import time

from consumer_groups import GROUP, PATTERN, start_queue_cluster, wait_for_member_counts
from events import drain_events


def receive_after_ack(start_cluster, acknowledged_version):
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect()
    with client.subscribe(PATTERN, group=GROUP) as subscription:
        for _ in range(4):
            client.put("task/0", b"x")
        wait_for_member_counts(cluster, "queued", [4])
        client.ack("task/0", acknowledged_version, GROUP)
        time.sleep(2)
        return [event.version for event in drain_events(subscription)]


def test_member_skips_an_acknowledged_version_behind_an_unacknowledged_one(start_cluster):
    assert receive_after_ack(start_cluster, acknowledged_version=3) == [1, 2, 4]
