"""A node with a list in --listen uses every adapter, and continues when one fails."""

import os
from pathlib import Path

import pytest

from adapters import add_adapters, fail_adapter, get_router_port, repair_adapter
from harness import run_program

ADAPTER_COUNT = 3
OBJECT_BYTES = 8_000_000
# Transfers skip a silent adapter for up to 15 s, which can begin just before its repair.
MAX_RECOVERY_SECONDS = 30


@pytest.fixture
def space(create_cluster, shape_network):
    cluster = create_cluster(3, ram="128MB")
    network = shape_network(cluster)
    add_adapters(network, cluster.nodes, ADAPTER_COUNT, bytes_per_second=25_000_000)
    return cluster.start(), network


def read_sent_bytes(node, adapter_index):
    statistics = Path(f"/proc/{node.pid}/net/dev").read_text()
    return int(statistics.split(f"eth{adapter_index}:")[1].split()[8])


def hand_off(writer, reader):
    payload = os.urandom(OBJECT_BYTES)
    info = writer.put("snapshot", payload, timeout=60)
    assert reader.get("snapshot", version=info.version, timeout=60).data == payload
    writer.retire("snapshot", info.version, timeout=60)


def wait_until_adapter_is_used(cluster, network, adapter_index, timeout=60):
    node = cluster.nodes[0]
    writer, reader = network.connect(node), network.connect(cluster.nodes[1])

    def is_adapter_used():
        previous_bytes = read_sent_bytes(node, adapter_index)
        hand_off(writer, reader)
        return read_sent_bytes(node, adapter_index) - previous_bytes > OBJECT_BYTES / 6

    cluster.wait_until(is_adapter_used, timeout, f"chunks on adapter {adapter_index}")


def test_chunks_use_every_adapter(space):
    for adapter_index in range(ADAPTER_COUNT):
        wait_until_adapter_is_used(*space, adapter_index)


@pytest.mark.parametrize("adapter_index", [0, 1])
def test_node_continues_without_an_adapter_and_uses_it_after_its_repair(space, adapter_index):
    cluster, network = space
    clients = [network.connect(node) for node in cluster.nodes]
    hand_off(clients[0], clients[1])

    fail_adapter(cluster.nodes[0], adapter_index)
    hand_off(clients[0], clients[1])
    hand_off(clients[2], clients[0])
    # A replica on the first node is now the only way to protect a put.
    cluster.nodes[2].kill()
    hand_off(clients[1], clients[0])
    hand_off(clients[0], clients[1])

    repair_adapter(cluster.nodes[0], adapter_index)
    wait_until_adapter_is_used(cluster, network, adapter_index, MAX_RECOVERY_SECONDS)


def test_status_names_a_failed_adapter(space):
    cluster, network = space
    writer, reader = map(network.connect, cluster.nodes[:2])
    fail_adapter(cluster.nodes[0], 1)

    def is_adapter_named():
        hand_off(writer, reader)
        problems = cluster.get_status(check=False)["problems"]
        return any('"n0"' in text and "adapter 2 of --listen" in text for text in problems)

    cluster.wait_until(is_adapter_named)


def test_node_restarts_and_serves_a_remote_client_without_its_first_adapter(space):
    cluster, network = space
    node = cluster.nodes[0]
    run_program("ip", "link", "set", get_router_port(node, 0), "down")
    node.kill()
    node.start()
    with network.enter_host(cluster.nodes[1]):
        remote_client = node.connect()
        hand_off(remote_client, network.connect(cluster.nodes[2]))
