"""Starting a space, joining, draining and replacing nodes."""

import concurrent.futures
import re
import sys
from pathlib import Path

import pytest

import rostrum
from harness import make_environment, remove_directory, spawn_process
from restarts import copy_space_directory
from versions import check_versions, list_voters, put_versions, wait_for_protection


def test_a_space_of_one_node_restarts_and_grows(start_cluster):
    cluster = start_cluster(1, tolerated_failures=0)
    versions = put_versions(cluster.connect())
    cluster.nodes[0].terminate()
    cluster.nodes[0].start()
    cluster.add_node()
    cluster.add_node()

    cluster.wait_for_status(lambda status: all(len(v) == 3 for v in list_voters(status)))
    check_versions(cluster.connect("n2"), versions)


def test_init_refuses_too_few_domains_and_succeeds_after_another_node_starts(create_cluster):
    cluster = create_cluster(2, rack_count=3)
    with pytest.raises(AssertionError, match="needs 3 failure domains"):
        cluster.start()

    cluster.add_node(start=False).start(wait=False)
    cluster.wait_until_ready()
    versions = put_versions(cluster.connect())
    cluster.wait_until_ready()
    check_versions(cluster.connect(), versions)


def test_init_refuses_a_used_space_whose_disks_are_all_empty(start_cluster):
    cluster = start_cluster(3)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.restart(disk="empty", wait=False)

    result = cluster.run_cli("init", "--expect-nodes=3", check=False)
    assert "initialized earlier" in result.stderr


def test_join_endpoints_form_and_recover_a_space_without_a_shared_filesystem(create_cluster):
    cluster = create_cluster(7, rack_count=3)
    cluster.run_cli("create")
    seed, *others = cluster.nodes
    for node in others:
        copy_space_directory(cluster, node)

    def start_nodes():
        seed.start(wait=False)
        port = seed.wait_for_port()
        for node in others:
            node.options["join"] = f"127.0.0.1:{port}"
            node.start(wait=False)
        cluster.wait_until_ready()

    start_nodes()
    versions = put_versions(cluster.connect())
    cluster.run_cli("down")
    assert [node.wait_for_exit() for node in cluster.nodes] == [0] * 7
    start_nodes()
    check_versions(cluster.connect(), versions)


@pytest.mark.parametrize("leads_controller", [False, True])
def test_a_process_with_the_name_of_a_running_node_is_refused(start_cluster, leads_controller):
    cluster = start_cluster(3, failure_timeout="2s")
    leader = cluster.get_status()["controller"]["leader"]
    original = next(node for node in cluster.nodes if (node.name == leader) == leads_controller)
    seed = next(node for node in cluster.nodes if node is not original)
    duplicate = cluster.add_node(start=False, join=f"127.0.0.1:{seed.wait_for_port()}")
    duplicate.options["name"] = original.name
    copy_space_directory(cluster, duplicate)
    duplicate.start(wait=False)

    assert duplicate.wait_for_exit() != 0
    assert "is already running" in duplicate.read_log()
    original.wait_for_state("up")
    entry = original.get_status()
    assert (entry["pid"], entry["incarnation"]) == (original.pid, 1)


def test_a_node_without_a_rack_cannot_join_a_space_of_racks(start_cluster):
    cluster = start_cluster(3, rack_count=3)
    node = cluster.add_node(start=False)
    node.options["rack"] = None
    node.start(wait=False)

    assert node.wait_for_exit() != 0
    assert "needs --rack" in node.read_log()


def test_dead_voters_are_replaced_until_no_initial_node_remains(start_cluster):
    cluster = start_cluster(3, failure_timeout="2s")
    versions = put_versions(cluster.connect())
    for index, node in enumerate(cluster.nodes[:3]):
        node.kill()
        replacement = cluster.add_node()
        wait_for_protection(cluster, dead_nodes=cluster.nodes[: index + 1])
        versions += put_versions(replacement.connect())

    check_versions(cluster.connect("n5"), versions)


def test_status_shows_live_nodes_and_their_problems_after_many_deaths(start_cluster):
    cluster = start_cluster(1, tolerated_failures=0, ram="16MiB", failure_timeout="2s")
    for _ in range(2):
        cluster.add_node()  # These take the remaining votes.
    replaced_nodes = [cluster.add_node() for _ in range(17)]
    last_node = cluster.add_node()
    for node in replaced_nodes:
        node.kill()
    wait_for_protection(cluster, replaced_nodes)
    remove_directory(*last_node.data_directory.rglob("spill"))
    cluster.wait_until(lambda: last_node.get_status()["disk_error"])

    report = cluster.run_cli("status").stdout
    assert re.search(r"^n0 .* up ", report, re.MULTILINE), report
    assert re.search(rf'"{last_node.name}".* disk', report), report


