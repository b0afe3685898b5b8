"""Nodes relay a large object also while a backlog fills their arenas."""

import itertools
import os

import pytest

from harness import capture_error
from network_faults import read_link_sent_bytes, run_on_hosts, set_link_rate

LINK_BYTES_PER_SECOND = 4_000_000
MODEL_SIZE = 12_000_000


@pytest.mark.parametrize("has_slow_relay", [False, True])
def test_fan_in_finishes_beside_backlog(create_cluster, shape_network, has_slow_relay):
    cluster = create_cluster(34, rack_count=5, ram="32MB", disk="16MB")
    network = shape_network(cluster)
    clients = {node: network.connect(node) for node in cluster.start().nodes}
    producer = clients[cluster.nodes[0]]
    model = os.urandom(MODEL_SIZE)
    holders = cluster.get_holders(producer.put("model", model))
    producer.create_stream("snapshot", until_consumed=["training"])
    for node in itertools.cycle(cluster.nodes):
        if capture_error(clients[node].put, f"snapshot/{node.name}", bytes(1_000_000), timeout=3):
            break
    set_link_rate(network, cluster.nodes, LINK_BYTES_PER_SECOND)
    readers = [node for node in cluster.nodes if node not in holders]
    if has_slow_relay:
        status = cluster.get_status()
        leaders = [group["leader"] for group in (status["controller"], *status["shards"])]
        readers.sort(key=lambda node: node.name in leaders)
        set_link_rate(network, [readers.pop(0)], LINK_BYTES_PER_SECOND // 100)

    def get_model(node):
        assert clients[node].get("model", timeout=60 if has_slow_relay else 30).data == model

    initial_bytes = sum(map(read_link_sent_bytes, holders))
    assert not run_on_hosts(network, readers, get_model)
    copy_count = (sum(map(read_link_sent_bytes, holders)) - initial_bytes) / MODEL_SIZE
    assert copy_count < 0.75 * len(readers)
