"""A recovery from logs that all lack a stream change retires nothing that the change retains."""

import threading

import pytest

import rostrum
from restarts import RECOVERY_OPTIONS, copy_space_directory, recover_from_survivor, stop_survivor
from versions import read_or_get_error


def add_group_without_survivor(cluster):
    cluster.connect("n0").create_stream("frame", until_consumed=["analysis"])
    stop_survivor(cluster).update_stream("frame", add_groups=["archive"])

    def is_change_saved():
        paths = cluster.space.glob("recoveries/streams-*")
        try:
            return any(not path.suffix and b"archive" in path.read_bytes() for path in paths)
        except FileNotFoundError:  # A newer table has replaced it.
            return False

    cluster.wait_until(is_change_saved)


def consume_version(client, group):
    with client.subscribe("frame", group=group) as subscription:
        while (event := subscription.poll(30)).kind != "data":
            event.ack()  # The numbers that the recovery has skipped.
        event.ack()


def check_added_group_retains_a_version(client):
    """Return the number of a version that only the group `analysis` has consumed."""
    version = client.put("frame", b"data").version
    consume_version(client, "analysis")
    assert read_or_get_error(client, "frame", version=version) == b"data"
    return version


def check_operator_releases_the_stream(cluster, client, version):
    assert "--remove-group recovery-hold" in str(cluster.get_status()["problems"])
    client.create_stream("frame", until_consumed=["analysis"])  # As a restarted stage does.
    client.update_stream("frame", add_groups=["archive"])
    cluster.run_cli("stream", "update", "frame", "--remove-group", "recovery-hold", "--force")
    client.create_stream("frame", until_consumed=["analysis"])
    assert "recovery-hold" not in str(cluster.get_status()["problems"])
    assert read_or_get_error(client, "frame", version=version) == b"data"
    consume_version(client, "archive")
    assert read_or_get_error(client, "frame", version=version) is rostrum.RetiredError


def start_with_fault_library(create_cluster, fault_library):
    cluster = create_cluster(3, **RECOVERY_OPTIONS | {"failure_timeout": "4s"})
    for node in cluster.nodes:
        node.preload_fault_library(fault_library, "/recoveries/streams-")
    cluster.start().connect("n0").create_stream("frame", until_consumed=["analysis"])
    return cluster


def test_recover_keeps_an_added_group(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    add_group_without_survivor(cluster)
    client = recover_from_survivor(cluster)
    assert list(client.get_stream("frame").until_consumed) == ["analysis", "archive"]


def test_recover_keeps_a_group_that_was_added_just_before(create_cluster, fault_library):
    cluster = start_with_fault_library(create_cluster, fault_library)
    client = stop_survivor(cluster)
    for node in cluster.nodes[1:]:
        node.fault_file.write_text("hang")
    timers = [threading.Timer(1, node.fault_file.unlink) for node in cluster.nodes[1:]]
    for timer in timers:
        timer.start()
    client.update_stream("frame", add_groups=["archive"])
    client = recover_from_survivor(cluster)
    assert list(client.get_stream("frame").until_consumed) == ["analysis", "archive"]


def test_recover_without_the_saved_streams_retires_nothing(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    add_group_without_survivor(cluster)
    for node in cluster.nodes:
        node.kill()
    for path in cluster.space.glob("recoveries/streams-*"):
        path.unlink()
    client = recover_from_survivor(cluster)
    check_operator_releases_the_stream(cluster, client, check_added_group_retains_a_version(client))


def recover_with_unshared_directories(cluster, initial_options, **changes):
    """Update `frame` with `changes` while n0 is stopped, and recover from n0. Return its client."""
    cluster.run_cli("create", "--shards=2", "--failure-timeout=2s", "--failure-domain=node")
    survivor, *others = cluster.nodes
    survivor.start(wait=False)
    for node in others:
        copy_space_directory(cluster, node)
        node.options["join"] = f"127.0.0.1:{survivor.wait_for_port()}"
        node.start(wait=False)
    cluster.wait_until_ready()
    survivor.connect().create_stream("frame", **initial_options)
    survivor.terminate()
    with rostrum.connect(others[0].options["space"]) as client:
        client.update_stream("frame", **changes)
    for node in others:
        node.kill()

    survivor.start(wait=False)
    port = survivor.wait_for_port()
    cluster.run_cli("recover", "--accept-loss", "--timeout=80s")
    for node in others:
        node.options["join"] = f"127.0.0.1:{port}"
        node.restart(disk="empty")
    return survivor.connect()


def test_recover_with_unshared_space_directories_retires_nothing(create_cluster):
    cluster = create_cluster(3, **RECOVERY_OPTIONS)
    client = recover_with_unshared_directories(
        cluster, {"until_consumed": ["analysis"]}, add_groups=["archive"]
    )
    check_operator_releases_the_stream(cluster, client, check_added_group_retains_a_version(client))


@pytest.mark.xfail(reason="no surviving file has the change", raises=AssertionError, strict=True)
def test_recover_with_unshared_space_directories_keeps_the_protection(create_cluster):
    cluster = create_cluster(3, **RECOVERY_OPTIONS)
    client = recover_with_unshared_directories(
        cluster, {"tolerated_failures": 0}, durability="disk", tolerated_failures=1
    )
    stream = client.get_stream("frame")
    assert (stream.durability, stream.tolerated_failures) == ("disk", 1)


def test_recover_after_a_change_that_the_space_directory_refused(create_cluster, fault_library):
    cluster = start_with_fault_library(create_cluster, fault_library)
    client = stop_survivor(cluster)
    for node in cluster.nodes[1:]:
        node.fault_file.write_text("full")
    client.update_stream("frame", add_groups=["archive"])
    check_added_group_retains_a_version(recover_from_survivor(cluster))


def test_refused_change_keeps_the_change_that_was_saved_before(create_cluster, fault_library):
    cluster = start_with_fault_library(create_cluster, fault_library)
    client = stop_survivor(cluster)
    client.update_stream("frame", durability="disk")
    for node in cluster.nodes[1:]:
        node.fault_file.write_text("full")
    client.update_stream("frame", add_groups=["archive"])
    stream = recover_from_survivor(cluster).get_stream("frame")
    assert (stream.durability, "recovery-hold" in stream.until_consumed) == ("disk", True)


@pytest.mark.xfail(reason="the saved streams look current", raises=AssertionError, strict=True)
def test_recover_after_a_change_while_the_space_directory_hung(create_cluster, fault_library):
    cluster = start_with_fault_library(create_cluster, fault_library)
    client = stop_survivor(cluster)
    for node in cluster.nodes[1:]:
        node.fault_file.write_text("hang")
    client.update_stream("frame", add_groups=["archive"])
    for node in cluster.nodes[1:]:
        node.kill()
        node.fault_file.unlink()
    check_added_group_retains_a_version(recover_from_survivor(cluster))
