"""A deterministic recipe reproduces its outputs, whatever the padding of their elements holds."""

import os

import numpy as np
import pytest

import rostrum
from recipes import put_until_lineage

ELEMENT_COUNT = 50_000
LINEAGE = rostrum.Lineage("fill", [("scale/0", 1)], single_replica=True)
ALIGNED = np.dtype([("id", "i4"), ("x", "f8")], align=True)
DTYPES = {
    "aligned": ALIGNED,
    "nested": np.dtype([("flag", "u1"), ("pairs", ALIGNED, (2, 3)), ("label", "U3")], align=True),
    "longdouble": np.dtype(np.clongdouble),
}


def fill_values(array, value):
    """Give every field of `array` the `value`, and leave random bytes in the padding."""
    raw_bytes = array.view("u1").reshape(ELEMENT_COUNT, -1)
    raw_bytes[:] = np.frombuffer(os.urandom(array.nbytes), "u1").reshape(raw_bytes.shape)
    array[...] = value
    if array.dtype == np.clongdouble and np.finfo(np.longdouble).nmant == 63:
        raw_bytes[:, [15, 26]] = np.frombuffer(os.urandom(2), "u1")
    return array


@pytest.mark.parametrize("dtype", DTYPES.values(), ids=DTYPES)
def test_outputs_with_padding_survive_a_failure(start_cluster, dtype):
    def compute_output(inputs, _parameters):
        return fill_values(np.empty(ELEMENT_COUNT, dtype), inputs[0].data)

    cluster = start_cluster(4, ram="128MB")
    client, producer = cluster.connect("n0"), cluster.connect("n3")
    client.put("scale/0", np.int32(7))
    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("fill", compute_output)
    expected = compute_output([producer.get("scale/0")], {})
    original_bytes = expected.tobytes()
    put_until_lineage(cluster, producer, "output/put", expected, LINEAGE)
    assert expected.tobytes() == original_bytes
    with producer.allocate("output/allocated", ELEMENT_COUNT, dtype, lineage=LINEAGE) as writer:
        fill_values(writer.data, 7)
    assert client.stat("output/allocated").checksum == client.stat("output/put").checksum

    cluster.get_node("n3").kill()
    for name in ("output/put", "output/allocated"):
        assert np.array_equal(client.get(name).data, expected)
