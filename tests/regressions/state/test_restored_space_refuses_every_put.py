"""A space with shards that are a third full is restored with all shards above their budget.

Trigger: no fault. Outputs that were put with `event.sequence` are in many undeclared streams, as
with names such as "result-17" or "task17/result".

Cause: in the source, only the shard of such a name has a `StreamRuns` entry of about 1.1 kB for its
stream, with `is_derived`. `StreamRestorer::RestoreRunHistory` (src/archive/stream_restore.cc)
sends that flag to every shard, and `RunTable::Apply(RestoreRunsRequest)` adds the entry without a
check of the budget. So this memory is multiplied by the number of shards.
"""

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


@pytest.mark.xfail(strict=False)
def test_restored_space_accepts_puts(start_cluster):
    cluster = start_cluster(3, **SETTINGS)
    check_put_after_restore(cluster, cluster.directory / "restored", result_prefix="result-")
