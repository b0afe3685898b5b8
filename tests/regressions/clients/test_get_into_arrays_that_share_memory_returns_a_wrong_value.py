"""`get(out=)` into two arrays that share memory silently returns one array's values for both."""

import contextlib

import numpy as np
import pytest

import rostrum


def get_model(cluster, encoder, decoder):
    client = cluster.nodes[0].connect()
    client.put("model", {"encoder": np.full(2, 1.0), "decoder": np.full(2, 2.0)})
    data = client.get("model", out={"encoder": encoder, "decoder": decoder}).data
    return data["encoder"][0], data["decoder"][0]


@pytest.mark.xfail(strict=False)
def test_shared_out_is_refused_or_right(start_cluster):
    cluster, weight = start_cluster(3), np.zeros(2)
    with contextlib.suppress(rostrum.InvalidArgumentError):
        assert get_model(cluster, weight, weight) == (1.0, 2.0)
