"""The first `create_stream` declares the settings, and retires no earlier version."""

import contextlib
import time

import pytest

import rostrum
from harness import wait_until
from versions import list_voters


def test_first_creation_retires_nothing(start_cluster):
    client = start_cluster(3).connect()
    for step in range(10):
        client.put("model/weights", b"data", step=step)
    for settings in ({"keep_last": 1}, {"keep_steps": 1}, {"min_age": 3600}):
        with pytest.raises(rostrum.InvalidArgumentError, match="would retire"):
            client.create_stream("model", **settings)
    client.create_stream("model", until_consumed=["analysis"], keep_last=1)
    assert bytes(client.get("model/weights", version=1).data) == b"data"


def test_closure_does_not_declare_settings(start_cluster):
    client = start_cluster(3).connect()
    client.put("frame/0", b"data")
    client.close_stream("frame")
    client.reopen_stream("frame")
    client.create_stream("frame", until_consumed=["analysis"])
    assert list(client.get_stream("frame").until_consumed) == ["analysis"]
    with pytest.raises(rostrum.AlreadyExistsError):
        client.create_stream("frame")


def test_keep_steps_counts_the_steps_of_all_names(start_cluster):
    client = start_cluster(3).connect()
    for step in range(5):
        client.put(f"field/{step}", b"data", step=step)
    with pytest.raises(rostrum.InvalidArgumentError, match="would retire"):
        client.create_stream("field", keep_steps=4)
    client.create_stream("field", keep_steps=5)


def test_creation_beside_a_silent_shard_retires_nothing(start_cluster):
    cluster = start_cluster(10, shards=1, ram="16MB", failure_timeout="2s")
    controller_voters, shard_voters = list_voters(cluster.get_status())
    names = sorted(shard_voters, key=lambda name: name in controller_voters)[:3]
    client = next(node for node in cluster.nodes if node.name not in names).connect()
    for _ in range(5):
        client.put("data/0", b"state")
    for name in names:
        cluster.get_node(name).freeze()
    with contextlib.suppress(rostrum.Error):
        client.create_stream("data", keep_last=1, timeout=10)
    for name in names:
        cluster.get_node(name).resume()
    time.sleep(5)
    client.get("data/0", version=1)


def create_stream_with_exempt_versions(start_cluster):
    """Return a cluster with keep_last=1 and three exempt versions of data/0, and a client."""
    cluster = start_cluster(10, shards=1, ram="16MB", failure_timeout="2s")
    controller_voters, shard_voters = list_voters(cluster.get_status())
    names = sorted(shard_voters, key=lambda name: name in controller_voters)[:3]
    client = next(node for node in cluster.nodes if node.name not in names).connect()
    for _ in range(3):
        client.put("data/0", b"state")

    def try_call(function, **options):
        with contextlib.suppress(rostrum.UnavailableError):
            function("data", timeout=10, **options)
            return True

    for name in names:
        cluster.get_node(name).freeze()
    wait_until(lambda: try_call(client.create_stream, keep_last=1))
    for name in names:
        cluster.get_node(name).resume()
    # An update returns once every shard has applied the creation.
    wait_until(lambda: try_call(client.update_stream, max_bytes=1_000_000))
    return cluster, client


def list_live_versions(client):
    ranges = client.list_unacknowledged("data/*", "reader").ranges
    return [version for _, versions in ranges for version in versions]


def test_spared_versions_retire_by_a_put_or_a_forced_update(start_cluster):
    _, client = create_stream_with_exempt_versions(start_cluster)
    client.ack("data/0", 1, "undeclared")
    for _ in range(2):
        client.put("data/0", b"state")
    assert list_live_versions(client) == [1, 2, 5]
    client.update_stream("data", keep_last=1, force=True)
    assert list_live_versions(client) == [5]


def test_import_keeps_spared_versions(start_cluster, tmp_path):
    cluster, client = create_stream_with_exempt_versions(start_cluster)
    cluster.run_cli("export", "data", tmp_path / "archive")
    client.delete_stream("data")
    cluster.run_cli("import", tmp_path / "archive")
    assert list_live_versions(client) == [1, 2, 3]

    cluster.run_cli("export", "data", tmp_path / "archive")
    client.delete_stream("data")
    cluster.run_cli("import", tmp_path / "archive")
    assert list_live_versions(client) == [1, 2, 3]
    client.update_stream("data", keep_last=1, force=True)
    assert list_live_versions(client) == [3]
