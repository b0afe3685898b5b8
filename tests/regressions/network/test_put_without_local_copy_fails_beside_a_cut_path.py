"""A producer whose node stores no copy continues while its path to the consumer is faulty."""

import time

import pytest

from harness import capture_error
from network_faults import drop_large_packets
from transfer_loads import consume_events

OBJECT_BYTES = 20_000_000
TIMEOUT = 30


def run_puts(create_cluster, shape_network, fault):
    cluster = create_cluster(6, ram="200MB", shards=1)
    producer_node = cluster.nodes[0]
    producer_node.options = producer_node.options | {"ram": "16MB", "disk": "16MB"}
    network = shape_network(cluster)
    leader_name = cluster.start().get_status()["shards"][0]["leader"]
    consumer_node = next(node for node in reversed(cluster.nodes) if node.name != leader_name)
    payload = bytes(OBJECT_BYTES)
    producer = network.connect(producer_node)
    producer.create_stream("snapshot", until_consumed=["analysis"])
    subscription = network.connect(consumer_node).subscribe("snapshot/*", group="analysis")

    def put_objects(count):
        """Return the first error. The puts span the 2 s in which a cut connection is noticed."""
        for _ in range(count):
            with network.enter_host(producer_node):
                error = capture_error(producer.put, "snapshot/0", payload, timeout=TIMEOUT)
            if error:
                return error
            time.sleep(0.5)
        return None

    with consume_events(network, consumer_node, subscription):
        assert put_objects(3) is None
        path = [producer_node], [consumer_node]
        if fault == "cut":
            network.limit_paths((*path, 0), (*reversed(path), 0))
        elif fault == "large_packets":
            drop_large_packets(producer_node, peer=consumer_node)
        return put_objects(10)


@pytest.mark.tmpfs
@pytest.mark.parametrize("fault", ["cut", "large_packets"])
def test_put_without_a_local_copy_continues_beside_a_faulty_path(
    create_cluster, shape_network, fault
):
    error = run_puts(create_cluster, shape_network, fault)
    assert error is None, "one faulty path has stopped the producer"
