"""Simultaneous puts in a full space all commit if each of them fits."""

import multiprocessing
import time

import rostrum
from payloads import MIB, put_until_backpressure

NODE_COUNT = 3
RANK_COUNT = 12
OUTPUT_SIZE = 4 * MIB
ROUND_COUNT = 3
IDLE_TIME = 4.5  # Longer than failure_timeout, for which a node remembers a refusal.


def run_rank(space, rank, barrier, errors):
    client = rostrum.connect(space, node=f"n{rank % NODE_COUNT}")
    output = bytes(OUTPUT_SIZE)
    for _ in range(ROUND_COUNT):
        barrier.wait()
        try:
            info = client.put(f"output/{rank}", output, timeout=90)
            client.retire(info.name, info.version)
            errors.put(None)
        except rostrum.Error as error:
            errors.put(repr(error))


def release_ranks(cluster, barrier):
    """A pause of 30 ms aligns the requests. Without it, about one round in five deadlocks."""
    for node in cluster.nodes:
        node.freeze()
    barrier.wait()
    time.sleep(0.03)
    for node in cluster.nodes:
        node.resume()


def test_simultaneous_outputs_commit_in_a_full_space(start_cluster):
    cluster = start_cluster(NODE_COUNT, ram="32MiB", disk="96MiB")
    with rostrum.connect(cluster.space, node="n0") as producer:
        producer.create_stream("input", until_consumed=["analysis"])
        put_until_backpressure(producer, "input/0", MIB)

    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(RANK_COUNT + 1)
    errors = context.Queue()
    ranks = [
        context.Process(target=run_rank, args=(cluster.space, rank, barrier, errors))
        for rank in range(RANK_COUNT)
    ]
    for process in ranks:
        process.start()
    try:
        for index in range(ROUND_COUNT):
            time.sleep(IDLE_TIME)
            release_ranks(cluster, barrier)
            failures = [error for _ in ranks if (error := errors.get(timeout=120))]
            assert not failures, f"round {index}: {len(failures)} puts failed: {failures[0]}"
    finally:
        for process in ranks:
            process.kill()
            process.join()
