"""A space directory that is frozen, full or deleted stops no running space (I12, I13)."""

import fcntl
import os
import shutil
import time

from mounts import exhaust_inodes, freeze_filesystem, mount_ext4
from payloads import MIB
from versions import check_versions, put_versions, wait_for_protection


def kill_controller_leader(cluster):
    leader = cluster.get_node(cluster.get_status()["controller"]["leader"])
    leader.kill()
    return leader


def test_space_fails_over_while_its_directory_is_frozen(create_cluster):
    cluster = create_cluster(5, log_to_space=True, failure_timeout="2s")
    with mount_ext4(cluster.space, "32M"):
        client = cluster.start().connect(timeout=20)
        versions = put_versions(client)
        with freeze_filesystem(cluster.space):
            leader = kill_controller_leader(cluster)
            versions += put_versions(client, "later")
            wait_for_protection(cluster, [leader])
            check_versions(client, versions)


def test_space_fails_over_while_nobody_reads_the_log_pipe(create_cluster):
    cluster = create_cluster(5, failure_timeout="2s")
    os.mkfifo(pipe_path := cluster.directory / "pipe")
    for node in cluster.nodes:
        node.command_prefix = ["sh", "-c", 'exec "$@" 2>"$0"', pipe_path]
    with pipe_path.open("r+b", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        client = cluster.start().connect()
        versions = put_versions(client)
        wait_for_protection(cluster, [kill_controller_leader(cluster)])
        check_versions(client, versions)


def test_logs_rotate_without_a_free_inode(create_cluster):
    cluster = create_cluster(4, log_to_space=True, failure_timeout="2s")
    with mount_ext4(cluster.space, "32M", "-N", "128"):
        cluster.start()
        exhaust_inodes(cluster.space)
        log_paths = sorted(cluster.space.rglob("n[0-2].log"))
        assert len(log_paths) == 3
        for path in log_paths:
            os.truncate(path, 2 * MIB)
        cluster.nodes[3].kill()
        wait_for_protection(cluster, cluster.nodes[3:])
        for path in log_paths:
            assert path.stat().st_size < MIB
            assert "suspect" in path.read_text()


def test_nodes_flush_and_exit_once_the_space_directory_is_deleted(start_cluster):
    cluster = start_cluster(3, failure_timeout="2s")
    versions = put_versions(cluster.connect())
    backup = shutil.copytree(cluster.space, cluster.directory / "backup")
    shutil.rmtree(cluster.space)
    for node in cluster.nodes:
        assert node.wait_for_exit(30) == 0
        assert "was removed" in node.read_log()
    assert not cluster.space.exists()

    backup.rename(cluster.space)
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.wait_until_ready()
    check_versions(cluster.connect(), versions)


def test_nodes_keep_running_while_the_space_directory_is_unmounted(create_cluster):
    cluster = create_cluster(3, failure_timeout="1s")
    with mount_ext4(cluster.space, "32M"):
        client = cluster.start().connect()
        versions = put_versions(client)
    time.sleep(6)  # A removal is confirmed within four failure timeouts.
    assert all(node.is_running() for node in cluster.nodes)
    check_versions(client, versions)
