"""A node saves its logs although a recursive chmod has made them group-writable while it ran."""

import shutil

from harness import run_program
from restarts import resume_space


def read_after_a_stop(start_cluster, disk_directory, mode):
    cluster = start_cluster(3, ram="16MB", spill_dir=disk_directory / "spill")
    cluster.connect().put("data", b"value")
    run_program("chmod", "-R", mode, cluster.directory / "data")
    result = cluster.run_cli("down", check=False)
    for node in cluster.nodes:
        node.wait_for_exit()
    assert result.returncode == 0, result.stderr
    shutil.rmtree(cluster.directory / "data")
    resume_space(cluster)
    return bytes(cluster.connect().get("data").data)


def test_group_writable_logs_are_saved(start_cluster, disk_directory):
    assert read_after_a_stop(start_cluster, disk_directory, "g+rwX") == b"value"
