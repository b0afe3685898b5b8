"""The puts of ranks that have rolled back do not abort the other ranks' queued rollbacks."""

import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import rostrum


def restart_ranks(cluster, rank_count, rollback_timeout):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    clients = [cluster.connect(f"n{rank % 3}") for rank in range(rank_count)]
    barrier = threading.Barrier(rank_count, timeout=60)

    def restart_rank(rank):
        client, name = clients[rank], f"field/{rank}"
        client.put(name, b"state", step=1, sequence=1)
        barrier.wait()
        time.sleep(rank * 0.001)  # Calls with equal log times would share one rollback.
        client.retire_after_step("field/*", 1, timeout=rollback_timeout)
        for step in range(2, 12):
            client.put(name, b"state", step=step, sequence=step, timeout=60)
            time.sleep(0.02)

    with ThreadPoolExecutor(rank_count) as pool:
        list(pool.map(restart_rank, range(rank_count)))


def test_ranks_roll_back_and_put_with_sequences(start_cluster):
    restart_ranks(start_cluster(3, shards=4), rank_count=512, rollback_timeout=60)


@pytest.mark.xfail(reason="each delivery aborts the queued rollbacks", raises=rostrum.Error)
def test_ranks_roll_back_beside_a_subscriber(start_cluster):
    cluster = start_cluster(3, shards=4)
    is_done = threading.Event()

    def consume(subscription):
        while not is_done.is_set():
            subscription.poll(0.1)

    with cluster.connect().subscribe("field/*") as subscription, ThreadPoolExecutor(1) as pool:
        pool.submit(consume, subscription)
        try:
            restart_ranks(cluster, rank_count=128, rollback_timeout=10)
        finally:
            is_done.set()
