"""A get keeps waiting for the repeat of a rolled-back step when its long poll is sent again."""

import concurrent.futures
import time

import pytest


def check_get_waits_for_the_repeat(start_cluster, freezes_leader):
    cluster = start_cluster(3, shards=1)
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    node, follower = (node for node in cluster.nodes if node is not leader)
    producer, consumer = node.connect(), node.connect()
    for step in (1, 2):
        producer.put("field/0", b"first run", step=step)
    producer.retire_after_step("field/*", 1)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        future = pool.submit(consumer.get, "field/0", step=2, wait=True, timeout=60)
        time.sleep(3.8)  # A long poll lasts for `failure_timeout`, which is 4 s.
        (leader if freezes_leader else follower).freeze()
        time.sleep(3)
        producer.put("field/0", b"second run", step=2)
        assert future.result().data == b"second run"


@pytest.mark.tmpfs
def test_get_waits_for_the_repeat_after_a_leader_fault(start_cluster):
    check_get_waits_for_the_repeat(start_cluster, freezes_leader=True)
