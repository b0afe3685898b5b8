"""After a crash, a start while the filesystem of --spill-dir is not mounted costs no recovery."""

import pytest

from harness import capture_error, remove_directory
from restarts import kill_nodes, start_nodes

NAMES = [f"data/{index}" for index in range(10)]


def list_errors_after_a_resume(start_cluster, disk_directory, has_failed_start):
    spill_directory = disk_directory / "spill"
    cluster = start_cluster(3, ram="16MB", spill_dir=spill_directory)
    client = cluster.connect()
    client.create_stream("data", durability="disk")
    for name in NAMES:
        client.put(name, name.encode())
    kill_nodes(cluster)
    if has_failed_start:
        unmounted_directory = spill_directory.rename(disk_directory / "unmounted")
        start_nodes(cluster.nodes)
        cluster.run_cli("init", "--expect-nodes=3", "--timeout=4s", check=False)
        cluster.run_cli("down", check=False)
        for node in cluster.nodes:
            node.wait_for_exit()
        remove_directory(spill_directory)
        unmounted_directory.rename(spill_directory)
    start_nodes(cluster.nodes)
    result = cluster.run_cli("init", "--expect-nodes=3", "--timeout=20s", check=False)
    if result.returncode != 0:
        return [result.stderr]
    client = cluster.connect()
    return [error for name in NAMES if (error := capture_error(client.get, name, timeout=5))]


@pytest.mark.xfail(strict=False, reason="the failed start consumes the logs")
def test_space_resumes_once_the_filesystem_is_mounted(start_cluster, disk_directory):
    assert list_errors_after_a_resume(start_cluster, disk_directory, has_failed_start=True) == []
