"""Nodes and whole spaces that stop and return."""

import concurrent.futures
import contextlib
import os
import resource
import shutil
import time

import pytest

import rostrum
from restarts import resume_space, stop_space
from versions import check_versions, list_voters, put_versions, wait_for_protection


def get_incarnations(cluster):
    return [node["incarnation"] for node in cluster.get_status()["nodes"]]


def terminate_nodes(cluster):
    """Signal every node at once, as a scheduler does at the end of a job."""
    for node in cluster.nodes:
        node.process.terminate()
    assert all(node.wait_for_exit() == 0 for node in cluster.nodes)


@pytest.mark.parametrize("disk", ["kept", "empty", "rolled back"])
def test_a_rolling_restart_loses_nothing(start_cluster, disk):
    cluster = start_cluster(3, failure_timeout="2s")
    cluster.connect().create_stream("data", durability="disk")
    versions = put_versions(cluster.connect())
    snapshots = [node.snapshot_disk() for node in cluster.nodes]
    for node, snapshot in zip(cluster.nodes, snapshots, strict=True):
        versions += put_versions(node.connect())
        node.restart(disk=snapshot if disk == "rolled back" else disk)
        client = node.connect()
        assert client.stat("data/0").version == len(versions) // 16
        check_versions(client, versions)
        cluster.wait_until_ready()
        wait_for_protection(cluster)


