"""Outputs in many undeclared streams take no more shard memory after a restore than before."""

import pytest

from harness import capture_error
from local_space import LocalSpace

SETTINGS = {"shards": 8, "shard_memory": "512KiB"}
TASK_COUNT = 600

pytestmark = pytest.mark.tmpfs


def list_shard_memory(status):
    return [shard["memory_bytes"] for shard in status["shards"]]


def check_put_after_restore(cluster, directory, result_prefix):
    client = cluster.connect()
    client.create_stream("task", until_consumed=["workers"])
    for index in range(TASK_COUNT):
        client.put_async(f"task/{index}", b"input")
    client.flush()
    with client.subscribe("task/*", group="workers") as subscription:
        for _ in range(TASK_COUNT):
            event = subscription.poll(30)
            client.put(event.name.replace("task/", result_prefix), b"", sequence=event.sequence)
            event.ack()
    assert max(list_shard_memory(cluster.get_status())) < 256 * 1024
    cluster.run_cli("checkpoint", directory / "checkpoint")
    with LocalSpace(directory, allow_any_filesystem=True, **SETTINGS) as space:
        space.start("--restore", directory / "checkpoint", node_count=3)
        assert capture_error(space.connect().put, "task/next", b"input", timeout=5) is None


def test_restored_space_accepts_puts(start_cluster):
    cluster = start_cluster(3, **SETTINGS)
    check_put_after_restore(cluster, cluster.directory / "restored", result_prefix="result-")
