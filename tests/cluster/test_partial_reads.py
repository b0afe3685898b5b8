"""Reads of one array or one byte range."""

import os

import numpy as np
import pytest

import rostrum


def count_sent_bytes(cluster):
    return sum(node["sent_bytes"] for node in cluster.get_status()["nodes"])


@pytest.mark.parametrize("size", [1000, 20_000_001])
def test_byte_ranges(shared_cluster, stream, size):
    data = os.urandom(size)
    client = shared_cluster.connect()
    client.put(stream, data)
    for offset, length in [
        (0, 0),
        (0, 1),
        (size, 0),
        (size - 1, 1),
        (size // 7, size // 2),
        (0, size),
    ]:
        assert client.get(stream, offset=offset, length=length).data == data[offset:][:length]
    assert client.get(stream, offset=size - 9, out=bytearray(9)).data == data[-9:]
    for options in [
        {"offset": size + 1},
        {"offset": 1, "length": size},
        {"offset": 1, "length": 2**64 - 1},
        {"array": "x"},
    ]:
        with pytest.raises(rostrum.InvalidArgumentError):
            client.get(stream, **options)


def test_one_array_moves_without_the_others_and_survives_a_holder(start_cluster):
    cluster = start_cluster(4, ram="128MB")
    arrays = {
        "x": np.random.rand(3_000_000),
        "id": np.arange(100_000),
        "v": np.ones(3_000_000),
        "empty": np.ones(0),
    }
    holders = cluster.get_holders(cluster.connect("n0").put("a", arrays))
    client = next(node for node in cluster.nodes if node not in holders).connect()
    sent_bytes = count_sent_bytes(cluster)
    np.testing.assert_array_equal(client.get("a", array="id").data, arrays["id"], strict=True)
    assert count_sent_bytes(cluster) - sent_bytes < 4_000_000
    assert client.get("a", array="empty").data.shape == (0,)
    with pytest.raises(rostrum.InvalidArgumentError, match='no array "y"'):
        client.get("a", array="y")
    for holder in holders:
        holder.freeze()
        out = np.zeros(200_000, int)[::2]
        client.get("a", array="id", out=out)
        np.testing.assert_array_equal(out, arrays["id"])
        holder.resume()
