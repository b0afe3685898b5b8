"""A long double that release 0.1 stored on another kind of processor keeps its value."""

import platform

import numpy as np
import pytest

BINARY128_ONE = (0x3FFF << 112).to_bytes(16, "little")


@pytest.mark.xfail(
    platform.machine() == "x86_64",
    reason="release 0.1 did not record the format of a long double",
    raises=AssertionError,
    strict=True,
)
def test_binary128_without_a_format_suffix_keeps_its_value(shared_cluster, stream):
    client = shared_cluster.connect()
    # On x86, this stores the same dtype and bytes as release 0.1 did on Arm.
    client.put(stream, np.frombuffer(BINARY128_ONE, np.longdouble))
    assert client.get(stream).data.tolist() == [1]
