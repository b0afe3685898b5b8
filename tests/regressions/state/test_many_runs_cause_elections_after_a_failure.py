"""Beside 30,000 streams that have had a run, `begin_run` continues through one node's failure."""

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


@pytest.mark.large
@pytest.mark.tmpfs
def test_calls_continue_after_a_failure(start_cluster):
    check_calls_continue(start_cluster, has_runs=True)
