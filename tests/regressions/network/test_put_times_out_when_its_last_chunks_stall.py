"""A put is hedged when its path drops its last chunks, while others fill the consumer's link."""

import pytest

from transfer_loads import consume_events, match_path, measure_call, replace_rules, run_producers

MIB = 1024 * 1024
OBJECT_BYTES = 200 * MIB
PASSED_BYTES = 197 * MIB  # Of packets, which have headers.
OTHER_OBJECT_BYTES = 4 * MIB
OTHER_PRODUCER_COUNT = 12
TIMEOUT = 30


def run_put(create_cluster, shape_network):
    cluster = create_cluster(7, ram="500MB", disk="1GB", shards=1)
    network = shape_network(cluster, link_rate="100MB")
    producer_node, *other_nodes, _, _, consumer_node = cluster.start().nodes
    producer = network.connect(producer_node)
    producer.create_stream("snapshot", until_consumed=["analysis"])
    subscription = network.connect(consumer_node).subscribe("snapshot/*", group="analysis")
    with consume_events(network, consumer_node, subscription):
        producer.put("snapshot/0", bytes(8 * MIB))
        with run_producers(network, other_nodes, OTHER_PRODUCER_COUNT, OTHER_OBJECT_BYTES):
            path = match_path(producer_node, consumer_node)
            replace_rules(f"{path} meta length > 1500 quota over {PASSED_BYTES} bytes drop")
            payload = bytes(OBJECT_BYTES)
            with network.enter_host(producer_node):
                return measure_call(producer.put, "snapshot/0", payload, timeout=TIMEOUT)[1]


@pytest.mark.tmpfs
def test_put_is_hedged_when_its_last_chunks_stall(create_cluster, shape_network):
    error = run_put(create_cluster, shape_network)
    assert error is None, "one faulty path has failed a put, although other nodes were idle"
