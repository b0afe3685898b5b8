"""A subscription delivers a backlog whose lineage exceeds one frame."""

import concurrent.futures

import pytest

import rostrum

pytestmark = pytest.mark.tmpfs

VERSION_COUNT = 1300
NAME_COUNT = 26
TABLE = {"table": "x" * 60_000}


def test_backlog_with_large_parameters_is_delivered(start_cluster):
    cluster = start_cluster(3, shards=1, failure_timeout="20s")
    producer = cluster.connect()

    def put_version(index):
        producer.put(
            f"output/{index % NAME_COUNT}",
            b"result",
            lineage=rostrum.Lineage("reduce", parameters=TABLE),
        )

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(put_version, range(VERSION_COUNT)))

    # On the leader's own node, the batch passes through no frame.
    leader = cluster.get_status()["shards"][0]["leader"]
    consumer = next(node for node in cluster.nodes if node.name != leader).connect()
    subscription = consumer.subscribe("output/*", group="analysis")
    assert all(subscription.poll(60) for _ in range(VERSION_COUNT))
