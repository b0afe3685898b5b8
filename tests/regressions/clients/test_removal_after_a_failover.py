"""A removal ends the wait of an asynchronous put that has changed nodes."""

import time

import pytest

REMOVALS = {
    "delete_stream": lambda client: client.delete_stream("field", timeout=30),
    "retire_after_step": lambda client: client.retire_after_step("field/*", 0, timeout=30),
}


def remove_from_full_stream(start_cluster, removal):
    cluster = start_cluster(4)
    client = cluster.nodes[0].connect()
    client.create_stream("field", max_bytes=10_000)
    for step in range(11):
        client.put_async("field/0", bytes(1000), step=step)
    time.sleep(1)
    cluster.nodes[0].kill()
    time.sleep(5)
    REMOVALS[removal](client)


@pytest.mark.parametrize("removal", REMOVALS)
def test_removal_after_failover(start_cluster, removal):
    remove_from_full_stream(start_cluster, removal)