def test_a_paused_node_that_was_declared_dead_returns_with_its_replicas(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    holder, reader = cluster.nodes[0], cluster.connect("n1")
    reader.create_stream("data", tolerated_failures=0)
    versions = put_versions(holder.connect())
    holder.freeze()
    with pytest.raises(rostrum.LostError):
        reader.get("data/1")

    # The status names the node, the cause and the stream.
    status = cluster.wait_for_status(lambda status: status["versions"]["lost"] == len(versions))
    node_problem, stream_problem = status["problems"]
    assert node_problem.startswith('node "n0"')
    assert "sent no heartbeat" in node_problem
    assert stream_problem.startswith('stream "data"')

    holder.resume()
    wait_for_protection(cluster)
    check_versions(reader, versions)
    assert get_incarnations(cluster) == [2, 1, 1, 1, 1]


def test_the_status_names_a_restarted_node_that_lost_its_replicas(start_cluster):
    cluster = start_cluster(3, tolerated_failures=0, failure_timeout="2s")
    put_versions(cluster.connect("n1"))
    cluster.nodes[1].restart(disk="empty")

    status = cluster.wait_for_status(lambda status: status["versions"]["lost"] == 16)
    assert status["problems"][0] == 'stream "data" has 0 under-protected and 16 lost versions'
    assert status["problems"][1].startswith('latest restarts and rejoins: node "n1"')


def test_down_leaves_the_space_running_if_a_node_cannot_flush(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect("n0")
    payload = os.urandom(8_000_000)
    versions = [(client.put("data/large", payload), payload)]
    resource.prlimit(
        cluster.nodes[0].pid, resource.RLIMIT_FSIZE, (6_000_000, resource.RLIM_INFINITY)
    )
    assert 'node "n0" has not flushed' in cluster.run_cli("down", check=False).stderr

    resource.prlimit(cluster.nodes[0].pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    versions += put_versions(client)
    stop_space(cluster)
    resume_space(cluster)
    check_versions(client, versions)


@pytest.mark.parametrize("stop_nodes", [stop_space, terminate_nodes])
def test_a_clean_stop_keeps_every_put_that_was_acknowledged(start_cluster, stop_nodes):
    cluster = start_cluster(6, rack_count=3)
    versions = []

    def put_until_stopped(client, name):
        with contextlib.suppress(rostrum.UnavailableError, rostrum.OutcomeUnknownError):
            while True:
                payload = os.urandom(1000)
                versions.append((client.put(name, payload, timeout=2), payload))

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        producers = [executor.submit(put_until_stopped, n.connect(), n.name) for n in cluster.nodes]
        cluster.wait_until(lambda: len(versions) > 100)
        stop_nodes(cluster)
        for producer in producers:
            producer.result()

    resume_space(cluster)
    check_versions(cluster.connect(), versions)


def test_a_slow_start_after_down_causes_no_death_and_no_repair(start_cluster):
    cluster = start_cluster(6, rack_count=3, failure_timeout="2s")
    versions = put_versions(cluster.connect("n0"))
    voters = list_voters(cluster.get_status())
    stop_space(cluster)

    for node in cluster.nodes[1:]:
        node.start(wait=False)
    cluster.run_cli("init", "--expect-nodes=5")
    end_time = time.monotonic() + 5
    while time.monotonic() < end_time:
        assert cluster.nodes[0].get_status()["state"] != "dead"
    cluster.nodes[0].start()
    cluster.wait_until_ready()

    status = wait_for_protection(cluster)
    assert [node["received_bytes"] for node in status["nodes"]] == [0] * 6
    assert list_voters(status) == voters
    assert get_incarnations(cluster) == [2] * 6
    check_versions(cluster.connect(), versions)


def test_a_plain_majority_resumes_after_down(start_cluster):
    cluster = start_cluster(3)
    versions = put_versions(cluster.connect("n0"))
    stop_space(cluster)
    shutil.rmtree(cluster.nodes.pop(0).data_directory)

    resume_space(cluster)
    check_versions(cluster.connect(), versions + put_versions(cluster.connect()))


def test_down_does_not_wait_for_a_frozen_node_to_return(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    versions = put_versions(cluster.connect("n0"))
    cluster.nodes[0].freeze()
    cluster.run_cli("down")
    assert all(node.wait_for_exit() == 0 for node in cluster.nodes[1:])
    cluster.nodes[0].kill()

    resume_space(cluster)
    check_versions(cluster.connect(), versions)


def test_a_crash_of_every_node_keeps_disk_versions_and_reuses_no_version_number(start_cluster):
    cluster = start_cluster(6, rack_count=3, failure_timeout="2s")
    client = cluster.connect()
    client.create_stream("durable", durability="disk")
    durable_versions = put_versions(client, "durable")
    memory_versions = put_versions(client, "memory")
    for node in cluster.nodes:
        node.kill()

    resume_space(cluster)
    check_versions(client, durable_versions)
    for info, payload in memory_versions:
        with contextlib.suppress(rostrum.LostError):
            assert bytes(client.get(info.name, timeout=120).data) == payload
    assert {info.version for info, _ in put_versions(client, "memory")} == {2}


def test_two_racks_fail_at_once_with_two_tolerated_failures(start_cluster):
    cluster = start_cluster(10, rack_count=5, tolerated_failures=2, failure_timeout="2s")
    versions = put_versions(cluster.connect("n0"))
    failed_nodes = [node for node in cluster.nodes if node.rack in ("r0", "r1")]
    for node in failed_nodes:
        node.freeze()

    client = cluster.connect("n2")
    check_versions(client, versions + put_versions(client))
    cluster.wait_for_status(
        lambda status: (
            sum(node["state"] == "dead" for node in status["nodes"]) == 4
            and status["versions"]["live"] == 32
            and status["versions"]["under_protected"] == 0
        )
    )


def test_a_shard_without_a_majority_is_lost_until_its_voters_return(start_cluster):
    cluster = start_cluster(10, rack_count=5, shards=1, failure_timeout="2s")
    voters = [cluster.get_node(name) for name in cluster.get_status()["shards"][0]["voters"]]
    client = next(node for node in cluster.nodes if node not in voters).connect()
    client.create_stream("data", durability="disk")
    versions = put_versions(client)
    for node in voters[:3]:
        node.kill()

    with pytest.raises(rostrum.LostError, match="directory shard 0"):
        client.get("data/0")
    with pytest.raises(rostrum.UnavailableError):
        client.put("data/0", b"refused", timeout=2)
    assert "directory shard 0" in cluster.get_status()["problems"][0]

    for node in voters[:3]:
        node.start(wait=False)
    cluster.wait_until_ready()
    wait_for_protection(cluster)
    check_versions(client, versions)
    assert client.stat("data/0").version == 1


def test_a_node_that_reaches_no_other_reports_unavailable_and_not_lost(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    client = cluster.connect("n0")
    versions = put_versions(client)
    for node in cluster.nodes[1:]:
        node.freeze()
    with pytest.raises(rostrum.UnavailableError):
        client.get("data/0", timeout=5)

    for node in cluster.nodes[1:]:
        node.resume()
    check_versions(client, versions)
    wait_for_protection(cluster)
    assert get_incarnations(cluster) == [1] * 5


def test_the_complete_step_after_a_crash_of_every_node_is_readable(start_cluster):
    cluster = start_cluster(3, failure_timeout="2s")
    client = cluster.connect()
    client.create_stream("data", durability="disk")
    client.put("data/0", b"on disk", step=1)
    client.update_stream("data", durability="memory")
    client.put("data/0", b"in memory", step=2)
    for node in cluster.nodes:
        node.kill()
    resume_space(cluster)
    assert client.find_complete_step("data/*", 1) == 1
    assert client.get("data/0", step=1).data == b"on disk"


def test_a_holder_that_dies_after_a_resume_is_not_awaited_as_a_late_one(start_cluster):
    cluster = start_cluster(4, failure_timeout="2s")
    holder, reader = cluster.nodes[0], cluster.connect("n1")
    reader.create_stream("data", tolerated_failures=0)
    info = holder.connect().put("data/0", os.urandom(200_000))
    stop_space(cluster)
    resume_space(cluster)
    wait_for_protection(cluster)
    holder.kill()
    with pytest.raises(rostrum.LostError):
        reader.get(info.name, timeout=25)
