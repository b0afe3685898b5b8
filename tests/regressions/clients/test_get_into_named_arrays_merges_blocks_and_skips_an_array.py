"""A get refuses an `out` with an array that the version lacks, whatever its number of blocks."""

import numpy as np
import pytest

import rostrum


@pytest.mark.parametrize("block_count", [1, 2, 3])
def test_out_with_an_absent_array_is_refused(shared_cluster, stream, block_count):
    client = shared_cluster.connect()
    blocks = [
        rostrum.Block(np.full(4, index + 1.0), 4 * index, 4 * block_count)
        for index in range(block_count)
    ]
    client.put(f"{stream}/0", {"mass": blocks})
    out = {"mass": np.zeros(4), "charge": np.zeros(4)}
    with pytest.raises(rostrum.InvalidArgumentError):
        client.get(f"{stream}/0", out=out)
