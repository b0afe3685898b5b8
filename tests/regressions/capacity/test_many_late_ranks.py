"""An early rank that fills the space leaves the others enough to complete the retained steps."""

import itertools

import pytest

import rostrum

SIZE = 140_000


def put_late_ranks(start_cluster, rank_count, fast_rank_count=1):
    client = start_cluster(3, ram="16MB", disk="16MB").connect()
    client.create_stream("field", keep_steps=3)
    run = client.begin_run("field", name_count=rank_count)
    for rank in range(fast_rank_count):
        with pytest.raises(rostrum.BackpressureError):
            for step in itertools.count():
                client.put(f"field/{rank}", bytes(SIZE), step=step, run=run.id, timeout=2)
    for step in range(10):
        for rank in range(fast_rank_count, rank_count):
            client.put(f"field/{rank}", bytes(SIZE), step=step, run=run.id, timeout=15)


def test_seven_late_ranks_progress(start_cluster):
    put_late_ranks(start_cluster, 8)


@pytest.mark.xfail(reason="a rank near the average version count is not ahead", strict=False)
def test_late_ranks_progress_beside_a_second_fast_rank(start_cluster):
    put_late_ranks(start_cluster, 8, fast_rank_count=2)
