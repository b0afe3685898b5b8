"""The ballast files of many nodes leave a shared filesystem the space for their flush."""

import os
import shutil

import pytest

import rostrum
from mounts import mount_ext4
from restarts import kill_nodes, resume_space
from versions import read_or_get_error
from virtual_hosts import can_create_hosts

pytestmark = [
    pytest.mark.tmpfs,
    pytest.mark.skipif(not can_create_hosts(), reason="needs root, to mount filesystems"),
]


def check_stop(create_cluster, directory, disk_size):
    with mount_ext4(directory / "shared", "200M", "-O", "^has_journal") as shared:
        options = {"ram": "32MB", "disk": disk_size, "spill_dir": shared / "spill", "shards": 2}
        cluster = create_cluster(24, **options).start()
        clients = [node.connect() for node in cluster.nodes]
        payloads = [os.urandom(1_150_000) for _ in range(48)]
        versions = [
            (clients[index % 24].put(f"data/{index}", data), data)
            for index, data in enumerate(payloads)
        ]
        for node in cluster.nodes:
            node.process.terminate()
        for node in cluster.nodes:
            node.wait_for_exit()
            shutil.rmtree(node.data_directory)
        ballast_bytes = sum(path.stat().st_size for path in shared.glob("spill/*/ballast-*"))
        resume_space(cluster)
        client = cluster.connect()
        lost_count = sum(
            read_or_get_error(client, info.name, version=info.version) is rostrum.LostError
            for info, _ in versions
        )
        kill_nodes(cluster)
        assert lost_count == 0, (
            f"{lost_count} of {len(versions)} versions are lost "
            f"beside {ballast_bytes} bytes of ballast"
        )


def test_sigterm_keeps_every_version(create_cluster, disk_directory):
    check_stop(create_cluster, disk_directory, disk_size="100MB")
