"""A put stores the value that its caller sees, and every interface returns it, or the put fails."""

import json
import math
import mmap
import os
import threading

import numpy as np
import pytest

import rostrum
from test_python_data import PARTICLES


class NegatedView:
    """Its memory is not its value."""

    def __init__(self, values):
        self._values = values
        self.__dlpack__ = values.__dlpack__
        self.__dlpack_device__ = values.__dlpack_device__

    def __array__(self, dtype=None, copy=None):
        return -self._values


class ComputedArray:
    def __array__(self, dtype=None, copy=None):
        return np.arange(3)


class Quantity(np.ndarray):
    def __array_finalize__(self, _):
        self.unit = "nm"


@pytest.fixture(scope="module")
def client(shared_cluster):
    return shared_cluster.connect()


def test_numbers_and_array_likes_are_stored_by_value(client, stream):
    client.put(stream, {"a": NegatedView(np.arange(3)), "b": ComputedArray(), "c": 1.5, "d": True})
    actual = {name: array.tolist() for name, array in client.get(stream).data.items()}
    assert actual == {"a": [0, -1, -2], "b": [0, 1, 2], "c": 1.5, "d": True}


@pytest.mark.parametrize("value", [np.ones(2).view(Quantity), 2**70, np.array([None])])
def test_refusal_of_data_names_the_key(client, value):
    with pytest.raises(rostrum.InvalidArgumentError, match=r"data\['length'\]"):
        client.put("refused", {"valid": np.ones(2), "length": value})


@pytest.mark.parametrize(
    "out", [ComputedArray(), np.lib.stride_tricks.as_strided(np.arange(3), strides=[0])]
)
def test_out_that_cannot_hold_the_value_is_refused(client, stream, out):
    client.put(stream, {"x": np.arange(3)})
    with pytest.raises(rostrum.InvalidArgumentError, match=r"out\['x'\]"):
        client.get(stream, out={"x": out})


@pytest.mark.parametrize("value", [{1: 22.99}, [{None: 1}], b"a", {1}, 1j, np.datetime64("2026")])
def test_refusal_of_attributes_names_the_key(client, value):
    with pytest.raises(rostrum.InvalidArgumentError, match=r"attrs\['masses'\]"):
        client.put("refused", b"", attrs={"valid": 1, "masses": value})


@pytest.mark.parametrize("numbers", [[2**70 + 1, -0.0, 1e-320], [math.nan, math.inf, -math.inf]])
def test_attributes_round_trip_through_python_and_the_command_line(
    shared_cluster, client, stream, numbers
):
    attrs = {"z": numbers, "a": ['NaN "1\\', True, None, {}]}
    expected = json.dumps(attrs)
    client.put(stream, b"", attrs=attrs)
    shared_cluster.run_cli("put", stream, "/dev/null", "--attrs", expected)
    for version in (1, 2):
        report = shared_cluster.run_cli("stat", stream, "--version", version, "--json").stdout
        assert json.dumps(json.loads(report)["attrs"]) == expected
        assert json.dumps(client.get(stream, version).attrs) == expected


@pytest.mark.parametrize(
    ("attrs", "message"),
    [
        ('{"a": {"b": 1, "b": 2}}', 'repeats the key "b"'),
        ('{"a":' + "[" * 9000 + "]" * 9000 + "}", "nested"),
        ('{"a": -NaN}', "not a JSON object"),
    ],
    ids=["repeated", "deep", "malformed"],
)
def test_command_line_refuses_attributes_that_readers_would_change(shared_cluster, attrs, message):
    result = shared_cluster.run_cli("put", "refused", "/dev/null", "--attrs", attrs, check=False)
    assert message in result.stderr


def test_command_line_writes_structured_arrays(shared_cluster, client, stream, tmp_path):
    labels = np.array([("größe", "2026")], [("温度'", "U7"), ("time", "M8[25s]")])
    for expected in (PARTICLES, PARTICLES[["id", "spin"]], labels):
        client.put(stream, expected)
        shared_cluster.run_cli("get", stream, "-o", tmp_path / "array.npy")
        np.testing.assert_array_equal(np.load(tmp_path / "array.npy"), expected, strict=True)


@pytest.mark.parametrize("method", ["write", "mmap", "truncate"])
def test_file_that_changes_during_its_put_is_refused(
    shared_cluster, client, stream, disk_directory, method
):
    size = 30_000_000
    path = disk_directory / "input"
    path.write_bytes(bytes(size))
    client.create_stream(stream, keep_last=1)
    should_stop = threading.Event()

    def rewrite_file():
        with path.open("r+b") as file, mmap.mmap(file.fileno(), size) as mapping:
            while not should_stop.is_set():
                if method == "mmap":
                    mapping[:8] = os.urandom(8)
                elif method == "write":
                    os.pwrite(file.fileno(), os.urandom(8), 0)
                else:
                    file.truncate(size + 1 - path.stat().st_size or 1)
                    should_stop.wait(0.001)

    def is_put_refused():
        result = shared_cluster.run_cli("put", stream, path, check=False)
        return result.returncode != 0 and "changed while it was read" in result.stderr

    writer = threading.Thread(target=rewrite_file)
    writer.start()
    try:
        # A put succeeds if the writer happens to get no CPU time during it.
        assert any(is_put_refused() for _ in range(20))
    finally:
        should_stop.set()
        writer.join()
    shared_cluster.run_cli("put", stream, path)
    assert client.get(stream).data == path.read_bytes()
