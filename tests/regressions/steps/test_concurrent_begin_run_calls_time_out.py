"""If several hundred ranks call `begin_run` of one stream together, nearly all calls time out.

Trigger: no fault. 600 concurrent calls. One after another, they take a few seconds in all.

Cause: ReplaceRun (src/client/runs.cc) repeats a compare-and-swap without a backoff. Each request
that will lose still takes the stream's lock in RunCoordinator::RunTransaction and calls every
shard before it compares. LeaderCall resends the queued requests, so the queue grows further.
"""

import concurrent.futures

import pytest

from harness import capture_error

CALL_COUNT = 600


def check_every_call_succeeds(start_cluster, thread_count):
    cluster = start_cluster(5)
    clients = [cluster.connect(node.name) for node in cluster.nodes for _ in range(6)]

    def begin_run(rank):
        client = clients[rank % len(clients)]
        return capture_error(client.begin_run, "field", name_count=CALL_COUNT, timeout=30)

    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        errors = [error for error in executor.map(begin_run, range(CALL_COUNT)) if error]
    assert len(errors) == 0, f"{len(errors)} of {CALL_COUNT} calls failed, such as {errors[:1]}"


@pytest.mark.xfail(strict=False)
def test_concurrent_calls_succeed(start_cluster):
    check_every_call_succeeds(start_cluster, thread_count=CALL_COUNT)
