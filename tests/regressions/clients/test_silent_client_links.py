"""Calls and groups make progress although one process, link or connection is silent."""

import itertools
import os
import signal
import subprocess
import sys

import pytest

from harness import make_environment, run_program, spawn_process
from network_faults import block_both_directions, remove_last_node

MEMBER_PROGRAM = """
import rostrum
with rostrum.connect().subscribe("frame", group="analysis") as subscription:
    for event in subscription:
        print(event.version, flush=True)
"""


def test_frozen_member_loses_its_names_and_rejoins_when_it_resumes(start_cluster):
    cluster = start_cluster(1, tolerated_failures=0, failure_timeout="2s")
    client = cluster.connect()
    client.put("frame", b"")
    options = {"env": make_environment(cluster.space), "stdout": subprocess.PIPE}
    with spawn_process([sys.executable, "-c", MEMBER_PROGRAM], **options) as member:
        try:
            assert member.stdout.readline() == b"1\n"
            member.send_signal(signal.SIGSTOP)
            with client.subscribe("frame", group="analysis") as subscription:
                subscription.poll(40).ack()
            member.send_signal(signal.SIGCONT)
            client.put("frame", b"")
            assert member.stdout.readline() == b"2\n"
        finally:
            member.kill()


@pytest.mark.parametrize(
    ("size", "length"),
    [
        (1000, None),
        (3_000_000, None),
        (1_000_000, 10),
        (40_000_000, None),
    ],
)
def test_get_on_a_node_that_reaches_no_holder(create_cluster, shape_network, size, length):
    cluster = create_cluster(14, rack_count=7, shards=1, ram="32MiB")
    network = shape_network(cluster)
    status = cluster.start().wait_for_status(lambda status: status["survivable_failures"] == 1)
    nodes = [node for node in cluster.nodes if node.name not in status["shards"][0]["voters"]]
    data = os.urandom(size)
    holders = cluster.get_holders(network.connect(nodes[0]).put("model", data))
    reader = next(node for node in nodes if node not in holders)
    client = network.connect(reader)
    block_both_directions(network, [reader], holders)
    with network.enter_host(reader):
        assert client.get("model", length=length, timeout=30).data == data[:length]


def test_client_with_short_polls_leaves_an_isolated_node(create_cluster, shape_network):
    cluster = create_cluster(3)
    network = shape_network(cluster)
    isolated_node, *other_nodes = cluster.start().nodes
    subscription = isolated_node.connect(shared_memory=False).subscribe("data")
    block_both_directions(network, [isolated_node], other_nodes)
    network.connect(other_nodes[0]).put("data", b"")
    cluster.wait_until(lambda: subscription.poll(0), 30, "the event")


def test_unreachable_holder_delays_no_other_name_of_a_tcp_subscription(
    create_cluster, shape_network
):
    cluster = create_cluster(4, tolerated_failures=0, ram="160MB")
    network = shape_network(cluster)
    client_host = remove_last_node(cluster)
    _, silent_holder, holder = cluster.start().nodes
    producer = network.connect(silent_holder)
    for index in range(1000):
        producer.put(f"data/{index}", bytes(70_000))
    block_both_directions(network, [client_host], [silent_holder])
    with network.enter_host(client_host):
        subscription = cluster.connect("n0", shared_memory=False).subscribe("data/*")
        subscription.poll(3)
    network.connect(holder).put("data/reachable", bytes(70_000))
    with network.enter_host(client_host):
        names = (event.name for event in iter(lambda: subscription.poll(30), None))
        assert "data/reachable" in itertools.islice(names, 100)


def list_local_ports():
    lines = run_program("ss", "-Htn").stdout.splitlines()
    return {line.split()[3].rpartition(":")[2] for line in lines}


def test_put_replaces_a_silent_bulk_connection(create_cluster, shape_network):
    cluster = create_cluster(2, tolerated_failures=0)
    network = shape_network(cluster)
    client_host = remove_last_node(cluster)
    cluster.start()
    with network.enter_host(client_host):
        client = cluster.connect(shared_memory=False)
        session_ports = list_local_ports()
        client.put("data", bytes(1_000_000))
        rules = "".join(f"tcp dport {port} drop;" for port in list_local_ports() - session_ports)
        chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
        run_program("nft", "-f", "-", input=f"table inet silence {{ {chain}; }}\n")
        assert client.put("data", bytes(1_000_000), timeout=30).version == 2
