"""A closed member's backlog goes to a member that does not skip it."""

import time

import pytest

from events import drain_events

pytestmark = pytest.mark.tmpfs


def check_backlog_is_delivered(start_cluster, start):
    cluster = start_cluster(3)
    producer = cluster.connect("n0")
    producer.create_stream("frame", until_consumed=["analysis"])
    for _ in range(20):
        for index in range(12):
            producer.put(f"frame/{index}", bytes(1000))
    first = cluster.connect("n0").subscribe("frame/*", group="analysis")
    first.poll(30).ack()
    second = cluster.connect("n1").subscribe("frame/*", group="analysis")
    third = cluster.connect("n2").subscribe("frame/*", group="analysis", start=start)
    time.sleep(1)
    first.close()
    for _ in range(3):
        for member in (second, third):
            drain_events(member, idle_timeout=1.5, should_ack=True)
    assert producer.list_unacknowledged("frame/*", group="analysis").ranges == []


def test_backlog_of_closed_member_is_delivered(start_cluster):
    check_backlog_is_delivered(start_cluster, "latest")


def test_backlog_goes_to_the_member_that_has_skipped_least(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream, until_consumed=["analysis"])
    names = [f"{stream}/{index}" for index in range(8)]

    def put_versions():
        return {(name, client.put(name, b"data").version) for name in names * 3}

    def add_member():
        return client.subscribe(f"{stream}/*", group="analysis", start="latest")

    put_versions()
    owner = add_member()
    assert all(owner.poll(30) for _ in names)
    with add_member() as early_member:
        expected = put_versions()
        with add_member():
            time.sleep(1)  # The member registers in the background.
            owner.close()
            while expected and (event := early_member.poll(30)):
                expected.discard((event.name, event.version))
    assert not expected
