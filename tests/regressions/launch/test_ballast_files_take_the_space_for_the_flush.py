"""With --spill-dir, the nodes' ballast files fill the filesystem, and a stop loses versions.

Trigger: no fault. 24 nodes hold 110 MB of replicas, the filesystem has 190 MB free, `status` lists
no problem, and the job ends. At full size each node takes 256 MiB, so 2,000 take 537 GB of a quota.

Cause: every node allocates a quarter of the one reserve at its first spill file, which here is in
the flush (ChoosePreallocatedBytes in src/store/log_reserve.cc). LogReserve::ReadFreeSpace deducts
that reserve only once, and the flush never releases ballast for a replica.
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
        time.sleep(4)
        if any("flush" in problem for problem in cluster.get_usage()["problems"]):
            return  # A warning is correct too.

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
            f"`status` gave no warning, but {lost_count} of {len(versions)} versions are lost "
            f"beside {ballast_bytes} bytes of ballast"
        )


@pytest.mark.xfail(strict=False)
def test_sigterm_keeps_every_version_if_status_does_not_warn(create_cluster, disk_directory):
    check_stop(create_cluster, disk_directory, disk_size="100MB")
