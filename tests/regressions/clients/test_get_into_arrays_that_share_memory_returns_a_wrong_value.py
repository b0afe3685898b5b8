"""Arrays of `out` may share memory only if the version has the same values for them."""

import numpy as np
import pytest

import rostrum


@pytest.mark.parametrize("second", [np.s_[:2], np.s_[1:3], np.s_[2:0:-1]])
def test_shared_out_is_refused_for_different_values(shared_cluster, stream, second):
    client, memory = shared_cluster.connect(), np.zeros(3)
    client.put(stream, {"encoder": np.full(2, 1.0), "decoder": np.full(2, 2.0)})
    with pytest.raises(rostrum.InvalidArgumentError, match="shares its memory"):
        client.get(stream, out={"encoder": memory[:2], "decoder": memory[second]})


def test_tied_and_interleaved_arrays_are_filled(shared_cluster, stream):
    client, memory = shared_cluster.connect(), np.zeros((2, 2))
    client.put(stream, {"a": np.array([1, np.nan]), "b": np.array([1, np.nan]), "c": np.ones(2)})
    client.get(stream, out={"a": memory[:, 0], "b": memory[:, 0], "c": memory[:, 1]})
    np.testing.assert_array_equal(memory, [[1, 1], [np.nan, 1]])
