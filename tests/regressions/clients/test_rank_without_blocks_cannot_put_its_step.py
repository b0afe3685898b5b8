"""A rank that has no block in a step cannot put its empty list of blocks, so the step stays open.

Trigger: a mesh with refinement, in which one rank has no box of a level. Its list comprehension
gives `[]`. The error speaks of a memoryview, and does not say that the key must be omitted.

Cause: `list_blocks` (python/rostrum/blocks.py) returns None for an empty list, which is then
converted as an array.
"""

import numpy as np
import pytest

import rostrum
from harness import capture_error


def check_step_is_complete(client, stream, starts_by_rank):
    for rank, starts in enumerate(starts_by_rank):
        blocks = [rostrum.Block(np.full(2, start), start, global_shape=4) for start in starts]
        assert capture_error(client.put, f"{stream}/{rank}", {"level1": blocks}, step=1) is None
    assert client.get_step(stream, name_count=2).read("level1").tolist() == [0, 0, 2, 2]


@pytest.mark.xfail(strict=False)
def test_rank_without_blocks_completes_the_step(shared_cluster, stream):
    check_step_is_complete(shared_cluster.connect(), stream, starts_by_rank=[[0, 2], []])
