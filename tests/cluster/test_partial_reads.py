"""Reads of one array, of some of its elements, or of one byte range."""

import mmap
import os
from pathlib import Path

import numpy as np
import pytest

import rostrum
from harness import UNHEDGED_FAILURE_TIMEOUT
from selections import (
    DTYPES,
    assert_same_bytes,
    make_array,
    make_output,
    make_selection,
    select_elements,
)


def count_sent_bytes(cluster):
    return sum(node["sent_bytes"] for node in cluster.get_usage()["nodes"])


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


@pytest.mark.parametrize("seed", range(6))
def test_selections_match_numpy(shared_cluster, stream, seed):
    random = np.random.default_rng(seed)
    clients = [node.connect() for node in shared_cluster.nodes]
    clients.append(shared_cluster.connect(shared_memory=False))
    shapes = [(), (0, 4), (9,), (5, 7, 3), (3, 1, 4, 2, 6), (40, 51), (67, 45, 93), (400_003,)]
    for shape in shapes:
        array = make_array(random, shape, DTYPES[random.integers(len(DTYPES))])
        is_named = random.random() < 0.5
        clients[0].put(stream, {"before": np.ones(11), "a": array} if is_named else array)
        for _ in range(25):
            selection = make_selection(random, shape)
            expected = select_elements(array, selection)
            out = make_output(random, expected) if random.random() < 0.5 else None
            result = clients[random.integers(len(clients))].get(
                stream, array="a" if is_named else None, selection=selection, out=out
            )
            assert_same_bytes(result.data if out is None else out, expected, (shape, selection))
    clients[0].delete_stream(stream)


def test_selection_of_an_object_with_a_long_header(shared_cluster, stream):
    arrays = {f"array_{index}": np.arange(index, index + 50) for index in range(3000)}
    client = shared_cluster.connect()
    client.put(stream, arrays)
    result = client.get(stream, array="array_2999", selection=np.s_[np.int32(-3) :])
    assert result.data.tolist() == [3046, 3047, 3048]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"selection": 4}, "index 4, but axis 0 has the length 4"),
        ({"selection": np.s_[0, -6]}, "index -6, but axis 1 has the length 5"),
        ({"selection": np.s_[0, 0, 0]}, r"3 axes .* shape \(4, 5\)"),
        ({"selection": np.s_[..., 0, ...]}, "2 ellipses"),
        ({"selection": np.s_[::0]}, "step other than 0"),
        ({"selection": [0, 1]}, r"selection is \[0, 1\]"),
        ({"selection": np.array([1])}, "selection is array"),
        ({"selection": True}, "selection is True"),
        ({"selection": np.s_[0.5:]}, "selection is slice"),
        ({"selection": 2**70}, "selection is 118"),
        ({"selection": 0, "offset": 0}, "selection cannot be combined"),
        ({"selection": 0, "out": np.zeros(4)}, r"shape \(4\), but .* shape \(5\)"),
        ({"selection": 0, "array": "x"}, "array selects from named arrays"),
    ],
)
def test_invalid_selections(shared_cluster, options, message):
    client = shared_cluster.connect()
    client.put("invalid_selections", np.zeros((4, 5)))
    with pytest.raises(rostrum.InvalidArgumentError, match=message):
        client.get("invalid_selections", **options)


@pytest.mark.parametrize("ram", ["256MiB", "16MiB"], ids=["ram", "disk"])
@pytest.mark.parametrize("shared_memory", [True, False])
def test_only_the_selected_bytes_move(start_cluster, ram, shared_memory):
    cluster = start_cluster(5, ram=ram, failure_timeout=UNHEDGED_FAILURE_TIMEOUT)
    field = np.random.rand(150, 160, 170)
    holders = cluster.get_holders(cluster.connect("n0").put("field", field))
    clients = [
        node.connect(shared_memory=shared_memory) for node in cluster.nodes if node not in holders
    ]
    plane, box, halo = np.s_[7], np.s_[60:92, 60:92, 60:92], np.s_[:, :, -2:]
    for selection in [plane, np.s_[:, 7], np.s_[:, :, 7], box, halo, np.s_[20:90]]:
        sent_bytes = count_sent_bytes(cluster)
        for client in clients:
            assert_same_bytes(client.get("field", selection=selection).data, field[selection])
        bytes_per_read = (count_sent_bytes(cluster) - sent_bytes) / len(clients)
        assert field[selection].nbytes <= bytes_per_read <= 1.25 * field[selection].nbytes + 4096