def test_drain_moves_replicas_and_voters_and_stops_the_node(start_cluster):
    cluster = start_cluster(4, tolerated_failures=0)
    versions = [version for node in cluster.nodes for version in put_versions(node.connect())]
    for node in cluster.nodes[:3]:
        cluster.run_cli("drain", node.name)
        assert node.wait_for_exit() == 0
        status = cluster.get_status()
        assert not any(node.name in voters for voters in list_voters(status))
        assert node.name not in str(status["problems"])
        assert status["versions"]["under_protected"] == 0
        cluster.wait_for_status(lambda status: not status["problems"])

    check_versions(cluster.connect("n3"), versions)
    assert "would leave 0 failure domains" in cluster.run_cli("drain", "n3", check=False).stderr
    assert 'no node "n9"' in cluster.run_cli("drain", "n9", check=False).stderr


def test_drain_ends_although_the_node_that_serves_it_is_drained_first(create_cluster):
    cluster = create_cluster(4, tolerated_failures=0, ram="16MiB", disk="1MiB")
    server, holder = cluster.nodes[2:]
    holder.options["disk"] = "256MB"
    payload = bytes(range(256)) * 100_000
    info = cluster.start().connect(holder.name).put("data/0", payload)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        drain = executor.submit(
            cluster.run_cli, "drain", holder.name, f"--node={server.name}", "--timeout=60"
        )
        cluster.wait_until(lambda: holder.get_status()["draining"])
        cluster.run_cli("drain", server.name)
        assert server.wait_for_exit() == 0
        cluster.add_node(disk="256MB")  # No other node has capacity for the replica.
        drain.result()

    assert holder.wait_for_exit() == 0
    check_versions(cluster.connect("n0"), [(info, payload)])


def test_drain_loses_no_unreplicated_put_of_a_client_on_the_node(start_cluster):
    cluster = start_cluster(3, tolerated_failures=0, disk="2GB")
    client = cluster.connect("n0")
    versions = put_versions(client)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        drain = executor.submit(cluster.run_cli, "drain", "n0", "--timeout=60")
        while not drain.done():
            versions += put_versions(client, count=2)
        drain.result()

    assert cluster.nodes[0].wait_for_exit() == 0
    check_versions(cluster.connect("n1"), versions)


def test_clients_wait_for_the_space_despite_the_contact_files_of_a_killed_run(start_cluster):
    cluster = start_cluster(3)
    port = cluster.nodes[0].wait_for_port()
    for node in cluster.nodes:
        node.kill()
    other_cluster = start_cluster(1, tolerated_failures=0, port=port)

    def consume():
        with cluster.connect().subscribe(["a/*"]) as subscription:
            return bytes(subscription.poll(60).object.data)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        consumed = executor.submit(consume)
        produced = executor.submit(lambda: cluster.connect("n0").put("a/0", b"payload"))
        for node in cluster.nodes:
            node.start(wait=False)
        assert produced.result().version == 1
        assert consumed.result() == b"payload"
    with pytest.raises(rostrum.NotFoundError):
        other_cluster.connect().get("a/0")


def test_a_thousand_clients_share_nodes_with_a_soft_limit_of_1024_files(create_cluster):
    cluster = create_cluster(3)
    for node in cluster.nodes:
        node.command_prefix = ["prlimit", "--nofile=1024:"]
    cluster.start()
    descriptors = Path(f"/proc/{cluster.nodes[0].pid}/fd")
    client = cluster.connect("n1")

    # The waiting clients together use most of a core. On a small machine, an equal priority would
    # leave each thread of a node a thousandth of the CPU time.
    script = """
import os, sys, rostrum
for index in range(1000):
    if os.fork() == 0:
        os.nice(19)
        client = rostrum.connect(node="n0", timeout=300)
        client.put(f"arrived/{index}", b"")
        client.get("release", wait=True, timeout=300)
        os._exit(0)
sys.exit(any([os.wait()[1] for _ in range(1000)]))
"""
    command = ["prlimit", "--nofile=1024:", sys.executable, "-c", script]
    with spawn_process(command, env=make_environment(cluster.space)) as clients:
        try:
            cluster.wait_for_status(lambda status: status["versions"]["live"] == 1000, timeout=300)
            assert len(list(descriptors.iterdir())) < 1200
        finally:
            client.put("release", b"")
    assert clients.returncode == 0
    cluster.wait_until(lambda: len(list(descriptors.iterdir())) < 200)
