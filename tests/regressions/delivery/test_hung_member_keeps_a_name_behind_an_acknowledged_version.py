"""A hung member's waiting versions move, also if the first of them is acknowledged."""

import time

from consumer_groups import (
    GROUP,
    PATTERN,
    list_versions_of,
    start_queue_cluster,
    wait_for_member_counts,
)
from events import drain_events


def receive_beside_hung_member(start_cluster, acknowledges_first_version):
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect()
    with client.subscribe(PATTERN, group=GROUP, max_in_flight=1) as hung_member:
        client.put("task/hung", b"x")
        assert hung_member.poll(30).name == "task/hung"
        for _ in range(3):
            client.put("task/0", b"x")
        wait_for_member_counts(cluster, "queued", [3])
        if acknowledges_first_version:
            client.ack("task/0", 1, GROUP)
            time.sleep(0.5)
        with cluster.connect().subscribe(PATTERN, group=GROUP) as idle_member:
            return list_versions_of(drain_events(idle_member, idle_timeout=15, should_ack=True))


def test_idle_member_takes_the_versions_behind_an_acknowledged_one(start_cluster):
    versions = receive_beside_hung_member(start_cluster, acknowledges_first_version=True)
    assert versions == [("task/0", 2), ("task/0", 3)]
