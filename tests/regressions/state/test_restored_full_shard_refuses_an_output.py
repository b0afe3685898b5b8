"""After the restore of a full shard, a consumer's output is refused, although the source took it.

Reclaimed names take more memory in the restored shard than they did in the saved one. If they fill
most of it, the restore exceeds `shard_memory`, so no reserve remains for the next stage's output.
"""

import itertools

import pytest

import rostrum
from harness import capture_error
from local_space import LocalSpace
from storage_loads import fill_space, put_batch

SETTINGS = {"shards": 1, "shard_memory": "1MiB"}
TASK_BATCH_SIZE = 200

pytestmark = pytest.mark.tmpfs


def fill_shard_with_reclaimed_names(client):
    client.create_stream("task", until_consumed=["workers"])
    epoch = client.list_unacknowledged("task/*", "workers").epoch
    for first_index in itertools.count(step=TASK_BATCH_SIZE):
        names = [f"task/{first_index + index}" for index in range(TASK_BATCH_SIZE)]
        _, errors = put_batch(client, names, b"input", timeout=3)
        if any("memory budget" in str(error) for error in errors):
            return
        client.ack_ranges([(name, 1) for name in names], "workers", epoch)


@pytest.mark.xfail(reason="restored names take more memory", raises=rostrum.BackpressureError)
def test_consumer_puts_its_output_after_the_restore_of_a_full_shard(start_cluster):
    cluster = start_cluster(3, **SETTINGS)
    client = cluster.connect()
    client.create_stream("snapshot", until_consumed=["analysis"])
    client.put("snapshot/0", b"input")
    fill_shard_with_reclaimed_names(client)
    fill_space(client, [f"snapshot/{rank}" for rank in range(4)], 1, refusal_seconds=1)
    cluster.run_cli("checkpoint", checkpoint := cluster.directory / "checkpoint")
    if error := capture_error(client.put, "reduced/0", b"output"):
        pytest.fail(f"the source refuses the output too: {error}")

    options = {"ram": "64MB", "disk": "256MB", "allow_any_filesystem": True} | SETTINGS
    with LocalSpace(cluster.directory / "restored", **options) as space:
        space.start("--restore", checkpoint, node_count=3)
        space.connect().put("reduced/0", b"output", timeout=3)
