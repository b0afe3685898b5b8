"""The nack of an acknowledged event repeats nothing, also after the node's restart."""

from consumer_groups import GROUP, PATTERN, start_queue_cluster
from events import drain_events


def list_repeats(start_cluster, sends_nack):
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect("n0")
    for _ in range(2):
        client.put("task/0", b"x")
    with client.subscribe(PATTERN, group=GROUP) as subscription:
        events = [subscription.poll(30), subscription.poll(30)]
        assert [event.version for event in events] == [1, 2]
        events[0].ack()
        assert subscription.poll(1) is None
        if sends_nack:
            events[0].nack()
        assert subscription.poll(1) is None
        cluster.get_node("n0").restart()
        repeats = drain_events(subscription, idle_timeout=5)
    return [(event.version, event.delivery_count) for event in repeats]


def test_nack_of_an_acknowledged_event_repeats_nothing(start_cluster):
    assert list_repeats(start_cluster, sends_nack=True) == []
