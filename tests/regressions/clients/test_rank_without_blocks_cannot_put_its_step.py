"""A rank that has no block in a step can put its empty list of blocks."""

import numpy as np

import rostrum
from harness import capture_error


def check_step_is_complete(client, stream, starts_by_rank):
    for rank, starts in enumerate(starts_by_rank):
        blocks = [rostrum.Block(np.full(2, start), start, global_shape=4) for start in starts]
        assert capture_error(client.put, f"{stream}/{rank}", {"level1": blocks}, step=1) is None
    assert client.get_step(stream, name_count=2).read("level1").tolist() == [0, 0, 2, 2]


def test_rank_without_blocks_completes_the_step(shared_cluster, stream):
    check_step_is_complete(shared_cluster.connect(), stream, starts_by_rank=[[0, 2], []])
