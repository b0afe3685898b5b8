"""A put replaces a target whose link is slow but never silent."""

import pytest

from network_faults import set_link_rate

OBJECT_SIZE = 120_000_000


@pytest.mark.parametrize("tolerated_failures", [1, 2])
def test_put_does_not_wait_for_slow_node(create_cluster, shape_network, tolerated_failures):
    cluster = create_cluster(5, shards=1, ram="600MB", tolerated_failures=tolerated_failures)
    network = shape_network(cluster)
    leader_name = cluster.start().get_status()["shards"][0]["leader"]
    producer_node, slow_node, *_ = (node for node in cluster.nodes if node.name != leader_name)
    producer = network.connect(producer_node)
    producer.create_stream("frame", keep_last=1)
    set_link_rate(network, [slow_node], 8_000_000)
    for _ in cluster.nodes:  # The placement takes the domains in turn.
        info = producer.put("frame", bytes(OBJECT_SIZE), timeout=60)
        assert slow_node not in cluster.get_holders(info)
