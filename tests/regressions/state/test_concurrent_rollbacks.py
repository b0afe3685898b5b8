"""The puts of ranks that have rolled back do not abort the other ranks' queued rollbacks."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

RANK_COUNT = 512


def test_ranks_roll_back_and_put_with_sequences(start_cluster):
    cluster = start_cluster(3, shards=4)
    clients = [cluster.connect(f"n{rank % 3}") for rank in range(RANK_COUNT)]
    barrier = threading.Barrier(RANK_COUNT, timeout=60)

    def restart_rank(rank):
        client, name = clients[rank], f"field/{rank}"
        client.put(name, b"state", step=1, sequence=1)
        barrier.wait()
        time.sleep(rank * 0.001)  # Calls with equal log times would share one rollback.
        client.retire_after_step("field/*", 1, timeout=60)
        for step in range(2, 12):
            client.put(name, b"state", step=step, sequence=step, timeout=60)
            time.sleep(0.02)

    with ThreadPoolExecutor(RANK_COUNT) as pool:
        list(pool.map(restart_rank, range(RANK_COUNT)))
