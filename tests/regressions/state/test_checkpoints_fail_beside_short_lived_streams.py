"""While tasks create and delete their own streams, `checkpoint` finds no consistent cut.

Trigger: no fault. 64 tasks each create a stream, put to it and delete it, in a space with the 16
shards that are the default for 2,000 nodes. With the default `--timeout`, checkpoints of one
object succeeded, but took 76 s for at most ten. Each attempt holds all commits for up to 1 s.

Cause: a cut holds the clients' commits, but neither the controller's stream changes nor
ShardLeader::ProposeMapUpdates. MayChangeContents (src/directory/cut/cut_table.cc) counts each map
update with a stream as a change, even of a stream that `--stream` omits, so ConfirmCut fails. The
longer hold of ArchiveHandlers::TakeCut cannot help.
"""

import concurrent.futures
import itertools
import threading
import time

import pytest

TASK_COUNT = 64


def check_checkpoint_succeeds(start_cluster, output_directory, run_task):
    cluster = start_cluster(5, shards=16)
    cluster.connect().put("model/weights", b"weights")
    is_stopped, task_numbers = threading.Event(), itertools.count()

    def run_tasks(client):
        while not is_stopped.is_set():
            run_task(client, f"task-{next(task_numbers)}")

    with concurrent.futures.ThreadPoolExecutor(TASK_COUNT) as executor:
        workers = [executor.submit(run_tasks, cluster.connect()) for _ in range(TASK_COUNT)]
        time.sleep(1)
        start_time = time.monotonic()
        try:
            for _ in range(10):
                result = cluster.run_cli(
                    "checkpoint", output_directory, "--timeout=10s", check=False
                )
                if result.returncode != 0:
                    break
        finally:
            is_stopped.set()
    for worker in workers:
        worker.result()
    duration = time.monotonic() - start_time
    report = f"{next(task_numbers) / duration:.0f} tasks per second for {duration:.0f} s"
    print(report)
    assert result.returncode == 0, f"{result.stderr} ({report})"


def run_task_with_own_stream(client, task):
    client.create_stream(task, keep_last=1)
    client.put(f"{task}/state", b"x")
    time.sleep(0.1)
    client.delete_stream(task)


def run_task_in_shared_stream(client, task):
    client.put(f"tasks/{task}", b"x")
    time.sleep(0.1)
    client.retire(f"tasks/{task}", 1)


@pytest.mark.xfail(strict=False)
def test_checkpoint_beside_short_lived_streams(start_cluster, tmp_path):
    check_checkpoint_succeeds(start_cluster, tmp_path / "checkpoint", run_task_with_own_stream)
