"""Nodes use the shared filesystem again after a forced unmount and a new mount.

An ext4 that is shut down stands in for GPFS, NFS or Lustre, whose open descriptors fail for good.
"""

import fcntl
import os
import shutil
import struct

import pytest

from harness import capture_error, run_program, wait_until
from mounts import mount_ext4
from restarts import kill_nodes, resume_space
from versions import check_versions, put_versions
from virtual_hosts import can_create_hosts

pytestmark = [
    pytest.mark.tmpfs,
    pytest.mark.skipif(not can_create_hosts(), reason="needs root, to mount filesystems"),
]

FS_IOC_SHUTDOWN = 0x8004587D


def remount_filesystem(mount_point):
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", 0))  # Flag 0 syncs first.
    os.close(descriptor)
    run_program("umount", "--lazy", mount_point)
    device = run_program("losetup", "--find", "--show", mount_point.with_suffix(".image")).stdout
    run_program("mount", device.strip(), mount_point)
    run_program("losetup", "--detach", device.strip())  # Takes effect at the unmount.


@pytest.fixture
def remounted_space(create_cluster, disk_directory):
    """Yield a cluster whose --spill-dir has just been mounted again, and its versions."""
    with mount_ext4(disk_directory / "shared", "512M") as shared:
        cluster = create_cluster(3, ram="16MB", spill_dir=shared / "spill", shards=2).start()
        client = cluster.connect()
        payloads = [os.urandom(2_000_000) for _ in range(20)]
        versions = [(client.put("backlog/0", data, timeout=60), data) for data in payloads]
        versions += put_versions(client)
        assert list(shared.glob("spill/*/spill/*.object"))
        remount_filesystem(shared)
        yield cluster, versions
        kill_nodes(cluster)


def test_nodes_use_the_filesystem_again(remounted_space):
    cluster, versions = remounted_space
    client = cluster.connect()
    payload = bytes(17_000_000)  # It exceeds the arena, so it goes straight to the filesystem.
    wait_until(lambda: capture_error(client.put, "mesh/0", payload) is None)
    check_versions(client, versions)
    wait_until(lambda: not any(node["disk_error"] for node in cluster.get_usage()["nodes"]), 60)


def test_sigterm_after_a_remount_saves_every_version(remounted_space):
    cluster, versions = remounted_space
    for node in cluster.nodes:
        node.process.terminate()
    for node in cluster.nodes:
        node.wait_for_exit()
        shutil.rmtree(node.data_directory)
    resume_space(cluster)
    check_versions(cluster.connect(), versions)
