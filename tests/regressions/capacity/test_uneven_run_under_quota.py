"""A run whose names differ in period or size progresses within a sufficient quota."""

import contextlib
import itertools

import rostrum
from backpressure import put_unless_full

MB = 10**6


def begin_run(start_cluster, name_count, **options):
    client = start_cluster(3).connect()
    client.create_stream("state", **options)
    return client, client.begin_run("state", name_count).id


def test_names_with_different_periods(start_cluster):
    client, run = begin_run(start_cluster, 17, keep_steps=2, max_bytes=200 * MB)
    for step in range(21):
        for rank in range(16):
            client.put(f"state/{rank}", bytes(1000), step=step, run=run)
        if step % 5 == 0:
            client.put("state/model", bytes(5 * MB), step=step, run=run)


def test_one_rank_omits_one_step(start_cluster):
    client, run = begin_run(start_cluster, 4, keep_last=3, max_bytes=20 * MB)
    for step, rank in itertools.product(range(1, 12), range(4)):
        if (rank, step) != (3, 6):
            client.put(f"state/{rank}", bytes(MB), step=step, run=run)


def test_slow_ranks_with_larger_objects_catch_up_after_a_restart(start_cluster):
    client, run = begin_run(start_cluster, 4, keep_steps=1, max_bytes=20 * MB)

    def put_step(rank, step):
        data = bytes(MB if rank else 300_000)
        client.put(f"state/{rank}", data, step=step, run=run, timeout=60)

    for rank in range(4):
        put_step(rank, 1)
    run = client.begin_run("state", name_count=4).id
    with contextlib.suppress(rostrum.BackpressureError):
        for step in itertools.count(2):
            put_unless_full(client, "state/0", bytes(300_000), step=step, run=run, timeout=5)
    for step, rank in itertools.product([2, 3, 4], [1, 2, 3]):
        put_step(rank, step)


def test_second_fastest_rank_leaves_the_slowest_its_share(start_cluster):
    client, run = begin_run(start_cluster, 3, keep_steps=2, max_bytes=10 * MB)
    for rank in range(2):
        with contextlib.suppress(rostrum.BackpressureError):
            for step in itertools.count():
                put_unless_full(
                    client, f"state/{rank}", bytes(MB // 10), step=step, run=run, timeout=3
                )
    for step in range(4):
        client.put("state/2", bytes(MB // 10), step=step, run=run, timeout=30)
