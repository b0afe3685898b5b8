"""The kinds of data that the Python client stores, and the memory that it returns."""

import array
import ctypes
import gc
import os

import numpy as np
import pytest

import rostrum

BASE = np.random.default_rng(1).random((60, 70, 80))
PARTICLE = np.dtype(
    [("id", "u1"), (("Position", "x"), "<f8", (3,)), ("spin", [("up", ">i2")])], align=True
)
PARTICLES = np.array([(index, (index, 2, 3), (-index,)) for index in range(9)], PARTICLE)

ARRAYS = {
    "contiguous": BASE,
    "transposed": BASE.transpose(2, 0, 1),
    "strided": BASE[::2, 1::3, ::5],
    "reversed": BASE[::-1, :, ::-1],
    "fortran": np.asfortranarray(BASE),
    "broadcast": np.broadcast_to(BASE[0, 0], (500, 80)),
    "unaligned": np.frombuffer(bytes(range(65)), "<i8", offset=1),
    "empty": np.empty((3, 0, 2)),
    "scalar": np.array(2.5),
    "bool": BASE[0] > 0.5,
    "float16": BASE[0].astype("f2"),
    "longdouble": BASE[0].astype("g"),
    "complex": BASE[0] * 1j,
    "big_endian": np.arange(7, dtype=">i4"),
    "datetime": np.arange("2026-01", "2026-03", dtype="datetime64[D]")[::2],
    "timedelta": np.arange(5).astype("timedelta64[25ns]"),
    "unicode": np.array(["größe", "温度"]),
    "byte_string": np.array([b"a", b"bcd"]),
    "structured": PARTICLES,
    "reordered_fields": PARTICLES[["spin", "id"]],
}


class DlpackOnly:
    def __init__(self, values):
        self.__dlpack__ = values.__dlpack__
        self.__dlpack_device__ = values.__dlpack_device__


@pytest.fixture(scope="module")
def producer(shared_cluster):
    return shared_cluster.connect("n0")


@pytest.fixture(scope="module", params=["shared_memory", "tcp"])
def consumer(shared_cluster, request):
    return shared_cluster.connect("n1", shared_memory=request.param == "shared_memory")


@pytest.mark.parametrize("size", [0, 1, 65536, 65537, 3_000_001])
@pytest.mark.parametrize("convert", [bytes, bytearray, memoryview])
def test_bytes_round_trip(producer, consumer, stream, size, convert):
    expected = os.urandom(size)
    info = producer.put(stream, convert(expected))
    result = consumer.get(stream)
    assert isinstance(result.data, memoryview)
    assert result.data == expected
    assert (result.size, result.checksum, result.version) == (size, info.checksum, info.version)


def test_checksum_is_crc64_xz(producer, stream):
    assert producer.put(stream, b"123456789").checksum == 0x995DC9BBDF1939FA


@pytest.mark.parametrize("case", ARRAYS)
def test_array_round_trip(producer, consumer, stream, case):
    expected = ARRAYS[case]
    producer.put(stream, expected)
    for options in ({"copy": True}, {"copy": False}, {"out": np.zeros_like(expected)}):
        actual = consumer.get(stream, **options).data
        assert actual.dtype == expected.dtype
        np.testing.assert_array_equal(actual, expected, strict=True)


def test_named_arrays_keep_their_order(producer, consumer, stream):
    producer.put(stream, ARRAYS)
    actual = consumer.get(stream).data
    assert list(actual) == list(ARRAYS)
    for name, expected in ARRAYS.items():
        np.testing.assert_array_equal(actual[name], expected, strict=True)
    producer.put(stream, {})
    assert consumer.get(stream).data == {}


def test_other_array_protocols(producer, stream):
    for data, expected in [
        (array.array("i", [1, 2]), np.int32([1, 2])),
        ((ctypes.c_double * 2)(1, 2), np.float64([1, 2])),
        (memoryview(BASE[0].T), BASE[0].T),
        (DlpackOnly(BASE[::2].T), BASE[::2].T),
        (np.float32(3), np.array(3, "f4")),
    ]:
        producer.put(stream, data)
        np.testing.assert_array_equal(producer.get(stream).data, expected, strict=True)
    producer.put(stream, memoryview(b"abcdef")[::2])
    assert producer.get(stream).data == b"ace"


