"""A put of an object that no node can ever hold is refused without waiting for its timeout."""

import pytest

import rostrum

MB = 10**6


def test_put_above_every_limit_is_an_invalid_argument(start_cluster):
    client = start_cluster(3, ram="100MB", disk="100MB").connect("n0")
    with pytest.raises(rostrum.InvalidArgumentError, match="even if it were empty"):
        client.put("mesh/0", bytes(75 * MB), timeout=3600)
    assert client.put("mesh/0", bytes(40 * MB)).version == 1
