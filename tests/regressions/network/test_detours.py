"""Transfers bypass a slow or cut path through other nodes."""

import os

import pytest

OBJECT_BYTES = 10_000_000


@pytest.mark.parametrize("path_rate", [500_000, 0], ids=["slow", "cut"])
def test_read_from_holders_behind_a_bad_path_takes_a_detour(
    create_cluster, shape_network, path_rate
):
    cluster = create_cluster(8, rack_count=8, ram="200MB")
    network = shape_network(cluster, link_rate="50MB")
    cluster.start()
    writer = network.connect(cluster.nodes[0])
    writer.create_stream("snapshot", tolerated_failures=0)
    payloads = [os.urandom(OBJECT_BYTES) for _ in range(12)]
    infos = [writer.put(f"snapshot/{index}", data) for index, data in enumerate(payloads)]
    assert all(cluster.get_holders(info) == cluster.nodes[:1] for info in infos)

    reader_node = cluster.nodes[7]
    network.limit_paths((cluster.nodes[:1], [reader_node], path_rate))
    reader = network.connect(reader_node)
    for index, data in enumerate(payloads):
        assert bytes(reader.get(f"snapshot/{index}").data) == data

    status = cluster.get_status(node="n1")
    assert sum(node["relayed_bytes"] for node in status["nodes"]) > len(payloads) * OBJECT_BYTES / 2
    expected_text = 'the path from node "n0" to node "n7" is slow or cut'
    assert any(expected_text in problem for problem in status["problems"]), status["problems"]


def test_put_reaches_its_consumer_across_a_cut_path(create_cluster, shape_network):
    cluster = create_cluster(8, rack_count=8, ram="64MB")
    network = shape_network(cluster)
    producer_node, consumer_node = cluster.start().nodes[-2:]
    network.limit_paths(
        ([producer_node], [consumer_node], 0), ([consumer_node], [producer_node], 0)
    )
    producer = network.connect(producer_node)
    producer.create_stream("snapshot", until_consumed=["analysis"])
    subscription = network.connect(consumer_node).subscribe("snapshot/*", group="analysis")

    def is_replica_on_consumer_node():
        payload = os.urandom(OBJECT_BYTES)
        holders = cluster.get_holders(producer.put("snapshot/0", payload))
        event = subscription.poll(timeout=60)
        assert event.object.data == payload
        event.ack()
        return consumer_node in holders

    cluster.wait_until(is_replica_on_consumer_node)
