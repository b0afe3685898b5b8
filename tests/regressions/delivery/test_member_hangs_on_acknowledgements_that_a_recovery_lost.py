"""A member that stays subscribed receives the versions whose acknowledgements `recover` loses."""

import time

from restarts import RECOVERY_OPTIONS, recover_from_survivor, stop_survivor


def receive_after_recovery(start_cluster, loses_acknowledgement, max_in_flight):
    """Return the payloads that the member receives after the recovery, and the group's backlog."""
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    client = cluster.connect("n1")
    client.create_stream("task", until_consumed=["workers"], durability="disk")
    member = client.subscribe("task/*", group="workers", max_in_flight=max_in_flight)
    client.put("task/0", b"old")
    event = member.poll(timeout=30)
    if not loses_acknowledgement:
        event.ack()
    stop_survivor(cluster)
    event.ack()
    producer = recover_from_survivor(cluster)
    producer.put("task/0", b"new")
    producer.close_stream("task")

    payloads = []
    deadline = time.monotonic() + 15
    while not member.ended and time.monotonic() < deadline:
        if event := member.poll(timeout=1):
            payloads += [bytes(event.object.data)] if event.object else []
            event.ack()
    return payloads, producer.list_unacknowledged("task/*", "workers").ranges


def test_member_with_max_in_flight_receives_a_later_put(start_cluster):
    payloads, _ = receive_after_recovery(start_cluster, True, max_in_flight=1)
    assert b"new" in payloads


def test_member_receives_the_version_whose_acknowledgement_is_lost(start_cluster):
    assert receive_after_recovery(start_cluster, True, max_in_flight=None)[1] == []
