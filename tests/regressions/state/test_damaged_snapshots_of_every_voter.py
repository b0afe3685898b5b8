"""If every voter's snapshot is damaged, a start erases nothing."""

import pytest

from harness import capture_error, wait_until
from large_spaces import fill_log_until_new_snapshots, list_snapshot_files
from restarts import kill_nodes, start_nodes, stop_space

pytestmark = pytest.mark.tmpfs

PART_OFFSET = 100
FOOTER_OFFSET = -12


def flip_snapshot_bits(cluster, offset):
    for path in list_snapshot_files(cluster):
        contents = bytearray(path.read_bytes())
        contents[offset] ^= 1
        path.write_bytes(contents)


def start_with_damaged_snapshots(start_cluster, offset):
    cluster = start_cluster(3, shards=1)
    client = cluster.connect()
    client.put("model/0", b"weights")
    fill_log_until_new_snapshots(cluster, client)
    stop_space(cluster)
    flip_snapshot_bits(cluster, offset)
    for node in cluster.nodes:
        node.start(wait=False)
    wait_until(lambda: all("fails its checksum" in node.read_log() for node in cluster.nodes))
    return cluster


@pytest.mark.parametrize("offset", [PART_OFFSET, FOOTER_OFFSET])
def test_shard_resumes_once_its_snapshots_are_readable(start_cluster, offset):
    cluster = start_with_damaged_snapshots(start_cluster, offset)
    assert capture_error(lambda: cluster.connect(timeout=30).get("model/0", timeout=3))
    kill_nodes(cluster)
    flip_snapshot_bits(cluster, offset)
    start_nodes(cluster.nodes)
    assert cluster.connect().get("model/0").data == b"weights"
