"""A put that has already committed is answered although its stream has no quota left."""

import pytest

import rostrum

DATA = bytes(100_000)


def test_repeated_sequence_already_exists(start_cluster):
    max_bytes = len(DATA)
    client = start_cluster(3).connect()
    client.create_stream("model", max_bytes=max_bytes)
    client.put("model/weights", DATA, sequence=1)
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put("model/weights", DATA, sequence=1, timeout=10)
