"""After the member's node fails, `ack_timeout` never expires for some held events.

Trigger: the member's node fails while the member holds an event that it never acknowledges. Either
the member has `start="latest"`, or the event is not among the first 16 that it holds of its name.
The version then stays with the member, unacknowledged, for as long as the member lives.

Cause: the new node learns the held events only from `Subscriber::CollectHeldEvents`
(src/directory/subscription/subscriber.cc), which runs once and stops at kMaxHeldEventCount = 16. It
starts at the name's skipped position, and with `start="latest"`,
`SubscriptionChannel::SetInitialPosition` (src/node/subscription/subscription_channel.cc) reports
every received version as skipped. A nack of such an event is dropped for the same reason.
"""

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
