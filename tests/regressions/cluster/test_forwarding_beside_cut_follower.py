"""A node forwards through other nodes if its only follower is cut from the leader too."""

import time

from harness import capture_error
from network_faults import block_both_directions


def test_calls_continue(create_cluster, shape_network):
    cluster = create_cluster(9, shards=1, ram="16MB")
    network = shape_network(cluster)
    cluster.start()
    time.sleep(3)  # Leadership moves to the preferred voter.
    status = cluster.get_status()
    (shard,) = status["shards"]
    leader = cluster.get_node(shard["leader"])
    follower, *others = [cluster.get_node(name) for name in shard["voters"] if name != leader.name]
    node = min(
        (node for node in cluster.nodes if node.name not in shard["voters"]),
        key=lambda node: node.name in status["controller"]["voters"],
    )
    client = network.connect(node)
    block_both_directions(network, [follower], [leader])
    block_both_directions(network, [node], [leader, *others])
    with network.enter_host(node):
        error = capture_error(client.put, "frame/0", b"x", timeout=15)
    assert error is None, error
