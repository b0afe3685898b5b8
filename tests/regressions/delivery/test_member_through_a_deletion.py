"""Deleting one of a member's streams moves none of its other names."""

import pytest

pytestmark = pytest.mark.tmpfs


def test_member_keeps_its_other_names(start_cluster):
    client = start_cluster(3, failure_timeout="40s").connect()
    client.create_stream("task", until_consumed=["worker"])
    client.create_stream("warmup")
    first = client.subscribe(["task/*", "warmup/*"], group="worker")
    for index in range(8):
        client.put(f"task/{index}", b"data")
    assert all(first.poll(30) for _ in range(8))
    second = client.subscribe("task/*", group="worker")
    assert second.poll(1) is None
    client.delete_stream("warmup")
    assert second.poll(3) is None
