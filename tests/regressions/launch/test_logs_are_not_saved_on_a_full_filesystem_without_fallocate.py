"""On a full shared filesystem without fallocate(2), the ballast files make space for the logs.

An ext4 without extents stands in for NFS before 4.2 and for Lustre on ZFS.
"""

import contextlib
import os
import shutil

import pytest

from harness import run_program
from mounts import mount_ext4
from restarts import kill_nodes, start_nodes
from versions import check_versions
from virtual_hosts import can_create_hosts

pytestmark = [
    pytest.mark.tmpfs,
    pytest.mark.skipif(not can_create_hosts(), reason="needs root, to mount filesystems"),
]


def fill_filesystem(path):
    for block_size in (2**20, 1024):
        with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
            while True:
                file.write(bytes(block_size))
        run_program("sync", "--file-system", path)


def check_resume(create_cluster, directory, *mkfs_options):
    with mount_ext4(directory / "shared", "256M", *mkfs_options) as shared:
        cluster = create_cluster(3, ram="16MB", disk="64MB", spill_dir=shared / "spill").start()
        client = cluster.connect()
        # Objects that exceed the arena go straight to the filesystem, so the flush needs no space.
        payloads = [os.urandom(17_000_000) for _ in range(2)]
        versions = [(client.put("data/0", data, timeout=60), data) for data in payloads]
        fill_filesystem(shared / "other")
        for node in cluster.nodes:
            node.process.terminate()
        exit_codes = [node.wait_for_exit() for node in cluster.nodes]
        log = cluster.nodes[0].read_log().splitlines()[-1]
        for node in cluster.nodes:
            shutil.rmtree(node.data_directory)
        (shared / "other").unlink()

        start_nodes(cluster.nodes)
        result = cluster.run_cli("init", "--expect-nodes=3", "--timeout=20", check=False)
        assert result.returncode == 0, (
            f"the nodes have exited with {exit_codes} ({log}), and the space does not resume: "
            f"{result.stderr}"
        )
        check_versions(cluster.connect(), versions)
        kill_nodes(cluster)


def test_space_resumes_without_fallocate(create_cluster, disk_directory):
    check_resume(create_cluster, disk_directory, "-O", "^extent,^64bit")
