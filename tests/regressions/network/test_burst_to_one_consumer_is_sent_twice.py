"""A burst of puts to one consumer's full link is not hedged as if its transfers had stalled."""

import concurrent.futures
import os
import time

import pytest

from network_faults import read_link_sent_bytes
from transfer_loads import consume_events

OBJECT_BYTES = 3_000_000
MAX_SENT_RATIO = 1.55


def measure_sent_ratio(create_cluster, shape_network, producer_count):
    """Return the bytes that all nodes send during the burst, divided by those of its objects."""
    cluster = create_cluster(6, ram="300MB", shards=1)
    network = shape_network(cluster, link_rate="10MB")
    *producer_nodes, consumer_node = cluster.start().nodes
    clients = [network.connect(producer_nodes[index % 5]) for index in range(producer_count)]
    clients[0].create_stream("snapshot", until_consumed=["analysis"])
    subscription = network.connect(consumer_node).subscribe("snapshot/*", group="analysis")
    data = os.urandom(OBJECT_BYTES)

    def put_snapshot(index):
        clients[index].put(f"snapshot/{index}", data)

    with consume_events(network, consumer_node, subscription):
        for index, client in enumerate(clients):  # The nodes learn the consumer from the replies.
            client.put(f"snapshot/{index}", bytes(200_000))
        initial_bytes = sum(map(read_link_sent_bytes, cluster.nodes))
        start_time = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(producer_count) as pool:
            list(pool.map(put_snapshot, range(producer_count)))
        put_seconds = time.monotonic() - start_time
        cluster.wait_until(lambda: not list(clients[0].list_versions("snapshot/*")))
        sent_bytes = sum(map(read_link_sent_bytes, cluster.nodes)) - initial_bytes
    ratio = sent_bytes / (producer_count * OBJECT_BYTES)
    print(f"{ratio=:.2f} {put_seconds=:.1f} total_seconds={time.monotonic() - start_time:.1f}")
    return ratio


@pytest.mark.large
@pytest.mark.tmpfs
def test_burst_to_a_full_link_is_sent_about_once(create_cluster, shape_network):
    assert measure_sent_ratio(create_cluster, shape_network, producer_count=40) < MAX_SENT_RATIO
