"""Beside 4,000 declared streams, 1,200 ranks make one stream call together without a stall."""

import concurrent.futures
import multiprocessing
import os
import threading

import pytest

import rostrum
from harness import capture_error
from large_spaces import call_concurrently, count_elections, measure_puts

PROCESS_COUNT = 12
RANKS_PER_PROCESS = 100
CALLS = (
    lambda client: client.create_stream("field", keep_last=2, timeout=30),
    lambda client: client.close_stream("field", timeout=30),
    lambda client: client.delete_stream("field", timeout=30),
)


def run_ranks(cluster, process_barrier, results):
    """Run ranks as threads with their own clients. A barrier precedes each call, as in MPI."""
    os.nice(10)
    barrier = threading.Barrier(RANKS_PER_PROCESS, action=process_barrier.wait)

    def run_rank(rank):
        client = rostrum.connect(cluster.space, node=f"n{rank % len(cluster.nodes)}")
        errors = []
        for call in CALLS:
            barrier.wait()
            errors.append(capture_error(call, client))
        return [error for error in errors if error]

    with concurrent.futures.ThreadPoolExecutor(RANKS_PER_PROCESS) as executor:
        rank_errors = executor.map(run_rank, range(RANKS_PER_PROCESS))
        results.put([error for errors in rank_errors for error in errors])


def check_stream_calls_disturb_nothing(start_cluster, stream_count):
    cluster = start_cluster(5)
    call_concurrently(
        cluster,
        lambda client, index: client.create_stream(
            f"structure-{index}", until_consumed=["analysis", "training"]
        ),
        stream_count,
    )
    election_count = count_elections(cluster)
    context = multiprocessing.get_context("fork")
    arguments = (cluster, context.Barrier(PROCESS_COUNT), results := context.Queue())
    for _ in range(PROCESS_COUNT):
        context.Process(target=run_ranks, args=arguments, daemon=True).start()

    producer, worst_time = cluster.connect(), 0
    while results.qsize() < PROCESS_COUNT:
        worst_time = max(worst_time, measure_puts(producer, duration=0.5)[0])
    errors = [error for _ in range(PROCESS_COUNT) for error in results.get()]
    election_count = count_elections(cluster) - election_count
    report = (
        f"{election_count} elections without a fault; the slowest put to another stream took "
        f"{worst_time:.1f} s; {len(errors)} stream calls failed: {errors[:1]}"
    )
    print(report)
    assert len(errors) == 0, report
    assert election_count < 5, report


@pytest.mark.large
def test_ranks_call_together_beside_many_streams(start_cluster):
    check_stream_calls_disturb_nothing(start_cluster, stream_count=4000)
