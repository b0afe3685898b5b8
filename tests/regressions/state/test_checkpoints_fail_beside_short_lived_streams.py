"""`checkpoint` finds a consistent cut while tasks create and delete their own streams."""

import concurrent.futures
import itertools
import threading
import time

import pytest

from harness import wait_until
from local_space import LocalSpace

TASK_COUNT = 64


@pytest.mark.tmpfs
def test_checkpoint_beside_short_lived_streams(start_cluster):
    cluster = start_cluster(5, shards=16)
    cluster.connect().put("model/weights", b"weights")
    path = cluster.directory / "checkpoint"
    is_stopped, task_numbers, deleted_streams = threading.Event(), itertools.count(), []

    def run_tasks(client):
        while not is_stopped.is_set():
            stream = f"task-{next(task_numbers)}"
            client.create_stream(stream, keep_last=1)
            client.put(f"{stream}/state", b"x")
            time.sleep(0.1)
            client.delete_stream(stream)
            deleted_streams.append(stream)

    with concurrent.futures.ThreadPoolExecutor(TASK_COUNT) as executor:
        workers = [executor.submit(run_tasks, cluster.connect()) for _ in range(TASK_COUNT)]
        try:
            wait_until(lambda: len(deleted_streams) > TASK_COUNT)
            for _ in range(10):
                earlier_deletions = set(deleted_streams)
                cluster.run_cli("checkpoint", path, "--timeout=10s")
        finally:
            is_stopped.set()
    for worker in workers:
        worker.result()

    with LocalSpace(cluster.directory / "restored", allow_any_filesystem=True) as space:
        space.start("--restore", path, node_count=3)
        client = space.connect()
        streams = {info.name.split("/")[0] for info in client.list("*")}
        assert "model" in streams and not streams & earlier_deletions
        assert all(client.get_stream(stream).keep_last == 1 for stream in streams - {"model"})
