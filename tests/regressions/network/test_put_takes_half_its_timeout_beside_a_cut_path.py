"""A put is hedged within seconds if its path to a busy consumer's node is cut."""

import time

import pytest

from transfer_loads import consume_events, measure_call, run_producers

MIB = 1024 * 1024
OBJECT_BYTES = 40 * MIB  # 1 s of a link.
OTHER_PRODUCER_COUNT = 12
TIMEOUT = 60
MAX_SECONDS = 20


def measure_slowest_put(create_cluster, shape_network):
    cluster = create_cluster(7, ram="300MB", disk="1GB", shards=1)
    network = shape_network(cluster, link_rate="40MB")
    producer_node, *other_nodes, _, _, consumer_node = cluster.start().nodes
    producer = network.connect(producer_node)
    producer.create_stream("snapshot", until_consumed=["analysis"])
    subscription = network.connect(consumer_node).subscribe("snapshot/*", group="analysis")
    durations = []
    with consume_events(network, consumer_node, subscription):
        for _ in range(2):  # The producer's node learns the consumer from the replies.
            producer.put("snapshot/0", bytes(8 * MIB))
        with run_producers(network, other_nodes, OTHER_PRODUCER_COUNT, 2 * MIB):
            path = [producer_node], [consumer_node]
            network.limit_paths((*path, 0), (*reversed(path), 0))
            # The first put meets the cut connection, and is hedged at once.
            while len(durations) < 3 and max(durations, default=0) < MAX_SECONDS:
                with network.enter_host(producer_node):
                    seconds, _ = measure_call(
                        producer.put, "snapshot/0", bytes(OBJECT_BYTES), timeout=TIMEOUT
                    )
                durations.append(seconds)
                time.sleep(1)
    print(durations)
    return max(durations)


@pytest.mark.tmpfs
def test_put_is_hedged_beside_a_cut_path(create_cluster, shape_network):
    seconds = measure_slowest_put(create_cluster, shape_network)
    assert seconds < MAX_SECONDS, "a target that received nothing was not hedged"
