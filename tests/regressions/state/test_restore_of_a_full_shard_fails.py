"""The checkpoint of a space whose directory shard is full fits in an equal space."""

import itertools

import pytest

from harness import capture_error
from local_space import LocalSpace

SETTINGS = {"shards": 1, "shard_memory": "1MiB"}
TASK_BATCH_SIZE = 200

pytestmark = pytest.mark.tmpfs


def consume_tasks(client, batch_indexes):
    """Put and acknowledge batches of tasks, until a put is refused."""
    client.create_stream("task", until_consumed=["workers"])
    epoch = client.list_unacknowledged("task/*", "workers").epoch
    for batch_index in batch_indexes:
        names = [f"task/{batch_index * TASK_BATCH_SIZE + i}" for i in range(TASK_BATCH_SIZE)]
        puts = [client.put_async(name, b"input", timeout=3) for name in names]
        errors = [capture_error(put.result) for put in puts]
        if any(errors):
            assert all("memory budget" in error for error in filter(None, errors)), errors
            return
        client.ack_ranges([(name, 1) for name in names], "workers", epoch)


def put_until_refused(client, stream, name_count):
    """Return at the first put that the shard refuses."""
    client.create_stream(stream, until_consumed=["analysis"])
    for index in itertools.count():
        if error := capture_error(client.put, f"{stream}/{index % name_count}", b"x", timeout=2):
            assert "memory budget" in error
            return


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3, **SETTINGS)
    cluster.connect().put("model/0", b"weights")
    return cluster


def check_restore_in_equal_space(cluster):
    cluster.run_cli("checkpoint", path := cluster.directory / "checkpoint")
    options = {"ram": "64MB", "disk": "256MB", "allow_any_filesystem": True} | SETTINGS
    with LocalSpace(cluster.directory / "restored", **options) as space:
        result = space.start("--restore", path, "--timeout=15", node_count=3, check=False)
        assert result.returncode == 0, result.stderr
        assert space.connect().get("model/0").data == b"weights"


def test_shard_that_two_streams_fill_fits_in_an_equal_one(cluster):
    put_until_refused(cluster.connect(), "snapshot", name_count=4)
    put_until_refused(cluster.connect(), "reduced", name_count=4)
    check_restore_in_equal_space(cluster)


def test_shard_that_consumed_tasks_fill_fits_in_an_equal_one(cluster):
    consume_tasks(cluster.connect(), itertools.count())
    check_restore_in_equal_space(cluster)


def test_refusal_of_a_smaller_shard_names_the_option(cluster):
    put_until_refused(cluster.connect(), "snapshot", name_count=4)
    cluster.run_cli("checkpoint", path := cluster.directory / "checkpoint")
    options = {"ram": "64MB", "disk": "256MB", "shards": 1, "shard_memory": "768KiB"}
    with LocalSpace(cluster.directory / "restored", allow_any_filesystem=True, **options) as space:
        result = space.start("--restore", path, "--timeout=8", node_count=3, check=False)
    assert result.returncode != 0
    assert "--shard-memory" in result.stderr
