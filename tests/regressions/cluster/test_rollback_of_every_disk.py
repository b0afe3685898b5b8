"""A space whose disks were all rolled back must not present an old version as the latest."""

import contextlib

import pytest

import rostrum


@pytest.mark.xfail(
    reason="the disks equal those of a crash at the time of the copy",
    raises=AssertionError,
    strict=True,
)
def test_latest_version_is_not_stale(start_cluster):
    cluster = start_cluster(3, shards=1)

    def restart_nodes(disks):
        for node in cluster.nodes:
            node.kill()
        snapshots = [node.snapshot_disk() for node in cluster.nodes]
        for node, disk in zip(cluster.nodes, disks, strict=True):
            node.restart(disk=disk, wait=False)
        cluster.wait_until_ready()
        return snapshots

    client = cluster.connect()
    client.create_stream("model", durability="disk")
    client.put("model", b"old")
    snapshots = restart_nodes(["kept"] * 3)
    cluster.connect().put("model", b"new")
    restart_nodes(snapshots)
    with contextlib.suppress(rostrum.Error):
        assert cluster.connect().get("model", timeout=30).data == b"new"


@pytest.mark.xfail(
    reason="every file equals that of a crash at the time of the copy",
    raises=AssertionError,
    strict=True,
)
def test_latest_version_is_not_stale_after_a_copy_of_running_nodes(start_cluster):
    cluster = start_cluster(3, shards=1)
    client = cluster.connect()
    client.create_stream("model", durability="disk")
    client.put("model", b"old")
    snapshots = [node.snapshot_disk() for node in cluster.nodes]
    client.put("model", b"new")
    for node in cluster.nodes:
        node.kill()
    for node, snapshot in zip(cluster.nodes, snapshots, strict=True):
        node.restart(disk=snapshot, wait=False)
    cluster.wait_until_ready()
    with contextlib.suppress(rostrum.Error):
        assert cluster.connect().get("model", timeout=30).data == b"new"
