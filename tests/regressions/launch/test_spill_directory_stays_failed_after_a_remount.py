"""After the shared filesystem is mounted again, no node ever uses it again, and a stop loses data.

Trigger: the filesystem of --spill-dir is unmounted by force and mounted again, with all its files.
GPFS does that when its daemon restarts or a host is expelled, and administrators do it to a hung
NFS or Lustre mount; descriptors that were open then fail for good. The stand-in is an ext4 that is
synced, shut down, unmounted and mounted again within a second.

Cause: FileDisk (src/store/file_disk.cc) and LogReserve (src/store/log_reserve.cc) open the node's
directory once, and do every operation, also the probe, relative to that descriptor.
"""

import contextlib
import fcntl
import os
import shutil
import struct
import time

import pytest

import rostrum
from harness import run_program
from mounts import mount_ext4
from restarts import resume_space
from versions import put_versions, read_or_get_error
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


@contextlib.contextmanager
def start_space(create_cluster, directory, is_remounted):
    with mount_ext4(directory / "shared", "512M") as shared:
        options = {"spill_dir": shared / "spill", "shards": 2, "failure_timeout": "1s"}
        cluster = create_cluster(3, ram="16MB", **options).start()
        client = cluster.connect()
        payloads = [os.urandom(2_000_000) for _ in range(20)]
        versions = [(client.put("backlog/0", data, timeout=60), data) for data in payloads]
        versions += put_versions(client)
        time.sleep(2)
        if is_remounted:
            remount_filesystem(shared)
        assert list(shared.glob("spill/*/spill/*.object"))
        time.sleep(20)
        yield cluster, versions


def count_unreadable_versions(cluster, versions):
    client = cluster.connect()
    results = [
        read_or_get_error(client, info.name, version=info.version, timeout=1) != payload
        for info, payload in versions
    ]
    return sum(results)


def check_recovery(create_cluster, directory, is_remounted):
    with start_space(create_cluster, directory, is_remounted) as (cluster, versions):
        errors = [node["disk_error"] for node in cluster.get_usage()["nodes"]]
        assert (count_unreadable_versions(cluster, versions), any(errors)) == (0, False), (
            f"the filesystem has worked again for 20 s, but the nodes report {errors}"
        )


def check_stop(create_cluster, directory, is_remounted):
    with start_space(create_cluster, directory, is_remounted) as (cluster, versions):
        for node in cluster.nodes:
            node.process.terminate()
        for node in cluster.nodes:
            node.wait_for_exit()
            shutil.rmtree(node.data_directory)
        resume_space(cluster)
        client = cluster.connect()
        lost_count = sum(
            read_or_get_error(client, info.name, version=info.version) is rostrum.LostError
            for info, _ in versions
        )
        assert lost_count == 0, f"{lost_count} of {len(versions)} acknowledged versions are lost"


@pytest.mark.xfail(strict=False)
def test_nodes_use_the_filesystem_again(create_cluster, disk_directory):
    check_recovery(create_cluster, disk_directory, is_remounted=True)


@pytest.mark.xfail(strict=False)
def test_sigterm_after_a_remount_saves_every_version(create_cluster, disk_directory):
    check_stop(create_cluster, disk_directory, is_remounted=True)