@pytest.mark.parametrize(
    ("data", "message"),
    [
        ("text", "type str"),
        ([1, 2], "type list"),
        (None, "type NoneType"),
        (np.array([{}]), "dtype object"),
        (np.zeros(1, [("field", "O")]), "dtype object"),
        (np.ma.masked_equal([1, 2], 1), "masked"),
        ({"x": [1]}, r"data\['x'\]"),
        ({1: BASE}, "array name is 1"),
    ],
)
def test_unsupported_data_is_rejected(producer, data, message):
    with pytest.raises(rostrum.InvalidArgumentError, match=message):
        producer.put("rejected", data)
    assert list(producer.list("rejected")) == []


@pytest.mark.parametrize("length", [10, 500_000])
def test_copy_is_private_and_view_is_read_only(producer, consumer, stream, length):
    producer.put(stream, np.arange(length))
    consumer.get(stream).data[:] = 0
    view = consumer.get(stream, copy=False).data
    with pytest.raises(ValueError, match="WRITEABLE"):
        view.flags.writeable = True
    np.testing.assert_array_equal(view, np.arange(length))


def test_out_fills_strided_arrays_and_dicts(producer, consumer, stream):
    producer.put(stream, {"x": BASE, "id": np.arange(3)})
    storage = np.zeros((80, 70, 120))
    out = {"id": np.zeros(3, int), "x": storage[:, :, ::2].T}
    assert consumer.get(stream, out=out).data["x"] is out["x"]
    np.testing.assert_array_equal(out["x"], BASE)
    assert not storage[:, :, 1::2].any()


def test_out_must_be_writable_and_match(producer, stream):
    producer.put(stream, b"abc")
    assert producer.get(stream, out=bytearray(3)).data == b"abc"
    for out, message in [(bytes(3), "read-only"), (bytearray(2), "out has 2 bytes")]:
        with pytest.raises(rostrum.InvalidArgumentError, match=message):
            producer.get(stream, out=out)
        assert not any(out)


@pytest.mark.parametrize("length", [0, 10, 500_000])
def test_allocate_commits_on_exit_and_ignores_later_stores(producer, consumer, stream, length):
    with producer.allocate(stream, (length, 2), "f4", step=7) as writer:
        writer.data[:] = 1
        writer.data += 1
    writer.data[:] = 9
    result = consumer.get(stream)
    assert (result.version, result.step) == (writer.info.version, 7)
    np.testing.assert_array_equal(result.data, np.full((length, 2), 2, "f4"), strict=True)


def test_allocate_aborts_on_exception(producer, stream):
    with pytest.raises(KeyError), producer.allocate(stream, 500_000, "f4"):
        raise KeyError
    assert producer.put(stream, b"").version == 1


def test_slice_of_view_outlives_retirement_client_and_node(start_cluster):
    cluster = start_cluster(3, ram="32MB")
    reader, writer = cluster.connect("n0"), cluster.connect("n0")
    writer.create_stream("field", keep_last=1)
    writer.put("field", BASE)
    view = reader.get("field", copy=False).data[10:]
    reader.close()
    gc.collect()
    for _ in range(30):
        writer.put("field", np.zeros_like(BASE))
    cluster.nodes[0].kill()
    np.testing.assert_array_equal(view, BASE[10:])


@pytest.mark.parametrize("shape", [(37, 301, 290), (1100, 2900), (1_000_003, 3)])
def test_large_fortran_order_array_round_trips(producer, consumer, stream, shape):
    expected = np.random.default_rng(0).integers(2**32, size=shape[::-1], dtype="u4").T
    producer.put(stream, expected)
    np.testing.assert_array_equal(consumer.get(stream).data, expected)
    output = np.zeros_like(expected)
    consumer.get(stream, out=output)
    np.testing.assert_array_equal(output, expected)
