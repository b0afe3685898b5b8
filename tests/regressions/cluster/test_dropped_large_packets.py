"""Calls continue although the port of a shard's leader drops packets over 1,500 bytes."""

import shutil
import time

import pytest

from network_helpers import capture_error, drop_large_packets


def start_space(create_cluster, shape_network):
    """Return the cluster, its network, the shard's leader, and the nodes that do not vote in it."""
    cluster = create_cluster(10, rack_count=5, shards=1)
    network = shape_network(cluster)
    cluster.start().wait_for_status(lambda status: status["survivable_failures"] == 1)
    time.sleep(2)  # Leadership moves to the preferred voter.
    (shard,) = cluster.get_status()["shards"]
    data_nodes = [node for node in cluster.nodes if node.name not in shard["voters"]]
    return cluster, network, cluster.get_node(shard["leader"]), data_nodes


@pytest.mark.skipif(shutil.which("nft") is None, reason="needs nft")
@pytest.mark.xfail(reason="only small packets decide suspicion", strict=False)
def test_calls_continue_with_faulty_leader_port(create_cluster, shape_network):
    _, network, leader, data_nodes = start_space(create_cluster, shape_network)
    client = network.connect(data_nodes[0])
    for index in range(100):
        client.put(f"frame/{index}", b"x")
    drop_large_packets(leader)
    with network.enter_host(data_nodes[0]):
        errors = [
            capture_error(lambda: list(client.list("frame/*", timeout=30))),
        ]
    assert errors == [None], errors
