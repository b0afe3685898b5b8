"""`rostrum down` reports the data as saved only if the nodes have confirmed or recorded a flush."""

import shutil
import subprocess

import pytest

import rostrum
from harness import EXECUTABLE, run_cli, run_program, spawn_process
from restarts import crash_and_resume_space
from versions import check_versions, put_versions
from virtual_hosts import can_create_hosts


def is_stopping(client):
    try:
        client.put("probe", b"", timeout=2)
    except rostrum.Error as error:
        return "shutting down" in str(error)
    return False


def check_is_unconfirmed(result, expected_text):
    assert (result.returncode, result.stdout) == (7, "")
    assert "not confirmed as saved" in result.stderr
    assert expected_text in result.stderr


@pytest.mark.parametrize("records", ["missing", "unreadable", "of another PID namespace"])
def test_down_flushes_nodes_that_it_finds_in_no_process_record(start_cluster, records):
    cluster = start_cluster(3)
    versions = put_versions(cluster.connect())
    prefix = []
    if records == "of another PID namespace":
        if not can_create_hosts():
            pytest.skip("needs root, to create a namespace")
        prefix = ["unshare", "--pid", "--fork", "--mount-proc"]
    else:
        shutil.rmtree(cluster.space / "processes")
    if records == "unreadable":
        (cluster.space / "processes").touch()
    assert "Stopped." in run_program(*prefix, EXECUTABLE, "down", "--space", cluster.space).stdout
    if records == "unreadable":
        (cluster.space / "processes").unlink()
    crash_and_resume_space(cluster)
    check_versions(cluster.connect(), versions)


def test_down_fails_in_a_copy_of_the_directory_that_leads_to_no_running_node(start_cluster):
    cluster = start_cluster(3)
    put_versions(cluster.connect())
    copy = cluster.directory / "copy"
    shutil.copytree(cluster.space, copy, ignore=shutil.ignore_patterns("contact*", "processes"))
    check_is_unconfirmed(run_cli("down", "--space", copy, check=False), "only 0 nodes")

    cluster.add_node(space=copy, join=f"127.0.0.1:{cluster.nodes[0].wait_for_port()}").terminate()
    check_is_unconfirmed(run_cli("down", "--space", copy, check=False), "only 1 nodes")


def test_down_continues_through_another_node_if_its_coordinator_fails(start_cluster):
    cluster = start_cluster(5, failure_timeout="10s")
    versions = put_versions(cluster.connect("n1"))
    coordinator, slow_node = cluster.nodes[:2]
    # As on separate hosts, `down` prefers the local node and can signal no other.
    for path in cluster.space.glob("processes/n[1-4]"):
        path.unlink()
    for path in cluster.space.glob("contacts-by-host/*/n[1-4]"):
        path.unlink()
    client = cluster.connect("n2")
    slow_node.freeze()
    command = [EXECUTABLE, "down", "--space", cluster.space]
    with spawn_process(command, stdout=subprocess.PIPE, text=True) as down:
        cluster.wait_until(lambda: is_stopping(client))
        coordinator.kill()
        slow_node.resume()
        assert "Stopped." in down.stdout.read()
    assert [node.wait_for_exit(timeout=20) for node in cluster.nodes[1:]] == [0] * 4
    crash_and_resume_space(cluster)
    check_versions(cluster.connect(), versions)


def test_down_fails_after_a_crash_of_every_node(start_cluster):
    cluster = start_cluster(3)
    cluster.run_cli("down")
    crash_and_resume_space(cluster)
    put_versions(cluster.connect())
    for node in cluster.nodes:
        node.kill()
    check_is_unconfirmed(cluster.run_cli("down", check=False), "n0, n1, n2")


@pytest.mark.parametrize("state", ["suspect", "dead"])
def test_down_fails_if_a_failed_node_has_the_only_replicas(start_cluster, state):
    cluster = start_cluster(4)
    cluster.connect().create_stream("data", tolerated_failures=0)
    put_versions(cluster.connect("n0"))
    cluster.nodes[0].kill()
    if state == "dead":
        cluster.nodes[0].wait_for_state("dead")
    check_is_unconfirmed(cluster.run_cli("down", check=False), "no flush: n0.")


def test_a_repeated_down_succeeds_without_a_node_whose_versions_others_saved(start_cluster):
    cluster = start_cluster(4, failure_timeout="2s")
    put_versions(cluster.connect("n0"))
    cluster.nodes[0].kill()
    for _ in range(2):
        assert "Stopped." in cluster.run_cli("down").stdout


@pytest.mark.parametrize("file_name", ["settings.toml", "token"])
def test_down_fails_if_a_running_space_has_lost_a_file(start_cluster, file_name):
    cluster = start_cluster(3)
    (cluster.space / file_name).unlink()
    result = cluster.run_cli("down", check=False)
    assert (result.returncode, result.stdout) == (3, "")
    assert "no node was stopped" in result.stderr


def test_stopping_one_node_fails_unless_it_has_flushed(create_cluster, fault_library):
    cluster = create_cluster(3, failure_timeout="2s")
    node, fault_file = cluster.nodes[0], cluster.directory / "fault"
    node.command_prefix = ["env", f"LD_PRELOAD={fault_library}", f"SPILL_FAULT_FILE={fault_file}"]
    put_versions(cluster.start().connect("n0"))
    fault_file.write_text("full")
    result = cluster.run_cli("node", "--stop", "--name", "n0", check=False)
    assert node.wait_for_exit() != 0
    check_is_unconfirmed(result, 'node "n0"')
