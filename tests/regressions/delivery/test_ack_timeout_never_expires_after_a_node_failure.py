"""`ack_timeout` covers every held event after the member's node has failed."""

import pytest

from consumer_groups import GROUP, PATTERN, start_queue_cluster

ACK_TIMEOUT = 5


def poll_for_expired_event(start_cluster, start, version_count, kills_node):
    """Hold `version_count` versions, and acknowledge all but the last. Return the next version."""
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect("n0")
    with client.subscribe(PATTERN, GROUP, start, ack_timeout=ACK_TIMEOUT) as subscription:
        for _ in range(version_count):
            client.put("task/0", b"x")
        events = [subscription.poll(30) for _ in range(version_count)]
        if kills_node:
            cluster.get_node("n0").kill()
        assert subscription.poll(2) is None
        client.ack_many(events[:-1])
        event = subscription.poll(4 * ACK_TIMEOUT)
    return event and event.version


@pytest.mark.parametrize(("start", "version_count"), [("latest", 1), ("earliest", 17)])
def test_held_event_expires_after_a_node_failure(start_cluster, start, version_count):
    version = poll_for_expired_event(start_cluster, start, version_count, kills_node=True)
    assert version == version_count, f"no repeat within 4 times ack_timeout={ACK_TIMEOUT}"
