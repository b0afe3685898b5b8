"""A node writes no file of another user in a shared --data-dir."""

import contextlib
import os
import shutil

import pytest

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="needs root, to chown")

OTHER_UID = 65534
SECRET = "confidential-attribute"


def check_files_are_private(cluster, has_foreign_directory):
    node = cluster.get_node("n2")
    (node_directory,) = node.data_directory.iterdir()
    node.kill()
    shutil.rmtree(node_directory)  # As a reboot does to a scratch disk.
    node.data_directory.chmod(0o1777)
    if has_foreign_directory:
        for shard in range(4):
            (node_directory / f"raft/group-{shard}").mkdir(parents=True)
            (node_directory / f"raft/group-{shard}/log-1").touch()
        for path in [node_directory, *node_directory.rglob("*")]:
            os.chown(path, OTHER_UID, OTHER_UID)
            path.chmod(0o777)

    node.start(wait=False)
    with contextlib.suppress(AssertionError):
        node.wait_for_state("up")
    if not node.is_running():
        assert node.wait_for_exit() == 11, node.read_log()  # A refusal is correct.
        return
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    cluster.connect("n0").put("data/0", b"", attrs={"key": SECRET})
    node.terminate()
    foreign_files = [
        path
        for path in node.data_directory.rglob("*")
        if path.is_file() and path.stat().st_uid == OTHER_UID
    ]
    assert [path for path in foreign_files if SECRET.encode() in path.read_bytes()] == []


def test_a_node_writes_no_file_of_another_user(start_cluster):
    check_files_are_private(start_cluster(3), has_foreign_directory=True)
