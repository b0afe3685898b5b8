"""A put whose node has no capacity for a copy does not wait for a target behind a slow link."""

import pytest

from network_faults import set_link_rate

OBJECT_SIZE = 60_000_000


def start_with_slow_node(create_cluster, shape_network, is_slow_node_first, **options):
    """Return a producer and the slow node. A subscriber's node takes the first copy of each put."""
    cluster = create_cluster(6, shards=1, ram="300MB", **options)
    producer_node = cluster.nodes[0]
    producer_node.options = producer_node.options | {"ram": "16MB", "disk": "16MB"}
    network = shape_network(cluster)
    leader_name = cluster.start().get_status()["shards"][0]["leader"]
    slow_node, fast_node, *_ = (node for node in cluster.nodes[1:] if node.name != leader_name)
    producer = network.connect(producer_node)
    producer.create_stream("frame", keep_last=1)
    subscription = network.connect(slow_node if is_slow_node_first else fast_node).subscribe(
        "frame"
    )
    producer.put("frame", b"first")
    assert subscription.poll(timeout=30) is not None
    set_link_rate(network, [slow_node], 4_000_000)
    return producer, slow_node, subscription


@pytest.mark.parametrize("tolerated_failures", [1, 2])
def test_slow_target_of_a_later_copy_is_replaced(create_cluster, shape_network, tolerated_failures):
    producer, slow_node, subscription = start_with_slow_node(
        create_cluster, shape_network, False, tolerated_failures=tolerated_failures
    )
    with subscription:
        for _ in range(5):  # The placement takes the domains in turn.
            info = producer.put("frame", bytes(OBJECT_SIZE), timeout=60)
            assert slow_node not in slow_node.cluster.get_holders(info)
            assert subscription.poll(timeout=30) is not None


def test_slow_target_of_the_first_copy_is_replaced(create_cluster, shape_network):
    producer, slow_node, subscription = start_with_slow_node(create_cluster, shape_network, True)
    with subscription:
        info = producer.put("frame", bytes(OBJECT_SIZE), timeout=60)
        assert slow_node not in slow_node.cluster.get_holders(info)
