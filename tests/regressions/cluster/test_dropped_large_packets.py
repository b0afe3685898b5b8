"""A node whose port drops packets over 1,500 bytes leaves the space until the port works."""

import os
import shutil
import time

import pytest

from harness import run_program
from network_faults import drop_large_packets

pytestmark = pytest.mark.skipif(shutil.which("nft") is None, reason="needs nft")


def test_calls_continue_with_faulty_leader_port(create_cluster, shape_network):
    cluster = create_cluster(10, rack_count=5, shards=1)
    network = shape_network(cluster)
    cluster.start().wait_for_status(lambda status: status["survivable_failures"] == 1)
    time.sleep(2)  # Leadership moves to the preferred voter.
    (shard,) = cluster.get_status()["shards"]
    leader = cluster.get_node(shard["leader"])
    healthy_node = next(node for node in cluster.nodes if node.name not in shard["voters"])
    client = network.connect(healthy_node)
    for index in range(100):
        client.put(f"frame/{index}", b"x")

    def list_absent_nodes():
        nodes = cluster.get_status(node=healthy_node.name)["nodes"]
        return [(node["name"], node["state"]) for node in nodes if node["state"] != "up"]

    drop_large_packets(leader)
    with network.enter_host(healthy_node):
        assert len(list(client.list("frame/*", timeout=30))) == 100
        cluster.wait_until(lambda: list_absent_nodes() == [(leader.name, "dead")], 60, "the death")
    run_program("nft", "delete", "table", "ip", "mtu_fault")
    cluster.wait_until(lambda: not list_absent_nodes(), 60, "the node's return")


def test_fault_of_every_port_is_reported(create_cluster, shape_network):
    cluster = create_cluster(3, shards=1)
    network = shape_network(cluster)
    node = cluster.start().nodes[0]
    client = network.connect(node)
    client.put("frame", b"x")
    for faulty_node in cluster.nodes:
        drop_large_packets(faulty_node)

    def is_reported():
        return "MTU" in str(cluster.get_status(node=node.name)["problems"])

    with network.enter_host(node):
        cluster.wait_until(is_reported, 60, "a problem that names the MTU")
        assert client.get("frame", timeout=30).data == b"x"


def test_get_with_a_faulty_path_to_the_only_holder(create_cluster, shape_network):
    cluster = create_cluster(4, shards=1)
    network = shape_network(cluster)
    producer = network.connect(cluster.start().nodes[0])
    producer.create_stream("frame", tolerated_failures=0)
    data = os.urandom(3_000_000)
    (holder,) = cluster.get_holders(producer.put("frame", data))
    reader = next(node for node in cluster.nodes if node is not holder)
    client = network.connect(reader)
    drop_large_packets(reader, peer=holder)
    with network.enter_host(reader):
        assert client.get("frame", timeout=45).data == data
