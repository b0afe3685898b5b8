"""An empty node takes all replicas of an equal one that several streams have filled."""

import itertools

import pytest

import rostrum
from backpressure import put_unless_full


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_drain_to_an_equal_node_finishes(start_cluster, durability):
    cluster = start_cluster(3, ram="32MB", disk="64MB")
    clients = [node.connect() for node in cluster.nodes]
    clients[0].create_stream("first", until_consumed=["analysis"])
    clients[0].create_stream("second", until_consumed=["analysis"], durability=durability)
    for stream, size, name_count in [("first", 300_000, 8), ("second", 1_000_000, 1)]:
        with pytest.raises(rostrum.BackpressureError):
            for index in itertools.count():
                put_unless_full(clients[index % 3], f"{stream}/{index % name_count}", bytes(size))
    cluster.add_node()
    cluster.run_cli("drain", "n0", "--timeout=30s")


def test_drains_to_smaller_nodes_leave_the_reserve_of_the_next_stage(start_cluster):
    cluster = start_cluster(3, 3, ram="32MB", disk="64MB")
    clients = [node.connect() for node in cluster.nodes]
    clients[0].create_stream("input", until_consumed=["analysis"])
    with pytest.raises(rostrum.BackpressureError):
        for rank in itertools.cycle(range(3)):
            put_unless_full(clients[rank], f"input/{rank}", bytes(1_000_000))
    for node in cluster.nodes[:2]:
        cluster.add_node(rack=node.rack, disk="50MB")
        if cluster.run_cli("drain", node.name, "--timeout=6s", check=False).returncode != 0:
            break
    clients[2].put("output", bytes(3_000_000), timeout=20)
