"""A space directory that is frozen, full or deleted stops no running space (I12, I13)."""

import fcntl
import os
import shutil
import signal
import time

from harness import remove_directory
from mounts import exhaust_inodes, freeze_filesystem, mount_ext4
from payloads import MIB
from restarts import resume_space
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
    remove_directory(cluster.space)
    for node in cluster.nodes:
        assert node.wait_for_exit(30) == 0
        assert "was removed" in node.read_log()
    assert not cluster.space.exists()

    backup.rename(cluster.space)
    resume_space(cluster)
    check_versions(cluster.connect(), versions)


def test_nodes_keep_running_while_the_space_directory_is_unmounted(create_cluster):
    cluster = create_cluster(3, failure_timeout="1s")
    with mount_ext4(cluster.space, "32M"):
        client = cluster.start().connect()
        versions = put_versions(client)
    time.sleep(6)  # A removal is confirmed within four failure timeouts.
    assert all(node.is_running() for node in cluster.nodes)
    check_versions(client, versions)


def test_node_of_a_deleted_space_directory_reports_a_failed_flush(create_cluster, fault_library):
    cluster = create_cluster(3, failure_timeout="2s")
    node, fault_file = cluster.nodes[0], cluster.directory / "fault"
    node.command_prefix = ["env", f"LD_PRELOAD={fault_library}", f"SPILL_FAULT_FILE={fault_file}"]
    put_versions(cluster.start().connect("n0"))
    fault_file.write_text("full")
    remove_directory(cluster.space)
    assert [node.wait_for_exit(30) == 0 for node in cluster.nodes] == [False, True, True]


def test_node_that_cannot_write_its_contact_flushes_before_it_exits(start_cluster):
    cluster = start_cluster(3)
    (cluster.space / "contacts/n3").mkdir()
    node = cluster.add_node(start=False)
    node.start(wait=False)
    assert node.wait_for_exit() != 0
    assert "syncing replicas to disk" in node.read_log()


def test_create_does_not_give_a_running_space_a_new_token(start_cluster):
    """The nodes would take that for a new space, and all exit."""
    cluster = start_cluster(3)
    (cluster.space / "token").unlink()
    assert "already holds a space" in cluster.run_cli("create", check=False).stderr
    assert not (cluster.space / "token").exists()


def test_slow_node_of_a_discarded_space_does_not_delete_the_next_one(create_cluster, fault_library):
    cluster = create_cluster(3, failure_timeout="2s")
    node, fault_file = cluster.nodes[0], cluster.directory / "fault"
    node.command_prefix = ["env", f"LD_PRELOAD={fault_library}", f"SPILL_FAULT_FILE={fault_file}"]
    cluster.start()
    (cluster.space / "processes/n0").unlink()  # As on another host, `down` cannot signal it.
    fault_file.write_text("hang")
    time.sleep(4)  # The next disk probe delays the node's exit.
    cluster.run_cli("down", "--discard")
    cluster.run_cli("create")
    expected_names = sorted(os.listdir(cluster.space))
    fault_file.unlink()
    for node in cluster.nodes:
        node.wait_for_exit()
    assert sorted(os.listdir(cluster.space)) == expected_names


def test_node_of_a_replaced_space_records_no_flush_in_the_next_one(start_cluster):
    cluster = start_cluster(3, failure_timeout="20s")
    remove_directory(cluster.space)
    cluster.run_cli("create")
    os.kill(cluster.nodes[0].pid, signal.SIGTERM)
    cluster.nodes[0].wait_for_exit()
    assert not (cluster.space / "shutdown-records").exists()
