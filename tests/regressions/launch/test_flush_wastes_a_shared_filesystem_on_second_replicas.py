"""A flush onto a shared filesystem with space for one replica of every version saves them all.

The nodes have different host names, and the signal reaches half of them 0.3 s later.
"""

import os
import shutil
import time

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


def check_stop(create_cluster, directory, has_one_host):
    with mount_ext4(directory / "shared", "200M", "-O", "^has_journal") as shared:
        options = {"ram": "100MB", "disk": "16MB", "spill_dir": shared / "spill", "shards": 2}
        cluster = create_cluster(10, **options)
        for node in cluster.nodes:
            host_name = "host" if has_one_host else f"host-{node.name}"
            script = 'hostname "$0" && exec "$@"'
            node.command_prefix = ["unshare", "--uts", "sh", "-c", script, host_name]
        clients = [node.connect() for node in cluster.start().nodes]
        payloads = [os.urandom(1_100_000) for _ in range(130)]
        versions = [
            (clients[index % 10].put(f"data/{index}", data), data)
            for index, data in enumerate(payloads)
        ]
        time.sleep(2)

        for index, node in enumerate(cluster.nodes):
            time.sleep(0.3 if index == 5 else 0)
            node.process.terminate()
        for node in cluster.nodes:
            node.wait_for_exit()
            shutil.rmtree(node.data_directory)
        file_count = len(list(shared.glob("spill/*/spill/*.object")))
        resume_space(cluster)
        client = cluster.connect()
        lost_count = sum(
            read_or_get_error(client, info.name, version=info.version) is rostrum.LostError
            for info, _ in versions
        )
        kill_nodes(cluster)
        assert lost_count == 0, (
            f"{lost_count} of {len(versions)} versions are lost, although the flush has written "
            f"{file_count} replicas"
        )


def test_flush_saves_one_replica_of_every_version(create_cluster, disk_directory):
    check_stop(create_cluster, disk_directory, has_one_host=False)