def test_range_of_a_popular_or_small_object_moves_alone(start_cluster):
    cluster = start_cluster(6, ram="128MB", failure_timeout=UNHEDGED_FAILURE_TIMEOUT)
    clients = [node.connect() for node in cluster.nodes]
    for size in [60_000, 30_000_000]:
        data = os.urandom(size)
        versions = [clients[0].put(f"file/{size}", data).version for _ in range(2)]
        sent_bytes = count_sent_bytes(cluster)
        for client in clients:
            for version in versions:
                result = client.get(f"file/{size}", version, offset=size // 2, length=100)
                assert result.data == data[size // 2 :][:100]
        assert count_sent_bytes(cluster) - sent_bytes <= 100 * len(clients) * len(versions)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_large_selection_survives_a_holder(start_cluster, fault):
    cluster = start_cluster(4, ram="128MB")
    field = np.random.rand(400, 10_000)
    holders = cluster.get_holders(cluster.connect("n0").put("field", field))
    reader = next(node for node in cluster.nodes if node not in holders)
    clients = [reader.connect(), reader.connect(shared_memory=False)]
    for has_failed in [False, True]:
        for client in clients:
            for selection in [np.s_[:0:-1], np.s_[1:], np.s_[:, ::2]]:
                assert_same_bytes(client.get("field", selection=selection).data, field[selection])
        if not has_failed:
            getattr(holders[0], fault)()


def test_selection_without_a_holder_is_lost(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    client = cluster.connect("n4")
    client.create_stream("field", tolerated_failures=0)
    (holder,) = cluster.get_holders(cluster.connect("n0").put("field", np.ones(100_000)))
    holder.kill()
    with pytest.raises(rostrum.LostError):
        client.get("field", selection=np.s_[:10])


def damage_arena(node, pattern):
    """Invert the first byte of `pattern` in the node's RAM."""
    descriptors = Path(f"/proc/{node.pid}/fd").iterdir()
    path = next(path for path in descriptors if "memfd:" in str(path.resolve()))
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as arena:
        offset = arena.find(pattern)
        assert offset >= 0
        arena[offset] ^= 0xFF


@pytest.mark.parametrize("length", [32, 4_000_000], ids=["gathered", "whole_chunks"])
def test_holder_with_damaged_ram_supplies_no_wrong_bytes(start_cluster, length):
    cluster = start_cluster(3)
    data = os.urandom(5_000_000)
    client = cluster.connect("n0")
    holders = cluster.get_holders(client.put("file", data))
    assert cluster.nodes[0] in holders
    damage_arena(cluster.nodes[0], data[2_500_000:][:32])
    offset = 2_500_000 - length // 2
    is_intact = client.get("file", offset=offset, length=length).data == data[offset:][:length]
    assert is_intact


def test_selection_crosses_cut_links_to_all_holders(create_cluster, shape_network):
    cluster = create_cluster(5, ram="128MB")
    network = shape_network(cluster)
    cluster.start()
    field = np.random.rand(500, 1000)
    holders = cluster.get_holders(network.connect(cluster.nodes[0]).put("field", field))
    reader = next(node for node in cluster.nodes if node not in holders)
    with network.enter_host(reader):
        client = reader.connect()
        network.block_traffic([reader], holders)
        for selection in [np.s_[::4], np.s_[1:]]:
            assert_same_bytes(client.get("field", selection=selection).data, field[selection])
