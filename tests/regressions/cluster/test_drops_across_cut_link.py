"""A node that the shard's leader cannot reach still frees its retired copies."""

import time

from harness import capture_error
from network_faults import block_both_directions

OBJECT_SIZE = 4_000_000
PUT_COUNT = 20


def test_puts_continue_with_cut_link_to_leader(create_cluster, shape_network):
    cluster = create_cluster(3, rack_count=3, shards=1, ram="32MB", disk="16MB")
    network = shape_network(cluster)
    cluster.start().wait_for_status(lambda status: status["survivable_failures"] == 1)
    time.sleep(2)  # Leadership moves to the preferred voter.
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    node = next(node for node in cluster.nodes if node is not leader)
    with network.enter_host(node):
        client = node.connect()
        client.create_stream("state", keep_last=1)
        block_both_directions(network, [node], [leader])
        for index in range(PUT_COUNT):
            error = capture_error(client.put, "state", bytes(OBJECT_SIZE), timeout=60)
            assert error is None, f"put {index}: {error}"
