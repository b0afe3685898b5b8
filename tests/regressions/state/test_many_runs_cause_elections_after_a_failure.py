"""After one node fails, a space with many streams that have had a run elects leaders for minutes.

Trigger: an ensemble gives each member a stream and calls `begin_run` on it. All members have ended,
and the space is idle. Then a node that leads a shard is killed.

Cause: the constructors of RunCoordinator and RunParticipant (src/directory/runs/leader) start a
task for every stream that has ever had a run, all at once. Each report makes the home shard call
every shard. The loops then miss their heartbeats, and each new leader starts all tasks again.
"""

import concurrent.futures
import time

import pytest

from harness import capture_error

STREAM_COUNT = 30_000


def check_calls_continue(start_cluster, has_runs):
    cluster = start_cluster(5)
    client = cluster.connect("n0")

    def run_member(index):
        run = client.begin_run(f"member{index}", name_count=1).id if has_runs else None
        client.put(f"member{index}/0", b"state", step=1, run=run)

    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(run_member, range(STREAM_COUNT)))
    status = cluster.wait_for_complete_status(lambda status: not status["problems"])
    cluster.get_node(max(shard["leader"] for shard in status["shards"])).kill()

    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        error = capture_error(client.begin_run, "other", name_count=1, timeout=30)
        assert error is None, f"a call on another stream fails after one failure: {error}"
        time.sleep(0.5)


@pytest.mark.xfail(strict=False)
@pytest.mark.tmpfs
def test_calls_continue_after_a_failure(start_cluster):
    check_calls_continue(start_cluster, has_runs=True)
