"""Beside 40,000 streams that have had a run, calls continue through one node's failure."""

import time

import pytest

from large_spaces import call_concurrently, count_elections, measure_puts

STREAM_COUNT = 40_000

pytestmark = pytest.mark.tmpfs


def check_calls_continue_after_a_failure(start_cluster, start_task):
    cluster = start_cluster(5)
    call_concurrently(cluster, start_task, STREAM_COUNT, thread_count=64)
    time.sleep(2)
    status = cluster.wait_for_complete_status(lambda status: not status["problems"])
    leader = cluster.get_node(status["shards"][0]["leader"])
    client = cluster.connect(next(node.name for node in cluster.nodes if node is not leader))
    election_count = count_elections(cluster)

    leader.kill()
    first_time, first_errors = measure_puts(client, duration=20)
    later_time, later_errors = measure_puts(client, duration=20)

    election_count = count_elections(cluster) - election_count
    report = (
        f"the slowest put took {first_time:.1f} s, and {later_time:.1f} s from 20 s after the "
        f"failure; {election_count} elections; errors: {first_errors + later_errors}"
    )
    print(report)
    assert not first_errors + later_errors, report
    assert later_time < 3, report


@pytest.mark.large
@pytest.mark.timeout(300)
def test_calls_continue_after_a_failure_beside_many_runs(start_cluster):
    check_calls_continue_after_a_failure(
        start_cluster, lambda client, index: client.begin_run(f"task-{index}", name_count=1)
    )
