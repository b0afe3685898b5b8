"""An early rank that fills the space leaves the others enough to complete the retained steps."""

import functools
import itertools

import pytest

import rostrum
from backpressure import put_unless_full

SIZE = 140_000


def put_late_ranks(start_cluster, rank_count, fast_rank_groups=([0],), keep_steps=3):
    """Each group of fast ranks in turn fills the space in lockstep."""
    client = start_cluster(3, ram="16MB", disk="16MB").connect()
    client.create_stream("field", keep_steps=keep_steps)
    run = client.begin_run("field", name_count=rank_count)
    next_steps = [0] * rank_count

    def put_next_step(rank, put, timeout):
        put(f"field/{rank}", bytes(SIZE), step=next_steps[rank], run=run.id, timeout=timeout)
        next_steps[rank] += 1

    for ranks in fast_rank_groups:
        with pytest.raises(rostrum.BackpressureError):
            for rank in itertools.cycle(ranks):
                put_next_step(rank, functools.partial(put_unless_full, client), timeout=2)
    for step, rank in itertools.product(range(10), range(rank_count)):
        if next_steps[rank] == step:  # A fast rank repeats its refused put once that is due.
            put_next_step(rank, client.put, timeout=15)


def test_seven_late_ranks_progress(start_cluster):
    put_late_ranks(start_cluster, 8)


def test_late_ranks_progress_beside_a_second_fast_rank(start_cluster):
    put_late_ranks(start_cluster, 8, fast_rank_groups=([0], [1]))


# These two are not strict, because the placement of the replicas decides.
@pytest.mark.xfail(reason="a rank near the average version count is not ahead", strict=False)
def test_late_ranks_progress_beside_a_majority_of_fast_ranks(start_cluster):
    put_late_ranks(start_cluster, 18, fast_rank_groups=(range(12),), keep_steps=8)


@pytest.mark.xfail(reason="the rest of the reserve can be on a single node", strict=False)
def test_dozens_of_late_ranks_progress(start_cluster):
    put_late_ranks(start_cluster, 24)
