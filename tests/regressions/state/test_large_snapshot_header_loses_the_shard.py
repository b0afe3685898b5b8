"""A snapshot part of several fragments reaches a checkpoint and a new voter, and is read again.

The unit tests of `raft` cover parts above the size of a frame, and above 256 MiB.
"""

import pytest

from large_spaces import fill_log_until_new_snapshots
from restarts import start_nodes, stop_space

# The header of a shard's snapshot has the groups of every stream, 1.3 MB in all.
GROUPS = [f"{index:064d}" for index in range(64)]
STREAM_COUNT = 160


@pytest.mark.tmpfs
def test_shard_with_a_large_snapshot_header_keeps_its_versions(start_cluster):
    cluster = start_cluster(3, shards=1)
    client = cluster.connect("n0")
    for index in range(STREAM_COUNT):
        client.create_stream(f"stream{index}", until_consumed=GROUPS)
    client.put("stream0/0", b"weights")
    fill_log_until_new_snapshots(cluster, client)
    assert "Saved" in cluster.run_cli("checkpoint", cluster.directory / "checkpoint").stdout

    cluster.nodes[2].restart(disk="empty")
    cluster.wait_for_complete_status(
        lambda status: status["survivable_failures"] == 1 and not status["problems"]
    )
    stop_space(cluster)
    start_nodes(cluster.nodes)
    assert cluster.connect("n2").get("stream0/0").data == b"weights"
