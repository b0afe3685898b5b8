"""A member that starts at the latest versions takes no other member's backlog."""

import time

import pytest

from events import drain_events

pytestmark = pytest.mark.tmpfs

NAME_COUNT = 8
VERSION_COUNT = 50


def test_first_member_keeps_its_backlog(start_cluster):
    cluster = start_cluster(3, shards=1, failure_timeout="40s")
    producer = cluster.connect("n0")
    producer.create_stream("frame", until_consumed=["analysis"])
    for _ in range(VERSION_COUNT):
        for index in range(NAME_COUNT):
            producer.put(f"frame/{index}", bytes(1000))

    first = cluster.connect("n1").subscribe("frame/*", group="analysis")
    first.poll(30).ack()
    second = cluster.connect("n2").subscribe("frame/*", group="analysis", start="latest")
    time.sleep(2)  # The first member processes an event.

    def consume_backlog():
        for member in (first, second):
            drain_events(member, idle_timeout=0.2, should_ack=True)
        return producer.list_unacknowledged("frame/*", group="analysis").ranges == []

    cluster.wait_until(consume_backlog)
