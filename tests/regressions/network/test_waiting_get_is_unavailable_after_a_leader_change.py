"""A waiting get ends as not found, although its shard's leader changes during the wait."""

import threading

import pytest

import rostrum


@pytest.mark.tmpfs
def test_wait_ends_with_not_found_after_a_leader_change(start_cluster):
    # The leader holds a lookup for up to `failure_timeout`, so one request covers the whole wait.
    cluster = start_cluster(3, shards=1, failure_timeout="20s")
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    client = next(node for node in cluster.nodes if node is not leader).connect()
    timer = threading.Timer(6, leader.kill)
    timer.start()
    with pytest.raises(rostrum.NotFoundError):
        client.get("absent", wait=True, timeout=16)
    timer.join()
