"""Readers relay a large object also while a backlog fills their arenas."""

import itertools

import pytest

from network_helpers import capture_error, read_link_sent_bytes, run_on_hosts, set_link_rate

LINK_BYTES_PER_SECOND = 4_000_000
MODEL_SIZE = 12_000_000


@pytest.mark.xfail(reason="a node without free RAM does not relay", strict=False)
def test_fan_in_finishes_beside_backlog(create_cluster, shape_network):
    cluster = create_cluster(34, rack_count=5, ram="32MB", disk="16MB")
    network = shape_network(cluster)
    clients = {node: network.connect(node) for node in cluster.start().nodes}
    producer = clients[cluster.nodes[0]]
    holders = cluster.get_holders(producer.put("model", bytes(MODEL_SIZE)))
    producer.create_stream("snapshot", until_consumed=["training"])
    for node in itertools.cycle(cluster.nodes):
        if capture_error(clients[node].put, f"snapshot/{node.name}", bytes(1_000_000), timeout=3):
            break
    set_link_rate(network, cluster.nodes, LINK_BYTES_PER_SECOND)
    initial_bytes = {node: read_link_sent_bytes(node) for node in holders}
    readers = [node for node in cluster.nodes if node not in holders]
    errors = run_on_hosts(network, readers, lambda node: clients[node].get("model", timeout=30))
    copy_counts = [
        round((read_link_sent_bytes(node) - initial_bytes[node]) / MODEL_SIZE) for node in holders
    ]
    assert not errors, f"{len(errors)} gets failed; holders sent {copy_counts} copies: {errors[0]}"
