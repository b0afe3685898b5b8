"""The first `create_stream` declares the settings, and retires no earlier version."""

import contextlib
import time

import pytest

import rostrum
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


@pytest.mark.xfail(reason="a creation skips a shard that seems lost", strict=False)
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
