"""A version that was lost before `down` does not wait for its holders again after the resume."""

import pytest

import rostrum


def test_lost_version_reads_as_lost(start_cluster):
    cluster = start_cluster(5, rack_count=5, shards=1, failure_timeout="4s")
    client = cluster.nodes[4].connect()
    client.create_stream("data", tolerated_failures=0)
    (holder,) = cluster.get_holders(client.put("data/0", bytes(200_000)))
    survivors = [node for node in cluster.nodes if node is not holder]
    holder.kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    cluster.run_cli("down", check=False)
    for node in survivors:
        node.wait_for_exit()
    for node in survivors:
        node.start(wait=False)
    cluster.wait_for_status(lambda status: status["versions"]["live"] == 1)
    # A wait for the holder would last 30 times failure_timeout.
    with pytest.raises(rostrum.LostError, match="every replica"):
        survivors[0].connect().get("data/0", timeout=90)
